#include "backbone/stage_subscriber.h"

#include <algorithm>
#include <utility>

#include "backbone/capture_window.h"
#include "backbone/subscriber/path_search.h"
#include "backbone/subscriber/upstream_link.h"
#include "control/log/stage_log.h"
#include "core/display_timing.h"

namespace voxcast {
namespace {

// Until it is synchronized, a node tries no fallback: silence may mean that every node is starting.
constexpr std::size_t parent_count = 2;
constexpr Duration update_interval = 100ms;
constexpr Duration search_update_interval = 25ms;
// A frame that arrives this long after another link's copy does not count as fresh.
constexpr Duration max_path_lag = 150ms;
// A timer this late means that the process was stalled, and that frames may be waiting in its
// socket.
constexpr Duration stall_threshold = 10ms;
constexpr Duration stall_recovery_delay = 3ms;
// A standby skips fusion, so its base layers lead those of a busy primary by up to three frames. It
// would lag as much once it had taken over.
constexpr Duration max_encoder_lag = 100ms;
// A parent that has announced a frame within this time is expected to announce the next ones.
constexpr Duration notice_lifetime = 300ms;
// A parent that failed while it sent half of the tiles gets them back no sooner.
constexpr Duration tile_sharing_backoff = 10s;
constexpr Duration max_tile_silence = 2s;
constexpr TileMask even_tiles = 0x5555'5555'5555'5555;

// Exchanges the delivering encoders in links, so that one that lacks fewer rigs is preferred.
std::vector<UpstreamLink*> rank_encoders_by_rigs(TimePoint now, std::vector<UpstreamLink*> links) {
  const auto is_delivering_encoder = [&](const UpstreamLink* link) {
    return link->is_encoder() && link->is_delivering(now);
  };
  std::vector<UpstreamLink*> encoder_links;
  std::ranges::copy_if(links, std::back_inserter(encoder_links), is_delivering_encoder);
  std::ranges::stable_sort(encoder_links, {},
                           [&](const UpstreamLink* link) { return link->get_missing_rigs(now); });
  auto next_link = encoder_links.begin();
  for (UpstreamLink*& link : links) {
    if (is_delivering_encoder(link)) link = *next_link++;
  }
  return links;
}

}  // namespace

StageSubscriber::StageSubscriber(Transport& transport, const Timebase& timebase, NodeName node_name,
                                 StageName stage, MediaCallbacks callbacks)
    : transport_(transport),
      timebase_(timebase),
      node_name_(std::move(node_name)),
      request_{.stage = std::move(stage),
               .level = SubscriptionLevel::AllLayers,
               .tile_layer_limits = TileLayerLimits(max_layer_count)},
      callbacks_(std::move(callbacks)) {}

StageSubscriber::~StageSubscriber() = default;

void StageSubscriber::set_membership(TimePoint now, const Membership& membership) {
  const StageRecord* stage = find_stage(membership, request_.stage);
  if (stage == nullptr) return;
  set_stage_record(now, *stage);
  tile_links_.set_membership(membership, request_.stage);
  // A node whose own registration has lapsed keeps its last candidates.
  const NodeRecord* self = find_node(membership, node_name_);
  if (self == nullptr) return;
  request_.region = self->region;
  candidates_ = compute_upstream_candidates(membership, request_.stage, node_name_);
  ranker_.set_parents(candidates_.size() < parent_count
                          ? std::array<NodeName, parent_count>{}
                          : std::array{candidates_[0].name, candidates_[1].name});
}

void StageSubscriber::set_stage_record(TimePoint now, const StageRecord& stage) {
  request_.stage_state = get_state_version(stage);
  frame_interval_ = from_seconds(1 / stage.frame_rate_hz);
  merger_.set_frame_interval(frame_interval_);
  next_update_time_ = now;
}

void StageSubscriber::set_level(TimePoint now, SubscriptionLevel level) {
  if (std::exchange(request_.level, level) != level) next_update_time_ = now;
}

void StageSubscriber::set_layer_limit(TimePoint now, int layer_limit) {
  if (std::exchange(request_.layer_limit, layer_limit) != layer_limit) next_update_time_ = now;
}

void StageSubscriber::set_tile_layer_limits(TimePoint now, const TileLayerLimits& limits) {
  if (std::exchange(request_.tile_layer_limits, limits) != limits) next_update_time_ = now;
}

void StageSubscriber::set_cpu_starved(TimePoint now, bool is_cpu_starved) {
  if (std::exchange(is_cpu_starved_, is_cpu_starved) != is_cpu_starved) next_update_time_ = now;
}

bool StageSubscriber::handle_connected(TimePoint now, ConnectionId connection,
                                       const PeerInfo& peer) {
  UpstreamLink* link = find_link(connection);
  if (link == nullptr) return false;
  if (!transport_.verify_peer_name(connection, peer, link->get_candidate().name))
    return handle_closed(now, connection);
  link->handle_connected(now);
  next_update_time_ = now;
  return true;
}

bool StageSubscriber::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  UpstreamLink* link = find_link(connection);
  if (link == nullptr) return false;
  if (get_message_type(message) == MessageType::Media) {
    const ReceivedMedia& media = link->handle_media(now, message);
    if (link == selector_.get_active_link()) fetcher_.record_active_packet(now);
    if (read_media_channel(message) != 0) {
      handle_tile_media(now, media);
      return true;
    }
    if (link == selector_.get_active_link() && link->is_encoder() && !media.audio_packets.empty())
      merger_.tolerate_lag_until(link->get_media_expiry_time());
    for (const AudioPacket& packet : media.audio_packets) {
      if (accept_capture_time(now, packet.capture_time)) merger_.add_audio(now, packet);
    }
    for (const ReceivedLayer& received : media.layers) {
      // A CPU-starved node has a backlog of the detail that it requested earlier.
      if (is_cpu_starved_ && received.layer_index > 0) continue;
      if (!accept_capture_time(now, received.frame_id.capture_time)) continue;
      if (const SharedLayer layer = import_layer(now, *link, received))
        handle_layer(now, *link, layer);
    }
  } else if (const auto notice = parse_message<FrameNotice>(message)) {
    if (notice->tile_id == 0) link->record_notice(now);
    fetcher_.handle_notice(now, connection, link->get_min_round_trip_time(), *notice);
  } else if (const auto response = parse_message<CaptureClockResponse>(message)) {
    if (tile_links_.find_link(connection) != nullptr) return true;
    const auto utc_offset = timebase_.get_time_service().find_utc_offset(now);
    if (!link->get_capture_clock().add_response(now, *response, utc_offset))
      encoder_offsets_.clear_bounds();
  } else if (const auto report = parse_message<MissingRigReport>(message)) {
    link->handle_missing_rigs(now, *report);
  } else if (const auto list = parse_message<TileEncoderList>(message)) {
    if (tile_links_.add_encoders(now, *list)) next_update_time_ = now;
  } else if (const auto status = parse_message<PublisherStatus>(message)) {
    if (link->handle_status(now, *status)) next_update_time_ = now;
  }
  return true;
}

