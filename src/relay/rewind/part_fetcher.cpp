#include "relay/rewind/part_fetcher.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr Duration request_timeout = 5s;
// Exceeds a round trip to the farthest region.
constexpr Duration hedge_delay = 500ms;
constexpr Duration node_backoff = 5s;
constexpr int ok_status = 200, not_found_status = 404;

}  // namespace

void PartFetcher::start_fetch(TimePoint now, PartFetch fetch) {
  if (running_fetch_count_ < max_running_fetch_count || fetch.key.id.is_timeline())
    return start_attempt(now, std::move(fetch));
  (fetch.key.id.is_detail() ? queued_details_ : queued_heads_).push_back(std::move(fetch));
}

void PartFetcher::start_attempt(TimePoint now, PartFetch fetch) {
  std::vector<NodeRecord> nodes;
  for (const NodeRecord* node : rank_nodes(*fetch.membership, Role::Archive, fetch.key.stage))
    nodes.push_back(*node);
  if (nodes.empty()) {
    return cache_.finish_fetch(now, fetch,
                               make_error(ErrorCode::Unavailable, "there is no archive node"));
  }
  const std::span holders = std::span(nodes).first(std::min(holder_count, nodes.size()));
  std::ranges::rotate(holders, holders.begin() + static_cast<std::ptrdiff_t>(
                                                     fetch.key.id.segment_index % holders.size()));
  std::erase_if(backoff_end_times_, [&](const auto& entry) { return now >= entry.second; });
  std::ranges::stable_partition(
      holders, [&](const NodeRecord& node) { return !backoff_end_times_.contains(node.name); });
  std::ranges::reverse(nodes);
  ++running_fetch_count_;
  ask_next_node(now, std::make_shared<Attempt>(Attempt{std::move(fetch), std::move(nodes)}));
}

void PartFetcher::ask_next_node(TimePoint now, const SharedAttempt& attempt) {
  const NodeRecord node = std::move(attempt->nodes.back());
  attempt->nodes.pop_back();
  attempt->last_node = node.name;
  ++attempt->running_request_count;
  hedges_.emplace(now + hedge_delay, attempt);
  const PartKey& key = attempt->fetch.key;
  const bool is_timeline = key.id.is_timeline();
  client_.send_request(
      node.address, Role::Archive,
      {.method = "POST",
       .target = is_timeline ? rewind_routes::read_timeline : rewind_routes::read_part,
       .body = is_timeline ? serialize_fields(key.stage) : serialize_fields(key),
       .server_name = node.name},
      request_timeout,
      [this, attempt, name = node.name, start_time = now](TimePoint now,
                                                          Result<HttpResponse> response) {
        // The lease counts from the request that was answered.
        if (!attempt->is_finished) attempt->fetch.start_time = start_time;
        handle_response(now, attempt, name, std::move(response));
      });
}

void PartFetcher::handle_response(TimePoint now, const SharedAttempt& attempt, const NodeName& node,
                                  Result<HttpResponse> response) {
  --attempt->running_request_count;
  if (!response) backoff_end_times_[node] = now + node_backoff;
  if (attempt->is_finished) return;
  const int status = response ? response->status : 0;
  if (status != ok_status && status != not_found_status) {
    if (!attempt->nodes.empty()) return ask_next_node(now, attempt);
    if (attempt->running_request_count > 0) return;
  }
  attempt->is_finished = true;
  if (status == ok_status) {
    cache_.finish_fetch(now, attempt->fetch, std::move(response->body));
  } else {
    cache_.finish_fetch(
        now, attempt->fetch,
        make_error(status == not_found_status ? ErrorCode::NotFound : ErrorCode::Unavailable,
                   response ? response->body : response.error().message));
  }
  --running_fetch_count_;
  for (std::deque<PartFetch>* queue : {&queued_heads_, &queued_details_}) {
    for (; !queue->empty() && running_fetch_count_ < max_running_fetch_count; queue->pop_front())
      start_attempt(now, std::move(queue->front()));
  }
}

void PartFetcher::handle_timeout(TimePoint now) {
  while (!hedges_.empty() && hedges_.begin()->first <= now) {
    const SharedAttempt attempt = hedges_.extract(hedges_.begin()).mapped();
    if (attempt->is_finished) continue;
    backoff_end_times_[attempt->last_node] = now + node_backoff;
    if (!attempt->nodes.empty()) ask_next_node(now, attempt);
  }
}

TimePoint PartFetcher::get_next_timeout() const {
  return hedges_.empty() ? no_timeout : hedges_.begin()->first;
}

}  // namespace voxcast
