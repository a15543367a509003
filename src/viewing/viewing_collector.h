#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/worker_pool.h"
#include "transport/http.h"
#include "viewing/viewing_store.h"

namespace voxcast {

// Parses the body of viewing_routes::add_records, which the relay with this name has sent.
Result<std::vector<ViewingRecord>> parse_viewing_upload(const NodeName& relay,
                                                        std::string_view body);

// Serves viewing_routes from a ViewingStore. All parsing and disk I/O is on two threads of its own,
// so that neither uploads nor reports delay the loop or each other.
class ViewingCollector {
 public:
  // The last record of a full page; nothing for a show's last page.
  using CopyResult = Result<std::optional<ViewingRecord>>;

  // loop must not run after the destructor.
  ViewingCollector(EventLoop& loop, const std::filesystem::path& path, Duration retention);
  ~ViewingCollector();

  // Each serves the route of the same name in viewing_routes.
  void handle_add_records(TimePoint now, HttpRequest request, HttpResponder responder);
  void handle_list_shows(TimePoint now, const HttpRequest& request, HttpResponder responder);
  void handle_find_records(TimePoint now, HttpRequest request, HttpResponder responder);
  // Stores the records of page, another collector's answer to find_records, for which
  // is_required returns true. is_required runs on another thread, and callback on the loop.
  void add_copied_page(std::string page, std::function<bool(const ViewingRecord&)> is_required,
                       std::function<void(TimePoint, CopyResult)> callback);
  // Returns how often a damaged database was replaced by an empty one.
  int get_quarantine_count() const { return quarantine_count_; }
  // The error of the last write; empty if it succeeded.
  const std::string& get_error() const { return error_; }

 private:
  struct Upload {
    NodeName relay;
    std::string body;
    HttpResponder responder;
  };

  void start_write();
  Status write_records(const std::vector<ViewingRecord>& records, Duration unix_time);
  void remove_expired_records();
  void start_read(std::function<Result<std::string>()> read, HttpResponder responder);

  EventLoop& loop_;
  Duration retention_;
  EventLoop::TimerId expiry_timer_;
  std::vector<Upload> queued_uploads_, written_uploads_;
  std::size_t queued_size_ = 0;
  std::string error_;
  std::atomic<int> quarantine_count_ = 0;
  ViewingStore write_store_;
  std::mutex read_store_mutex_;
  ViewingStore read_store_;
  WorkerPool reader_{1}, writer_{1};
};

}  // namespace voxcast