bool StageSubscriber::handle_closed(TimePoint now, ConnectionId connection) {
  UpstreamLink* link = find_link(connection);
  if (link == nullptr) return false;
  link->handle_closed(now);
  next_update_time_ = now;
  return true;
}

void StageSubscriber::handle_timeout(TimePoint now) {
  const TimePoint timeout = get_next_timeout();
  if (now < timeout) return;
  if (!std::exchange(deferred_timeout_, std::nullopt) && now - timeout > stall_threshold) {
    deferred_timeout_ = now + stall_recovery_delay;
    return;
  }
  if (merger_.is_active_path_overdue(now)) {
    fail_over(now);
    fetcher_.retry_deferred_notices(now);
  }
  if (now >= merger_.get_next_timeout()) merger_.handle_timeout(now);
  fetcher_.handle_timeout(now);
  if (now >= get_update_time()) update_links(now);
  for (const auto& link : links_) link->handle_timeout(now);
  tile_links_.handle_timeout(now);
}

TimePoint StageSubscriber::get_next_timeout() const {
  if (deferred_timeout_) return *deferred_timeout_;
  TimePoint timeout = std::min({get_update_time(), merger_.get_next_timeout(),
                                fetcher_.get_next_timeout(), tile_links_.get_next_timeout()});
  for (const auto& link : links_) timeout = std::min(timeout, link->get_next_timeout());
  return timeout;
}

