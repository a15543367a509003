#pragma once

#include <deque>
#include <map>
#include <memory>
#include <utility>
#include <vector>

#include "cluster/http_call.h"
#include "relay/rewind/part_cache.h"

namespace voxcast {

// Fills a PartCache from the archive nodes. All relays ask the same node for one segment, so that
// it is read once, and ask the others if that node fails.
class PartFetcher : public StateMachine {
 public:
  // The archive nodes that rank first for a stage hold its segments.
  static constexpr std::size_t holder_count = 3;
  // Each needs a connection of its own. A position takes two requests a second.
  static constexpr std::size_t max_running_batch_count = 128;
  // A viewer requests the parts of a segment within this time, so one request reads them all ahead.
  static constexpr Duration batch_delay = 300ms;

  PartFetcher(HttpClient& client, PartCache& cache) : client_(client), cache_(cache) {}

  void start_fetch(TimePoint now, PartFetch fetch);

  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  // The fetches that one request answers: a timeline, a head, or detail of one segment.
  struct Batch {
    std::map<std::uint32_t, PartFetch> fetches;  // By part index.
    FetchPriority priority = FetchPriority::DetailAhead;
    bool is_started = false, is_finished = false;
    std::vector<NodeRecord> nodes;  // Not yet asked; the next is last.
    int running_request_count = 0;
    NodeName last_node;
    TimePoint hedge_time = no_timeout;

    const PartFetch& get_first_fetch() const { return fetches.begin()->second; }
  };
  using SharedBatch = std::shared_ptr<Batch>;

  void start_queued_batches(TimePoint now);
  void start_batch(TimePoint now, const SharedBatch& batch);
  void ask_next_node(TimePoint now, const SharedBatch& batch);
  void handle_response(TimePoint now, const SharedBatch& batch, const NodeName& node,
                       TimePoint request_time, Result<HttpResponse> response);
  void finish_batch(TimePoint now, Batch& batch, TimePoint request_time, Result<std::string> body);

  HttpClient& client_;
  PartCache& cache_;
  std::map<PartKey, SharedBatch> open_batches_;  // Not yet started.
  // These three may still list a batch that has started.
  std::deque<std::pair<TimePoint, SharedBatch>> delayed_batches_;
  std::multimap<FetchPriority, SharedBatch> queued_batches_;
  // A node that has not answered by then is asked last for a while, and another is asked too.
  std::deque<std::pair<TimePoint, SharedBatch>> hedges_;
  std::size_t running_batch_count_ = 0;
  std::map<NodeName, TimePoint> backoff_end_times_;
};

}  // namespace voxcast
