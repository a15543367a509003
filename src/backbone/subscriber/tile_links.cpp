#include "backbone/subscriber/tile_links.h"

#include <algorithm>

namespace voxcast {
namespace {

// Outlasts the loss of several lists, a failover of the base encoder, and the repair of the last
// frames of an encoder that a plan has dropped.
constexpr Duration listing_lifetime = 1500ms;
// Each base encoder lists at most max_tile_count, and both may replace them all.
constexpr std::size_t max_encoder_count = 4 * max_tile_count;

}  // namespace

void TileLinks::set_membership(const Membership& membership, const StageName& stage) {
  candidates_.clear();
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == Role::Encoder)
      candidates_[compute_rank(stage, node.name)] = {node.name, node.role, node.address};
  }
}

bool TileLinks::add_encoders(TimePoint now, const TileEncoderList& list) {
  const std::size_t previous_count = encoders_.size();
  for (const std::uint64_t rank : list.encoder_ranks) {
    if (encoders_.size() < max_encoder_count || encoders_.contains(rank))
      encoders_[rank].expiry_time = now + listing_lifetime;
  }
  return encoders_.size() > previous_count;
}

void TileLinks::update_links(TimePoint now, SubscribeRequest request) {
  request.level = SubscriptionLevel::None;
  request.is_only_source = false;
  std::erase_if(encoders_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
  links_.clear();
  for (auto& [rank, encoder] : encoders_) {
    // An encoder whose registration has lapsed keeps its link.
    const auto candidate = candidates_.find(rank);
    if (candidate != candidates_.end() &&
        (!encoder.link || encoder.link->get_candidate().address != candidate->second.address))
      encoder.link = std::make_unique<UpstreamLink>(now, transport_, candidate->second);
    if (!encoder.link) continue;
    encoder.link->set_fallback_priority(request.fallback_priority);
    encoder.link->maintain_subscription(now, request);
    links_.push_back(encoder.link.get());
  }
}

TimePoint TileLinks::get_request_time() const {
  TimePoint time = no_timeout;
  for (const UpstreamLink* link : links_) time = std::min(time, link->get_request_time());
  return time;
}

std::size_t TileLinks::count_silent_encoders() const {
  return encoders_.size() - std::ranges::count_if(links_, &UpstreamLink::has_answered);
}

UpstreamLink* TileLinks::find_link(ConnectionId connection) const {
  const auto match = std::ranges::find(links_, connection, &UpstreamLink::get_connection);
  return match == links_.end() ? nullptr : *match;
}

void TileLinks::handle_timeout(TimePoint now) {
  for (UpstreamLink* link : links_) link->handle_timeout(now);
}

TimePoint TileLinks::get_next_timeout() const {
  TimePoint timeout = no_timeout;
  for (const UpstreamLink* link : links_) timeout = std::min(timeout, link->get_next_timeout());
  return timeout;
}

}  // namespace voxcast