Duration StageSubscriber::get_provable_frame_age() const {
  std::optional<Duration> age;
  if (UpstreamLink* link = selector_.get_active_link()) {
    age = link->get_capture_clock().get_provable_frame_age();
    if (age && link->get_health() == LinkHealth::Delivering) return *age;
  }
  // Without frames, the selector keeps a slow link. With them, it leaves one that lags another by
  // max_encoder_lag.
  for (const auto& link : links_) {
    const auto link_age = link->get_capture_clock().get_provable_frame_age();
    if (!age) {
      age = link_age;
    } else if (link_age && link->get_health() != LinkHealth::Failed) {
      age = std::min(*age, *link_age + max_encoder_lag);
    }
  }
  return age.value_or(0us);
}

SubscriberStatus StageSubscriber::get_status() const {
  SubscriberStatus status = status_;
  status.level = request_.level;
  status.silent_tile_encoder_count = tile_links_.count_silent_encoders();
  for (const auto& link : links_) {
    const LinkHealth health = link->get_health();
    status.upstreams.push_back(
        {.name = link->get_candidate().name,
         .role = link->get_candidate().role,
         .level = link->get_level(),
         .is_active = link.get() == selector_.get_active_link(),
         .is_delivering = health == LinkHealth::Delivering || health == LinkHealth::Draining});
  }
  return status;
}

TimePoint StageSubscriber::get_update_time() const {
  TimePoint time = std::min(next_update_time_, tile_links_.get_request_time());
  for (const auto& link : links_) time = std::min(time, link->get_request_time());
  return time;
}

// A starting node connects to its parents while it waits for the timebase.
SubscriptionLevel StageSubscriber::get_usable_level() const {
  return timebase_.is_synchronized() ? request_.level : SubscriptionLevel::None;
}

UpstreamLink* StageSubscriber::find_link(ConnectionId connection) const {
  const auto match = std::ranges::find(links_, connection, &UpstreamLink::get_connection);
  return match == links_.end() ? tile_links_.find_link(connection) : match->get();
}

bool StageSubscriber::accept_capture_time(TimePoint now, ClusterTime capture_time) {
  if (!timebase_.is_synchronized()) return false;
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  if (is_forwardable(cluster_now, capture_time)) return true;
  if (capture_time > cluster_now) ++status_.future_timestamp_count;
  return false;
}

void StageSubscriber::handle_tile_media(TimePoint now, const ReceivedMedia& media) {
  for (const ReceivedLayer& received : media.layers) {
    if (is_cpu_starved_ || received.tile_id == 0 ||
        !accept_capture_time(now, received.frame_id.capture_time))
      continue;
    tile_time_ = now;
    const SharedLayer layer = make_shared_layer(received);
    if (layer && tile_merger_.add_layer(layer->frame_id, layer->layer_index))
      callbacks_.handle_layer(now, layer);
  }
}

std::optional<int> StageSubscriber::count_prefix_layers(const FrameNotice& notice) const {
  return notice.tile_id == 0 ? merger_.count_prefix_layers(notice.frame_id)
                             : tile_merger_.count_prefix_layers(notice.frame_id);
}

