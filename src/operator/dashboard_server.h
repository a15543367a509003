#pragma once

#include "operator/cluster_history.h"
#include "operator/cluster_status.h"
#include "operator/phase_monitor.h"

namespace voxcast {

inline constexpr std::uint16_t default_dashboard_port = 8399;

enum class DashboardAccess : std::uint8_t { Read, Control };

// The token is derived from the operator's private key, so it survives a restart of the server.
std::string make_dashboard_token(const OperatorClient& client, DashboardAccess access);

// Polls the cluster, and serves the dashboard page, its data and its metrics, on an
// OperatorClient's loop. The data includes previews of stages that are off air, so it needs an
// access token, which is part of the page's URL.
class DashboardServer {
 public:
  explicit DashboardServer(OperatorClient& client);

  // Returns the URL to open, with DashboardAccess::Control.
  Result<std::string> open_listener(const WebListenerOptions& options);

 private:
  using Producer = Task<Result<std::string>> (DashboardServer::*)(std::string body);

  Task<Status> poll_membership();
  Task<Status> poll_status();
  Task<Status> poll_timings();
  void add_data_route(const std::string& path, DashboardAccess access,
                      const std::string& content_type, Producer producer);
  Task<Result<std::string>> produce_status(std::string body);
  Task<Result<std::string>> produce_metrics(std::string body);
  Task<Result<std::string>> produce_preview(StageName stage_name);
  Task<Result<std::string>> change_stage_state(std::string body);

  OperatorClient& client_;
  Membership membership_;  // The last one that a control node returned.
  std::optional<bool> has_control_quorum_;
  ClusterHistory history_;
  PhaseMonitor phase_monitor_{client_.get_http_client()};
  nlohmann::json last_status_;
  TaskGroup tasks_;
};

}  // namespace voxcast
