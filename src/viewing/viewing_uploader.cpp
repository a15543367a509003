#include "viewing/viewing_uploader.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// An upload waits this long for the other shards' snapshots, so that one request carries them all.
constexpr Duration gathering_delay = 150ms;
constexpr Duration retry_interval = 500ms;
constexpr Duration request_timeout = 5s;
constexpr Duration failure_duration = 10s;
// Records that no collector has confirmed for this long go to the relay's own disk.
constexpr Duration save_delay = 1500ms;
constexpr std::size_t max_request_size = 512 << 10;

}  // namespace

Role get_collector_role(const std::vector<NodeRecord>& nodes) {
  return std::ranges::count(nodes, Role::Archive, &NodeRecord::role) > 0 ? Role::Archive
                                                                         : Role::Control;
}

ViewingUploader::ViewingUploader(HttpClient& client, Options options)
    : client_(client), options_(std::move(options)) {
  has_saved_records_ = !options_.saved_records.empty();
  add_chunk(std::exchange(options_.saved_records, {}), std::nullopt);
  if (has_saved_records_) upload_time_ = TimePoint();
}

void ViewingUploader::set_membership(const Membership& membership) {
  const std::vector<Collector> previous = std::exchange(collectors_, {});
  for (const NodeRecord* node :
       rank_nodes(membership, get_collector_role(membership.nodes), options_.name)) {
    const auto match = std::ranges::find(previous, *node, &Collector::node);
    collectors_.push_back(match != previous.end() ? *match : Collector{*node});
  }
}

void ViewingUploader::add_snapshot(TimePoint now, ViewingSnapshot snapshot) {
  erase_chunks([&](const Chunk& chunk) { return chunk.shard_index == snapshot.shard_index; });
  add_chunk(std::move(snapshot.ended_records), std::nullopt);
  add_chunk(std::move(snapshot.open_records), snapshot.shard_index);
  erase_chunks([&](const Chunk& chunk) {
    return pending_size_ > max_pending_size && !chunk.holders.empty();
  });
  erase_chunks([&](const Chunk& chunk) {
    if (pending_size_ <= max_pending_size || chunk.shard_index) return false;
    dropped_size_ += chunk.records.size();
    return true;
  });
  upload_time_ = std::min(upload_time_, now + gathering_delay);
  save_time_ = std::min(save_time_, now + save_delay);
}

bool ViewingUploader::is_saved() const {
  return std::ranges::none_of(chunks_,
                              [](const SharedChunk& chunk) { return chunk->holders.empty(); });
}

void ViewingUploader::save_pending_records() {
  std::string records;
  for (const SharedChunk& chunk : chunks_) {
    if (chunk->holders.empty()) records += chunk->records;
  }
  if (std::exchange(has_saved_records_, !records.empty()) || !records.empty())
    options_.save_records(std::move(records));
}

void ViewingUploader::handle_timeout(TimePoint now) {
  if (now < upload_time_) return;
  const std::size_t copy_count = std::clamp<std::size_t>(collectors_.size(), 1, viewing_copy_count);
  erase_chunks([&](const Chunk& chunk) { return chunk.holders.size() >= copy_count; });
  if (is_saved()) save_time_ = now;
  if (now >= save_time_) {
    save_pending_records();
    save_time_ = no_timeout;
  }
  // Orders the collectors without a recent failure by rank, followed by the others by retry_time.
  std::vector<const Collector*> order;
  order.reserve(collectors_.size());
  for (const Collector& collector : collectors_) order.push_back(&collector);
  std::ranges::stable_sort(
      order, {}, [&](const Collector* collector) { return std::max(collector->retry_time, now); });
  order.resize(std::min(order.size(), copy_count));
  for (const Collector* collector : order) send_chunks(collector->node);
  upload_time_ = chunks_.empty() ? no_timeout : now + retry_interval;
}

void ViewingUploader::add_chunk(std::string records, std::optional<std::size_t> shard_index) {
  if (records.empty()) return;
  pending_size_ += records.size();
  chunks_.push_back(std::make_shared<Chunk>(Chunk{std::move(records), shard_index, {}}));
}

void ViewingUploader::erase_chunks(const std::function<bool(const Chunk&)>& predicate) {
  chunks_.remove_if([&](const SharedChunk& chunk) {
    if (!predicate(*chunk)) return false;
    pending_size_ -= chunk->records.size();
    return true;
  });
}

void ViewingUploader::send_chunks(const NodeRecord& node) {
  if (std::ranges::count(busy_names_, node.name) > 0) return;
  HttpRequest request{.method = "POST",
                      .target = viewing_routes::add_records,
                      .body = serialize_fields(options_.region),
                      .server_name = node.name};
  std::vector<SharedChunk> chunks;
  for (const SharedChunk& chunk : chunks_) {
    if (request.body.size() >= max_request_size) break;
    if (std::ranges::count(chunk->holders, node.name) > 0) continue;
    request.body += chunk->records;
    chunks.push_back(chunk);
  }
  if (chunks.empty()) return;
  busy_names_.push_back(node.name);
  client_.send_request(
      node.address, node.role, std::move(request), request_timeout,
      [this, lifetime = std::weak_ptr(lifetime_), name = node.name, chunks = std::move(chunks)](
          TimePoint now, const Result<HttpResponse>& response) {
        if (!lifetime.expired())
          handle_response(now, name, chunks, response && response->status == HttpResponse().status);
      });
}

void ViewingUploader::handle_response(TimePoint now, const NodeName& name,
                                      const std::vector<SharedChunk>& chunks, bool has_succeeded) {
  std::erase(busy_names_, name);
  bool was_failed = false;
  for (Collector& collector : collectors_) {
    if (collector.node.name != name) continue;
    was_failed = now < collector.retry_time;
    collector.retry_time = has_succeeded ? TimePoint::min() : now + failure_duration;
  }
  if (has_succeeded) {
    for (const SharedChunk& chunk : chunks) chunk->holders.push_back(name);
  }
  if (has_succeeded || !was_failed) upload_time_ = now;
}

}  // namespace voxcast