void StageSubscriber::handle_layer(TimePoint now, UpstreamLink& link, const SharedLayer& layer) {
  if (layer->layer_index == 0) link.set_capture_offset(layer->get_max_capture_offset());
  const Duration lag = merger_.add_layer(now, layer, &link == selector_.get_active_link());
  const ClusterTime capture_time = layer->frame_id.capture_time;
  const Duration age = timebase_.get_cluster_time(now) - capture_time;
  if (layer->layer_index == 0 && lag == 0us && age > get_max_ready_age(0ms)) {
    ++status_.late_frame_count;
  }
  // In a CPU-starved node, frames age in its own socket, and further paths would add to that.
  if (age > max_frame_age && !is_cpu_starved_) return;
  LinkScore& score = link.get_score();
  ++score.received.layer_count;
  if (layer->layer_index + 1 == layer->full_layer_count) ++score.received.complete_frame_count;
  if (layer->layer_index != 0) return;

  score.encoded.layer_count += layer->layer_count;
  score.encoded.complete_frame_count += layer->layer_count == layer->full_layer_count;
  score.full_layer_count += std::min(layer->full_layer_count, request_.layer_limit);
  if (lag < (link.is_encoder() ? max_encoder_lag : MediaMerger::overdue_delay) &&
      !has_uncertain_clock(now, link)) {
    ++score.timely_frame_count;
  }
  if (!link.is_encoder()) ranker_.add_lag(now, link.get_candidate().name, lag);
  if (lag < max_path_lag) link.record_fresh_frame(now, frame_interval_);
  if (!status_.newest_frame_id ||
      capture_time > status_.newest_frame_id->capture_time + frame_interval_ / 2) {
    status_.newest_frame_id = layer->frame_id;
    status_.frame_age = age;
    ++status_.frame_count;
    frame_time_ = now;
    for (const auto& other : links_) other->postpone_probes(now, frame_interval_);
  }
}

// Translates the CaptureBound of layer to the local clock. Returns null if layer is malformed, or
// if no round trip proves its age yet.
SharedLayer StageSubscriber::import_layer(TimePoint now, UpstreamLink& link,
                                          const ReceivedLayer& layer) {
  if (!layer.capture_bound) return make_shared_layer(layer);
  const StreamId stream_id = layer.frame_id.stream_id;
  const std::optional<OffsetRange> sender_offset = link.get_capture_clock().get_sender_offset(now);
  if (sender_offset) {
    encoder_offsets_.add_bound(now, stream_id, link.get_connection(), *layer.capture_bound,
                               *sender_offset);
  }
  const std::optional<CaptureBound> bound =
      encoder_offsets_.translate_bound(now, stream_id, *layer.capture_bound, sender_offset);
  return bound ? make_shared_layer(layer, bound) : nullptr;
}

bool StageSubscriber::has_uncertain_clock(TimePoint now, UpstreamLink& link) const {
  const std::optional<Duration> offset = link.get_capture_offset();
  return offset && std::ranges::any_of(links_, [&](const auto& other) {
           const auto other_offset = other->get_capture_offset();
           return other_offset && other->is_delivering(now) &&
                  *offset > *other_offset + max_capture_offset_excess;
         });
}

// Moves to the first link, in order of preference, that delivered the overdue frame.
void StageSubscriber::fail_over(TimePoint now) {
  const UpstreamLink* active_link = selector_.get_active_link();
  const TimePoint min_frame_time = now - MediaMerger::overdue_delay - frame_interval_;
  const auto next_link = std::ranges::find_if(links_, [&](const auto& link) {
    return link.get() != active_link && link->get_fresh_frame_time() > min_frame_time;
  });
  // An encoder is late whenever it waits for a rig that the other one lacks.
  const bool has_more_rigs =
      active_link != nullptr && next_link != links_.end() && active_link->is_encoder() &&
      active_link->is_delivering(now) &&
      active_link->get_missing_rigs(now) < (*next_link)->get_missing_rigs(now);
  // The PathSelector leaves such an encoder, or a live one, only if its frames stay late.
  // A relay that announces its frames bridges a stall of another, until that counts as failed.
  const bool is_bridged = active_link != nullptr && next_link != links_.end() &&
                          !active_link->is_encoder() && !(*next_link)->is_encoder() &&
                          (*next_link)->get_notice_time() > now - notice_lifetime;
  if (has_more_rigs || is_bridged || (active_link != nullptr && active_link->is_live_encoder(now)))
    return merger_.release_overdue_frames(now);
  merger_.handle_path_change(now);
  if (next_link == links_.end()) return;
  selector_.fail_over(now, **next_link);
  ++status_.failover_count;
  next_update_time_ = now;
}

