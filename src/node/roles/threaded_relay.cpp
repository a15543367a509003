#include "node/roles/threaded_relay.h"

namespace voxcast {

ThreadedRelay::ThreadedRelay(EventLoop& loop, Network& network, Transport& backbone_transport,
                             const AccessVerifier& verifier, RelayOptions options)
    : loop_(loop),
      network_(network),
      verifier_(verifier),
      options_(std::move(options)),
      node_(
          network, verifier, options_,
          [this](TimePoint, const ShardUpdate& update) { pending_updates_.push_back(update); },
          &backbone_transport) {
  loop_.add_flushable(*this);
}

ThreadedRelay::~ThreadedRelay() { loop_.remove_flushable(*this); }

Status ThreadedRelay::start_threads(int thread_count) {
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
  for (EventLoop& shard_loop : shard_loops_) threads_.emplace_back(shard_loop);
  return {};
}

// The layers that one batch of packets completed wake each thread once.
void ThreadedRelay::flush_output() {
  if (pending_updates_.empty()) return;
  const auto updates =
      std::make_shared<const std::vector<ShardUpdate>>(std::exchange(pending_updates_, {}));
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    shard_loops_[index].post([&shard = shards_[index], updates](TimePoint now) {
      for (const ShardUpdate& update : *updates) shard.handle_update(now, update);
    });
  }
}

}  // namespace voxcast
