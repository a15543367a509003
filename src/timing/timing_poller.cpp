#include "timing/timing_poller.h"

#include <utility>

namespace voxcast {
namespace {

constexpr Duration request_timeout = 2s;

}  // namespace

void TimingPoller::poll_node(const NodeName& name, Role role, const Address& address,
                             UpdateHandler handle_update) {
  std::shared_ptr<NodeState>& state = nodes_[name];
  if (!state) state = std::make_shared<NodeState>();
  if (std::exchange(state->is_request_pending, true)) return;
  const auto handle_response = [state = std::weak_ptr(state),
                                handle_update = std::move(handle_update)](
                                   TimePoint, const Result<HttpResponse>& response) {
    if (state.expired()) return;
    NodeState& node = *state.lock();
    node.is_request_pending = false;
    if (!response || response->status != 200) return;
    Result<TimingDocument> document = parse_timing_document(response->body);
    if (!document) return;
    node.end_time = std::max(node.end_time, document->end_time);
    TimingUpdate update{document->end_time, std::move(document->frames)};
    const ResourceUse& totals = document->resource_totals;
    // A restart resets the totals.
    if (const auto previous = std::exchange(node.resource_totals, totals);
        previous && totals.duration > previous->duration && totals.user_time >= previous->user_time)
      update.resource_use = totals - *previous;
    handle_update(std::move(update));
  };
  http_client_.send_request(address, role,
                            {.method = "POST",
                             .target = timings_route,
                             .body = std::to_string(state->end_time.time_since_epoch().count()),
                             .server_name = name},
                            request_timeout, handle_response);
}

void TimingPoller::remove_nodes_if(const std::function<bool(const NodeName&)>& is_removed) {
  std::erase_if(nodes_, [&](const auto& entry) { return is_removed(entry.first); });
}

}  // namespace voxcast