void StageSubscriber::update_links(TimePoint now) {
  for (const auto& link : links_) link->set_cpu_starved(is_cpu_starved_);
  request_.is_only_source = std::ranges::none_of(
      links_, [&](const auto& link) { return link->is_delivering(now) && !link->is_draining(); });
  std::vector<UpstreamLink*> kept_links = search_links(now);
  const std::size_t needed_link_count = kept_links.size();
  selector_.update_selection(now, rank_encoders_by_rigs(now, kept_links));
  for (const UpstreamCandidate& candidate : candidates_) {
    if (!candidate.is_preconnected) continue;
    UpstreamLink* link = &find_or_add_link(now, candidate);
    if (std::ranges::count(kept_links, link) == 0) kept_links.push_back(link);
  }
  std::ranges::sort(links_, {},
                    [&](const auto& link) { return std::ranges::find(kept_links, link.get()); });
  links_.resize(kept_links.size());
  send_requests(now, needed_link_count);
  status_.source_state = compute_source_state(now);
  const bool is_searching = is_disconnected(status_.source_state);
  next_update_time_ = now + (is_searching ? search_update_interval : update_interval);
}

// Returns the links to keep, in order of preference. Failed links ahead of the working ones stay
// subscribed, which is how their recovery is noticed.
std::vector<UpstreamLink*> StageSubscriber::search_links(TimePoint now) {
  const bool has_frames = has_delivering_link(now);
  for (const auto& link : links_) link->update_health(now, get_usable_level(), has_frames);

  std::vector<UpstreamLink*> needed_links;
  PathSearch search(get_usable_level(), has_frames, now - frame_time_.value_or(now));
  for (std::size_t index = 0; index < candidates_.size(); ++index) {
    const bool is_swapped = index < parent_count && ranker_.prefers_second_parent(now);
    const UpstreamCandidate& candidate = candidates_[is_swapped ? 1 - index : index];
    if (!timebase_.is_synchronized() && needed_links.size() == parent_count) break;
    if (!search.should_try(candidate)) continue;
    needed_links.push_back(&find_or_add_link(now, candidate));
    search.add_link(now, *needed_links.back());
  }

  // A link that the search no longer needs stays until its replacement works.
  auto delivering_count =
      std::ranges::count(needed_links, LinkHealth::Delivering, &UpstreamLink::get_health);
  for (const auto& link : links_) {
    if (std::ranges::count(needed_links, link.get()) > 0 || !link->is_delivering(now)) continue;
    if (delivering_count++ < 2 || link.get() == selector_.get_active_link()) {
      needed_links.push_back(link.get());
    }
  }
  return needed_links;
}

UpstreamLink& StageSubscriber::find_or_add_link(TimePoint now, const UpstreamCandidate& candidate) {
  for (const auto& link : links_) {
    const UpstreamCandidate& linked = link->get_candidate();
    if (linked.name != candidate.name || linked.address != candidate.address) continue;
    link->set_fallback_priority(candidate.fallback_priority);
    return *link;
  }
  return *links_.emplace_back(std::make_unique<UpstreamLink>(now, transport_, candidate));
}

