#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "operator/operator_client.h"
#include "runtime/worker_pool.h"
#include "viewing/viewing_record.h"

namespace voxcast {

enum class ReportKind : std::uint8_t { Shows, Show, Ticket };

struct ReportRequest {
  ReportKind kind = ReportKind::Shows;
  std::string ticket_id;                // For Ticket.
  StageName stage;                      // For the others; empty stands for any.
  std::optional<std::int64_t> show_id;  // For Show; the default is the latest.
  bool is_csv = false;                  // For Show and Ticket: one row for each viewing.
};

struct Report {
  std::string text;     // JSON or CSV, as docs/reports.md describes them.
  Status completeness;  // Fails if so many collectors are unreachable that records may be missing.
};

// Reads the viewing records of all collectors, and computes reports on a thread of its own.
class ReportReader {
 public:
  explicit ReportReader(OperatorClient& client) : client_(client) {}

  // nodes are all nodes of the cluster.
  Task<Result<Report>> read_report(std::vector<NodeRecord> nodes, ReportRequest request);

 private:
  Task<Result<Report>> collect_report(std::vector<NodeRecord> nodes, ReportRequest request);
  Task<std::string> compute_text(std::function<std::string()> compute);

  OperatorClient& client_;
  std::shared_ptr<int> show_reader_token_ = std::make_shared<int>();  // Each reader has a copy.
  WorkerPool worker_{2};
};

}  // namespace voxcast
