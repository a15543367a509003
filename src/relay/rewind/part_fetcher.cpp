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
constexpr int ok_status = 200, not_found_status = 404, unavailable_status = 503;

// All detail parts of a segment have the same.
PartKey get_batch_key(PartKey key) {
  if (key.id.is_detail()) key.id.part_index = get_part_index(0, 0);
  return key;
}

FetchPriority get_priority(const PartFetch& fetch) {
  if (fetch.key.id.is_detail())
    return fetch.is_read_ahead ? FetchPriority::DetailAhead : FetchPriority::MissedDetail;
  return fetch.is_read_ahead ? FetchPriority::HeadAhead : FetchPriority::MissedHead;
}

}  // namespace

void PartFetcher::start_fetch(TimePoint now, PartFetch fetch) {
  const PartId id = fetch.key.id;
  const FetchPriority priority = get_priority(fetch);
  const PartKey key = get_batch_key(fetch.key);
  if (fetch.is_promotion && !open_batches_.contains(key)) return;
  const auto [entry, is_new] = open_batches_.try_emplace(key);
  if (is_new) entry->second = std::make_shared<Batch>();
  const SharedBatch batch = entry->second;
  if (!fetch.is_promotion) batch->fetches.emplace(id.part_index, std::move(fetch));
  if (id.is_timeline()) return start_batch(now, batch);
  if (priority < batch->priority) {
    batch->priority = priority;
    queued_batches_.emplace(priority, batch);
    start_queued_batches(now);
  } else if (is_new) {
    delayed_batches_.emplace_back(now + batch_delay, batch);
  }
}

void PartFetcher::start_queued_batches(TimePoint now) {
  while (!queued_batches_.empty() && running_batch_count_ < max_running_batch_count) {
    const SharedBatch batch = queued_batches_.extract(queued_batches_.begin()).mapped();
    if (!batch->is_started) start_batch(now, batch);
  }
}

void PartFetcher::start_batch(TimePoint now, const SharedBatch& batch) {
  const PartFetch& fetch = batch->get_first_fetch();
  open_batches_.erase(get_batch_key(fetch.key));
  batch->is_started = true;
  ++running_batch_count_;
  std::vector<NodeRecord>& nodes = batch->nodes;
  for (const NodeRecord* node : rank_nodes(*fetch.membership, Role::Archive, fetch.key.stage))
    nodes.push_back(*node);
  if (nodes.empty()) {
    return finish_batch(now, *batch, now,
                        make_error(ErrorCode::Unavailable, "there is no archive node"));
  }
  const std::span holders = std::span(nodes).first(std::min(holder_count, nodes.size()));
  std::ranges::rotate(holders, holders.begin() + static_cast<std::ptrdiff_t>(
                                                     fetch.key.id.segment_index % holders.size()));
  std::erase_if(backoff_end_times_, [&](const auto& entry) { return now >= entry.second; });
  std::ranges::stable_partition(
      holders, [&](const NodeRecord& node) { return !backoff_end_times_.contains(node.name); });
  std::ranges::reverse(nodes);
  ask_next_node(now, batch);
}

void PartFetcher::ask_next_node(TimePoint now, const SharedBatch& batch) {
  const NodeRecord node = std::move(batch->nodes.back());
  batch->nodes.pop_back();
  batch->last_node = node.name;
  ++batch->running_request_count;
  batch->hedge_time = now + hedge_delay;
  hedges_.emplace_back(batch->hedge_time, batch);
  PartsQuery query{batch->get_first_fetch().key, {}, batch->priority};
  const bool is_timeline = query.head_key.id.is_timeline();
  query.head_key.id.part_index = PartId::head_index;
  for (const auto& [part_index, fetch] : batch->fetches) query.part_indexes.push_back(part_index);
  client_.send_request(
      node.address, Role::Archive,
      {.method = "POST",
       .target = is_timeline ? rewind_routes::read_timeline : rewind_routes::read_parts,
       .body = is_timeline ? serialize_fields(query.head_key.stage) : serialize_fields(query),
       .server_name = node.name},
      request_timeout,
      [this, batch, name = node.name, request_time = now](TimePoint now,
                                                          Result<HttpResponse> response) {
        handle_response(now, batch, name, request_time, std::move(response));
      });
}

void PartFetcher::handle_response(TimePoint now, const SharedBatch& batch, const NodeName& node,
                                  TimePoint request_time, Result<HttpResponse> response) {
  --batch->running_request_count;
  const int status = response ? response->status : unavailable_status;
  if (status == unavailable_status) backoff_end_times_[node] = now + node_backoff;
  if (batch->is_finished) return;
  if (status == ok_status) {
    finish_batch(now, *batch, request_time, std::move(response->body));
  } else if (status != not_found_status && !batch->nodes.empty()) {
    ask_next_node(now, batch);
  } else if (status == not_found_status || batch->running_request_count == 0) {
    finish_batch(
        now, *batch, request_time,
        make_error(status == not_found_status ? ErrorCode::NotFound : ErrorCode::Unavailable,
                   response ? response->body : response.error().message));
  }
  start_queued_batches(now);
}

void PartFetcher::finish_batch(TimePoint now, Batch& batch, TimePoint request_time,
                               Result<std::string> body) {
  batch.is_finished = true;
  --running_batch_count_;
  std::optional<std::vector<std::string_view>> parts;
  if (body && !batch.get_first_fetch().key.id.is_timeline()) {
    parts = parse_part_list(*body, batch.fetches.size());
    if (!parts) body = make_error(ErrorCode::Corrupt, "the part list is malformed");
  }
  std::size_t index = 0;
  for (auto& [part_index, fetch] : batch.fetches) {
    // A timeline's lease counts from the request that was answered.
    fetch.start_time = request_time;
    if (!parts) {
      cache_.finish_fetch(now, fetch, body);
    } else if (const std::string_view part = (*parts)[index++]; !part.empty()) {
      cache_.finish_fetch(now, fetch, std::string(part));
    } else {
      cache_.finish_fetch(now, fetch, make_error(ErrorCode::NotFound, "there is no such part"));
    }
  }
}

void PartFetcher::handle_timeout(TimePoint now) {
  for (; !delayed_batches_.empty() && delayed_batches_.front().first <= now;
       delayed_batches_.pop_front())
    queued_batches_.emplace(FetchPriority::DetailAhead, delayed_batches_.front().second);
  start_queued_batches(now);
  while (!hedges_.empty() && hedges_.front().first <= now) {
    const auto [hedge_time, batch] = std::move(hedges_.front());
    hedges_.pop_front();
    if (batch->is_finished || batch->hedge_time != hedge_time) continue;
    backoff_end_times_[batch->last_node] = now + node_backoff;
    if (!batch->nodes.empty()) ask_next_node(now, batch);
  }
}

TimePoint PartFetcher::get_next_timeout() const {
  return std::min(hedges_.empty() ? no_timeout : hedges_.front().first,
                  delayed_batches_.empty() ? no_timeout : delayed_batches_.front().first);
}

}  // namespace voxcast
