#include "node/roles/threaded_relay.h"

#include <algorithm>
#include <utility>

#include "runtime/media_priority.h"
#include "runtime/thread_heap.h"

namespace voxcast {
namespace {

// A wakeup costs a thread as much as the frames of several viewers, so audio and the inner layers
// of a frame wait for a later update.
Duration get_max_post_delay(const ShardUpdate& update) {
  constexpr Duration max_inner_layer_delay = 8ms;
  constexpr Duration max_tile_delay = 1ms;  // Lets the tiles that finish together share a wakeup.
  if (std::holds_alternative<ShardAudio>(update)) return audio_packet_duration;
  const auto* shard_layer = std::get_if<ShardLayer>(&update);
  if (shard_layer == nullptr) return 0us;
  const EncodedLayer& layer = *shard_layer->layer;
  const bool is_last = layer.layer_index + 1 == layer.layer_count;
  if (layer.tile_id != 0) return is_last ? max_tile_delay : max_inner_layer_delay;
  return layer.layer_index == 0 || is_last ? 0us : max_inner_layer_delay;
}

}  // namespace

ThreadedRelay::ThreadedRelay(EventLoop& loop, Network& network, Transport& backbone_transport,
                             const AccessVerifier& verifier, RelayOptions options)
    : loop_(loop),
      network_(network),
      verifier_(verifier),
      options_(std::move(options)),
      node_(
          network, verifier, options_,
          [this](TimePoint now, const ShardUpdate& update) { queue_update(now, update); },
          &backbone_transport) {
  loop_.add_state_machine(*this);
}

ThreadedRelay::~ThreadedRelay() { loop_.remove_state_machine(*this); }

Status ThreadedRelay::start_threads(int thread_count) {
  // Huge pages spare each viewer's frame several TLB misses.
  constexpr std::size_t huge_page_size = 2 << 20;
  prefault_thread_heap(huge_page_size);
  if (thread_count == 1) return {};
  shard_loops_ = std::vector<EventLoop>(thread_count);
  auto networks = network_.create_viewer_shards(shard_loops_);
  VOXCAST_RETURN_IF_ERROR(networks);
  shard_networks_ = *std::move(networks);

  const auto send_report = [this](TimePoint, const ShardReport& report) {
    loop_.post([this, report](TimePoint now) { node_.handle_report(now, report); });
  };
  for (const std::unique_ptr<Network>& network : shard_networks_) {
    network->set_handler(shards_.emplace_back(*network, verifier_, node_.get_budget(), options_,
                                              shards_.size() + 1, send_report));
  }
  for (EventLoop& shard_loop : shard_loops_) {
    shard_loop.post([](TimePoint) { prefault_thread_heap(huge_page_size); });
    follow_media_priority(shard_loop);
    threads_.emplace_back(shard_loop);
  }
  return {};
}

void ThreadedRelay::queue_update(TimePoint now, const ShardUpdate& update) {
  pending_updates_.push_back(update);
  post_time_ = std::min(post_time_, shards_.empty() ? now : now + get_max_post_delay(update));
}

void ThreadedRelay::handle_timeout(TimePoint /*now*/) {
  post_time_ = no_timeout;
  const auto updates =
      std::make_shared<const std::vector<ShardUpdate>>(std::exchange(pending_updates_, {}));
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    shard_loops_[index].post([&shard = shards_[index], updates](TimePoint now) {
      for (const ShardUpdate& update : *updates) shard.handle_update(now, update);
    });
  }
}

}  // namespace voxcast
