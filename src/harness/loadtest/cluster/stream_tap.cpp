#include "harness/loadtest/cluster/stream_tap.h"

#include <set>

namespace voxcast {
namespace {

// A view has only the tap and source_names, which leaves a subscriber no other source.
Membership make_view(Membership membership, const std::set<NodeName>& source_names) {
  std::erase_if(membership.nodes, [&](const NodeRecord& node) {
    return node.name != StreamTap::node_name && !source_names.contains(node.name);
  });
  return membership;
}

// The roots may forward different encoders' streams, and one that stalls loses layers that others
// deliver. So each root of each region is in a group of its own, with the relay that replaces it.
// A subregion has only the streams of its parent region.
std::vector<std::set<NodeName>> group_source_relays(const Membership& membership,
                                                    const StageName& stage) {
  std::map<std::string, std::vector<NodeName>> names_by_region;
  for (const NodeRecord* node : rank_nodes(membership, Role::Relay, stage)) {
    names_by_region[node->region].push_back(node->name);
  }
  std::vector<std::set<NodeName>> groups;
  for (const auto& [region, names] : names_by_region) {
    const std::size_t separator_index = region.rfind('/');
    if (separator_index != std::string::npos &&
        names_by_region.contains(region.substr(0, separator_index)))
      continue;
    for (std::size_t index = 0; index < std::min(roots_per_region, names.size()); ++index) {
      groups.push_back({names[index]});
      if (index + roots_per_region < names.size())
        groups.back().insert(names[index + roots_per_region]);
    }
  }
  return groups;
}

}  // namespace

StreamTap::StreamTap(TimePoint now, Transport& transport, Membership membership,
                     const LayerHandler& handle_layer)
    : timebase_(transport, node_name, {}) {
  membership.nodes.push_back({.name = node_name, .role = Role::Archive});
  std::ranges::sort(membership.nodes, {}, &NodeRecord::name);
  timebase_.set_membership(now, membership);
  if (!handle_layer) return;

  for (const StageRecord& stage : membership.stages) {
    const MediaCallbacks callbacks{
        .handle_layer = [handle_layer, name = stage.name](
                            TimePoint now,
                            const SharedLayer& layer) { handle_layer(now, name, *layer); },
        .handle_audio = [](TimePoint, const AudioPacket&) {}};
    TileTap& tile_tap =
        tile_taps_
            .try_emplace(stage.name, transport, membership, stage.name, callbacks.handle_layer)
            .first->second;
    const auto add_subscriber = [&](const std::set<NodeName>& source_names,
                                    SubscriptionLevel level) {
      StageSubscriber& subscriber = *subscribers_.emplace_back(std::make_unique<StageSubscriber>(
          transport, timebase_, node_name, stage.name, callbacks));
      subscriber.set_level(now, level);
      subscriber.set_membership(now, make_view(membership, source_names));
      return &subscriber;
    };
    for (const std::set<NodeName>& names : group_source_relays(membership, stage.name)) {
      relay_subscribers_.emplace(stage.name, add_subscriber(names, SubscriptionLevel::None));
    }
    for (const NodeRecord* encoder : rank_nodes(membership, Role::Encoder, stage.name)) {
      if (std::ranges::count(compute_assigned_stages(membership, encoder->name), stage.name) > 0) {
        encoder_subscribers_[add_subscriber({encoder->name}, SubscriptionLevel::Base)] = &tile_tap;
      }
    }
  }
}

void StreamTap::set_start_time(const StageName& stage, TimePoint time) {
  for (const auto& [name, subscriber] : relay_subscribers_) {
    if (name == stage) pending_starts_.emplace(time, subscriber);
  }
}

void StreamTap::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  timebase_.handle_connected(now, connection, peer);
  for (const auto& subscriber : subscribers_) subscriber->handle_connected(now, connection, peer);
  for (auto& [stage, tap] : tile_taps_) tap.handle_connected(now, connection);
}

void StreamTap::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  for (auto& [stage, tap] : tile_taps_) {
    if (tap.handle_message(now, connection, message)) return;
  }
  for (const auto& subscriber : subscribers_) {
    if (!subscriber->handle_message(now, connection, message)) continue;
    if (const auto list = parse_message<TileEncoderList>(message);
        list && encoder_subscribers_.contains(subscriber.get()))
      encoder_subscribers_[subscriber.get()]->add_encoders(now, *list);
    return;
  }
  timebase_.handle_message(now, connection, message);
}

void StreamTap::handle_closed(TimePoint now, ConnectionId connection, const Error&) {
  timebase_.handle_closed(now, connection);
  for (const auto& subscriber : subscribers_) subscriber->handle_closed(now, connection);
  for (auto& [stage, tap] : tile_taps_) tap.handle_closed(now, connection);
}

void StreamTap::handle_timeout(TimePoint now) {
  timebase_.handle_timeout(now);
  while (!pending_starts_.empty() && pending_starts_.begin()->first <= now) {
    pending_starts_.extract(pending_starts_.begin())
        .mapped()
        ->set_level(now, SubscriptionLevel::AllLayers);
  }
  for (auto& [stage, tap] : tile_taps_) tap.handle_timeout(now);
  // Only the assigned encoders list the tile encoders to the tap, and both may have failed.
  for (const auto& [stage, subscriber] : relay_subscribers_) {
    subscriber->set_tile_layer_limits(
        now, TileLayerLimits(tile_taps_.at(stage).has_links() ? 0 : max_layer_count));
  }
  for (const auto& subscriber : subscribers_) subscriber->handle_timeout(now);
}

TimePoint StreamTap::get_next_timeout() const {
  TimePoint timeout = timebase_.get_next_timeout();
  if (!pending_starts_.empty()) timeout = std::min(timeout, pending_starts_.begin()->first);
  for (const auto& subscriber : subscribers_)
    timeout = std::min(timeout, subscriber->get_next_timeout());
  for (const auto& [stage, tap] : tile_taps_) timeout = std::min(timeout, tap.get_next_timeout());
  return timeout;
}

}  // namespace voxcast
