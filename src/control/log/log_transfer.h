#pragma once

#include <map>

#include "control/log/command_log.h"
#include "control/log/log_messages.h"

// Moves batches over a connection that may lose or reorder messages. The receiver requests pages.
namespace voxcast {

class LogUpload {
 public:
  void serve_request(TimePoint now, const CommandLog& log, const LogRequest& request,
                     Transport& transport, ConnectionId connection);
  // Frees the last answer if it has not been requested since time.
  void release_before(TimePoint time);

 private:
  std::uint32_t transfer_id_ = 0;
  std::string bytes_;
  TimePoint request_time_;
};

class LogDownload {
 public:
  LogDownload(std::uint32_t transfer_id, std::vector<CommandId> known_ids)
      : request_{transfer_id, std::move(known_ids)} {}

  // Requests the first pages that are missing.
  const LogRequest& make_request();
  // Returns true if page is the last one of the last request.
  bool add_page(LogPage page);
  bool is_complete() const { return page_count_ > 0 && pages_.size() == page_count_; }
  std::size_t count_pages() const { return pages_.size(); }
  Result<std::vector<CommandBatch>> parse_batches() const;

 private:
  LogRequest request_;
  std::size_t page_count_ = 0;
  std::map<std::uint16_t, std::string> pages_;
};

}  // namespace voxcast