// The links after the needed ones are only preconnected.
void StageSubscriber::send_requests(TimePoint now, std::size_t needed_link_count) {
  const UpstreamLink* active_link = selector_.get_active_link();
  // With only the base layer left to shed, the second path is half of the node's input.
  const bool sheds_second_path = is_cpu_starved_ && active_link != nullptr &&
                                 active_link->get_health() == LinkHealth::Delivering;
  const bool uses_tiles = get_usable_level() != SubscriptionLevel::None &&
                          request_.tile_layer_limits.has_any_tile() && active_link != nullptr;
  const UpstreamLink* partner = uses_tiles ? choose_tile_partner(now) : nullptr;
  // All children of two parents divide the tiles alike, so that a parent needs only its half.
  const auto get_sent_tiles = [&](const UpstreamLink* link) -> TileMask {
    if (!uses_tiles || link->is_encoder()) return 0;
    if (partner == nullptr || (link != active_link && link != partner))
      return link == active_link || link == selector_.get_trial_link() ? all_tiles : 0;
    const UpstreamLink* other = link == partner ? active_link : partner;
    return link->get_candidate().name < other->get_candidate().name ? even_tiles : ~even_tiles;
  };
  EncoderStartPolicy start_policy(now, links_);
  for (std::size_t index = 0; index < links_.size(); ++index) {
    const std::unique_ptr<UpstreamLink>& link = links_[index];
    SubscribeRequest request = request_;
    request.level = index < needed_link_count ? get_usable_level() : SubscriptionLevel::None;
    // A standby encoder may send more than the level, up to layer_limit.
    if (request_.level == SubscriptionLevel::Base) request.layer_limit = 1;
    if (link.get() != active_link && link.get() != selector_.get_trial_link()) {
      const bool is_unused = link->is_draining() || sheds_second_path;
      request.level =
          std::min(request.level, is_unused ? SubscriptionLevel::None : SubscriptionLevel::Base);
    }
    request.is_probe = request.level != SubscriptionLevel::None && start_policy.should_probe(*link);
    if (request.level != SubscriptionLevel::None) request.sent_tiles = get_sent_tiles(link.get());
    link->maintain_subscription(now, std::move(request));
  }
  // The idle links of a node that needs no tiles from the encoders spare it the handshakes later.
  SubscribeRequest tile_request = request_;
  if (uses_tiles && active_link->is_encoder()) {
    tile_request.sent_tiles = all_tiles;
    tile_request.fallback_priority = active_link->get_candidate().fallback_priority;
  }
  tile_links_.update_links(now, std::move(tile_request));
}

// Returns the parent that sends half of the tiles in place of the active one, or null. That halves
// the time in which a parent sends a frame to all its children. Requires an active link.
const UpstreamLink* StageSubscriber::choose_tile_partner(TimePoint now) {
  const UpstreamLink& active_link = *selector_.get_active_link();
  const auto is_partner = [&](const std::unique_ptr<UpstreamLink>& link) {
    return link.get() != &active_link && !link->is_encoder() && !active_link.is_encoder() &&
           link->get_health() == LinkHealth::Delivering && !link->is_overloaded() &&
           ranker_.are_equally_fast(now, link->get_candidate().name,
                                    active_link.get_candidate().name);
  };
  const auto match = std::ranges::find_if(links_, is_partner);
  const bool may_share = match != links_.end() && now >= sharing_start_time_ &&
                         tile_time_ > now - max_tile_silence && !is_cpu_starved_;
  if (std::exchange(shares_tiles_, may_share) && !may_share)
    sharing_start_time_ = now + tile_sharing_backoff;
  return may_share ? match->get() : nullptr;
}

bool StageSubscriber::has_delivering_link(TimePoint now) const {
  return std::ranges::any_of(links_, [&](const auto& link) { return link->is_delivering(now); });
}

bool StageSubscriber::is_relay_link(ConnectionId connection) const {
  const UpstreamLink* link = find_link(connection);
  return link != nullptr && !link->is_encoder();
}

bool StageSubscriber::has_encoder_path() const {
  return std::ranges::any_of(links_, [](const auto& link) {
    return link->get_health() != LinkHealth::Pending && link->get_health() != LinkHealth::Failed;
  });
}

SourceState StageSubscriber::compute_source_state(TimePoint now) const {
  if (request_.level == SubscriptionLevel::None) return SourceState::Idle;
  if (!timebase_.is_synchronized()) return SourceState::Disconnected;
  if (has_delivering_link(now)) return SourceState::Streaming;
  // A subscription that is only starting must not make the children search for other parents.
  const bool has_idle_link = std::ranges::any_of(links_, [&](const auto& link) {
    return link->get_health() == LinkHealth::Idle ||
           (link->get_health() == LinkHealth::Pending && status_.source_state == SourceState::Idle);
  });
  if (has_idle_link) return SourceState::Idle;
  const bool has_responsive_link =
      std::ranges::any_of(links_, [&](const auto& link) { return link->is_responsive(now); });
  return has_responsive_link ? SourceState::Disconnected : SourceState::Isolated;
}

}  // namespace voxcast
