#pragma once

#include <deque>
#include <map>

#include "cluster/http_call.h"
#include "relay/rewind/part_cache.h"

namespace voxcast {

// Fills a PartCache from the archive nodes. All relays ask the same node for one segment, so that
// it is read once, and ask the others if that node fails.
class PartFetcher : public StateMachine {
 public:
  // The archive nodes that rank first for a stage hold its segments.
  static constexpr std::size_t holder_count = 3;

  // Each needs a connection of its own.
  static constexpr std::size_t max_running_fetch_count = 64;

  PartFetcher(HttpClient& client, PartCache& cache) : client_(client), cache_(cache) {}

  void start_fetch(TimePoint now, PartFetch fetch);

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Attempt {
    PartFetch fetch;
    std::vector<NodeRecord> nodes;  // Not yet asked; the next is last.
    int running_request_count = 0;
    bool is_finished = false;
    NodeName last_node = {};
  };
  using SharedAttempt = std::shared_ptr<Attempt>;

  void start_attempt(TimePoint now, PartFetch fetch);
  void ask_next_node(TimePoint now, const SharedAttempt& attempt);
  void handle_response(TimePoint now, const SharedAttempt& attempt, const NodeName& node,
                       Result<HttpResponse> response);

  HttpClient& client_;
  PartCache& cache_;
  std::size_t running_fetch_count_ = 0;
  std::deque<PartFetch> queued_heads_, queued_details_;
  // A node that has not answered by then is asked last for a while, and another is asked too.
  std::multimap<TimePoint, SharedAttempt> hedges_;
  std::map<NodeName, TimePoint> backoff_end_times_;
};

}  // namespace voxcast
