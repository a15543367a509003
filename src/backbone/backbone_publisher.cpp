#include "backbone/backbone_publisher.h"

#include <utility>

#include "cluster/topology.h"
#include "control/log/stage_log.h"
#include "delivery/sender/backbone_sender.h"
#include "protocol/capture_clock.h"

namespace voxcast {
namespace {

// Subscribers repeat their request at least once a second.
constexpr Duration subscription_timeout = 3s;
constexpr Duration expiry_check_interval = 500ms;
// The relays with a fallback slot supply the others within this time, unless they cannot reach
// them.
constexpr Duration max_refusal_duration = 500ms;
// About 0.3 ms of work. A root sends each frame of 20 tiles to eight children in 10 ms.
constexpr int tile_senders_per_batch = 4;
// A tile has one source, so every viewer loses its detail if that one's uplink is saturated. It
// serves the tree, and this many fallback subscribers of all regions together.
constexpr std::ptrdiff_t max_tile_fallback_count = 8;

// Returns the earliest capture time that a subscriber may receive. One that has confirmed state
// withholds off-air media from the audience itself.
ClusterTime get_earliest_capture_time(const StageStateVersion& state, Role role,
                                      bool has_confirmed_state) {
  if (has_confirmed_state || role == Role::Archive) return ClusterTime::min();
  return state.state == StageState::Live ? state.change_time : ClusterTime::max();
}

}  // namespace

BackbonePublisher::BackbonePublisher(Transport& transport, Listener& listener,
                                     std::size_t max_fallback_count)
    : transport_(transport), listener_(listener), max_fallback_count_(max_fallback_count) {}

BackbonePublisher::~BackbonePublisher() = default;

void BackbonePublisher::set_stages(const std::vector<StageRecord>& records) {
  std::erase_if(stages_, [&](const auto& entry) {
    if (std::ranges::count(records, entry.first, &StageRecord::name) > 0) return false;
    for (const Subscription* subscription : entry.second.subscriptions) {
      const ConnectionId connection = subscription->connection;
      transport_.close_connection(connection);
      subscriptions_.erase(connection);
    }
    return true;
  });
  for (const StageRecord& record : records) {
    Stage& stage = stages_[record.name];
    const StageStateVersion state = get_state_version(record);
    if (state == stage.state) continue;
    stage.state = state;
    for (Subscription* subscription : stage.subscriptions)
      subscription->has_confirmed_state = false;
    update_subscriptions(stage);
  }
}

void BackbonePublisher::set_missing_rigs(const StageName& name, const MissingRigReport& report) {
  stages_.at(name).missing_rigs = report;
}

void BackbonePublisher::set_rig_contact(const StageName& name, RigContact rig_contact) {
  Stage& stage = stages_.at(name);
  if (std::exchange(stage.rig_contact, rig_contact) != rig_contact) update_subscriptions(stage);
}

void BackbonePublisher::set_source_state(const StageName& name, SourceState source_state) {
  Stage& stage = stages_.at(name);
  if (std::exchange(stage.source_state, source_state) != source_state) update_subscriptions(stage);
}

void BackbonePublisher::set_offers_all_layers(const StageName& name, bool offers_all_layers) {
  Stage& stage = stages_.at(name);
  if (std::exchange(stage.offers_all_layers, offers_all_layers) != offers_all_layers)
    update_subscriptions(stage);
}

void BackbonePublisher::set_tile_plan(TimePoint /*now*/, const TilePlan& plan) {
  TileEncoderList list;
  for (const TileAssignment& tile : plan.tiles)
    list.encoder_ranks.push_back(compute_rank(plan.stage, tile.encoder));
  std::ranges::sort(list.encoder_ranks);
  Stage& stage = stages_.at(plan.stage);
  if (std::exchange(stage.tile_encoders, list) == list) return;
  for (const Subscription* subscription : stage.subscriptions)
    send_tile_encoders(stage, *subscription);
}

void BackbonePublisher::publish_layer(TimePoint now, ClusterTime cluster_now, const StageName& name,
                                      SharedLayer layer) {
  const TileId tile_id = layer->tile_id;
  if (layer->layer_index >= layer_limit_ || (tile_id != 0 && layer_limit_ == 1)) return;
  Stage& stage = stages_.at(name);
  if (stage.store.add_layer(now, cluster_now, std::move(layer))) send_media(now, stage, tile_id);
}

void BackbonePublisher::publish_audio(TimePoint now, ClusterTime cluster_now, const StageName& name,
                                      AudioPacket packet) {
  Stage& stage = stages_.at(name);
  if (stage.store.add_audio(now, cluster_now, std::move(packet))) send_media(now, stage, 0);
}

void BackbonePublisher::set_layer_limit(int layer_limit) {
  const bool was_overloaded = std::exchange(layer_limit_, layer_limit) < max_layer_count;
  if (was_overloaded || layer_limit == max_layer_count) return;
  for (auto& [name, stage] : stages_) update_subscriptions(stage);
}

void BackbonePublisher::start_drain() {
  is_draining_ = true;
  for (auto& [name, stage] : stages_) update_subscriptions(stage);
}

void BackbonePublisher::handle_connected(ConnectionId connection, const PeerInfo& peer) {
  if (peer.is_outgoing || (peer.role != Role::Relay && peer.role != Role::Archive)) return;
  subscriptions_[connection] = {.connection = connection, .peer = peer};
}

void BackbonePublisher::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  const auto match = subscriptions_.find(connection);
  if (match == subscriptions_.end()) return;
  Subscription& subscription = match->second;
  if (get_message_type(message) == MessageType::MediaFeedback) {
    handle_feedback(now, subscription, message);
  } else if (const auto frame_request = parse_message<FrameRequest>(message)) {
    BackboneSender* sender = subscription.find_sender(frame_request->tile_id);
    if (sender == nullptr) return;
    sender->handle_request(now, *frame_request);
    send_pending(now, *sender);
  } else if (const auto request = parse_message<SubscribeRequest>(message)) {
    handle_request(now, subscription, *request);
  }
}

void BackbonePublisher::handle_closed(TimePoint now, ConnectionId connection) {
  const auto entry = subscriptions_.extract(connection);
  if (!entry) return;
  const auto stage = stages_.find(entry.mapped().request.stage);
  if (stage == stages_.end()) return;
  std::erase(stage->second.subscriptions, &entry.mapped());
  listener_.handle_subscription_change(now, stage->first);
}

void BackbonePublisher::handle_timeout(TimePoint now) {
  if (now >= expiry_check_time_) close_expired_subscriptions(now);
  if (now >= send_time_) {
    send_time_ = no_timeout;
    for (auto& [connection, subscription] : subscriptions_) {
      for (const auto& [tile_id, sender] : subscription.senders) {
        if (now >= sender->get_next_timeout()) {
          schedule_sender(now, subscription, tile_id);
        } else {
          send_time_ = std::min(send_time_, sender->get_next_timeout());
        }
      }
    }
  }
  send_tile_batch(now);
}

SubscriptionLevel BackbonePublisher::get_demand(const StageName& name) const {
  SubscriptionLevel demand = SubscriptionLevel::None;
  for (const Subscription* subscription : stages_.at(name).subscriptions) {
    demand = std::max(demand, subscription->get_level());
  }
  return demand;
}

int BackbonePublisher::count_requested_layers(const StageName& name) const {
  int layer_count = 0;
  for (const Subscription* subscription : stages_.at(name).subscriptions) {
    layer_count = std::max(layer_count, subscription->get_layer_count());
  }
  return layer_count;
}

TileLayerLimits BackbonePublisher::get_tile_demand(const StageName& name) const {
  TileLayerLimits limits;
  for (const Subscription* subscription : stages_.at(name).subscriptions) {
    if (subscription->request.is_tile_only()) continue;
    // An active parent also holds the tiles that the other parent sends, in case that one fails.
    const bool is_active = subscription->get_level() == SubscriptionLevel::AllLayers;
    for (TileId tile_id = 0; tile_id < max_tile_count; ++tile_id) {
      limits[tile_id] = std::max<int>(
          limits[tile_id], is_active ? subscription->get_offered_tile_layer_count(tile_id)
                                     : subscription->get_tile_layer_count(tile_id));
    }
  }
  return limits;
}

bool BackbonePublisher::has_demand() const {
  return std::ranges::any_of(subscriptions_, [](const auto& entry) {
    return entry.second.get_level() != SubscriptionLevel::None ||
           entry.second.request.is_tile_only();
  });
}

bool BackbonePublisher::has_tile_subscriber(const StageName& name) const {
  return std::ranges::any_of(stages_.at(name).subscriptions, [](const Subscription* entry) {
    return entry->request.is_tile_only();
  });
}

TimePoint BackbonePublisher::get_tile_feedback_time(const StageName& name) const {
  return stages_.at(name).tile_feedback_time;
}

bool BackbonePublisher::has_subscriber(const StageName& name, Role role) const {
  return std::ranges::any_of(stages_.at(name).subscriptions, [role](const Subscription* entry) {
    return entry->peer.role == role && entry->get_level() != SubscriptionLevel::None;
  });
}

const StageName* BackbonePublisher::find_relay_stage(ConnectionId connection) const {
  const auto match = subscriptions_.find(connection);
  if (match == subscriptions_.end()) return nullptr;
  const Subscription& subscription = match->second;
  return subscription.peer.role == Role::Relay && stages_.contains(subscription.request.stage)
             ? &subscription.request.stage
             : nullptr;
}

bool BackbonePublisher::has_probe(const StageName& name) const {
  return std::ranges::any_of(stages_.at(name).subscriptions, [](const Subscription* entry) {
    return entry->request.is_probe && entry->status.is_accepted;
  });
}

const StageStateVersion& BackbonePublisher::get_stage_state(const StageName& name) const {
  return stages_.at(name).state;
}

std::vector<DownstreamStatus> BackbonePublisher::get_subscribers(const StageName& name) const {
  std::vector<DownstreamStatus> subscribers;
  for (const Subscription* subscription : stages_.at(name).subscriptions) {
    if (subscription->get_level() == SubscriptionLevel::None) continue;
    subscribers.push_back(
        {subscription->peer.name, subscription->peer.role, subscription->get_level()});
  }
  return subscribers;
}

void BackbonePublisher::handle_request(TimePoint now, Subscription& subscription,
                                       const SubscribeRequest& request) {
  const bool is_first = subscription.request.stage.empty();
  if (!is_first && (request.stage != subscription.request.stage ||
                    request.sequence_number < subscription.request.sequence_number)) {
    return;
  }
  const auto match = stages_.find(request.stage);
  if (match == stages_.end()) {
    send_control_message(transport_, subscription.connection,
                         PublisherStatus{.request_sequence_number = request.sequence_number,
                                         .stage_state = request.stage_state});
    return;
  }
  Stage& stage = match->second;
  if (is_first) stage.subscriptions.push_back(&subscription);
  const bool was_served = subscription.get_level() != SubscriptionLevel::None;
  const bool had_tiles = subscription.is_tile_only();
  subscription.request = request;
  subscription.request_time = now;
  if (subscription.peer.role == Role::Relay) {
    send_control_message(transport_, subscription.connection,
                         CaptureClockResponse{.request_sequence_number = request.sequence_number,
                                              .request_receive_time = now,
                                              .utc_offset = listener_.find_utc_offset(now),
                                              .provable_frame_age =
                                                  listener_.get_provable_frame_age(request.stage)});
  }
  if (stage.missing_rigs.missing_rig_count > 0)
    send_control_message(transport_, subscription.connection, stage.missing_rigs);
  const bool is_admitted = admit_fallback(now, stage, subscription, was_served);
  subscription.status.is_accepted =
      request.level == SubscriptionLevel::None
          ? had_tiles || has_tile_capacity(stage, subscription)
          : is_admitted && listener_.accept_subscription(subscription.peer, request);
  update_subscription(stage, subscription);
  send_tile_encoders(stage, subscription);
  for (const auto& [tile_id, sender] : subscription.senders)
    schedule_sender(now, subscription, tile_id);
  expiry_check_time_ = std::min(expiry_check_time_, now + expiry_check_interval);
  listener_.handle_subscription_change(now, request.stage);
}

// Applies max_fallback_count_. Returns false if the subscription must be refused.
bool BackbonePublisher::admit_fallback(TimePoint now, const Stage& stage,
                                       Subscription& subscription, bool was_served) const {
  const bool has_capacity = has_fallback_capacity(stage, subscription);
  if (has_capacity || !subscription.request.is_only_source ||
      stage.source_state != SourceState::Streaming) {
    subscription.refusal_time = no_timeout;
  } else if (!was_served) {
    subscription.refusal_time = std::min(subscription.refusal_time, now);
  }
  if (has_capacity || !was_served) {
    subscription.is_base_only = now - max_refusal_duration >= subscription.refusal_time;
  }
  subscription.is_displaced = !has_capacity && (was_served || subscription.is_base_only);
  return has_capacity || subscription.is_displaced;
}

bool BackbonePublisher::has_fallback_capacity(const Stage& stage,
                                              const Subscription& subscription) const {
  const SubscribeRequest& request = subscription.request;
  const auto is_ahead = [&](const Subscription* other) {
    return other != &subscription && other->get_level() != SubscriptionLevel::None &&
           other->request.region == request.region && other->request.fallback_priority != 0 &&
           other->request.fallback_priority <= request.fallback_priority;
  };
  return std::cmp_less(std::ranges::count_if(stage.subscriptions, is_ahead), max_fallback_count_);
}

// Applies max_tile_fallback_count.
bool BackbonePublisher::has_tile_capacity(const Stage& stage, const Subscription& subscription) {
  const auto is_served_fallback = [&](const Subscription* other) {
    return other != &subscription && other->is_tile_only() && other->request.fallback_priority != 0;
  };
  return !subscription.request.is_tile_only() || subscription.request.fallback_priority == 0 ||
         std::ranges::count_if(stage.subscriptions, is_served_fallback) < max_tile_fallback_count;
}

void BackbonePublisher::update_subscriptions(const Stage& stage) {
  for (Subscription* subscription : stage.subscriptions) update_subscription(stage, *subscription);
}

// Sends the status, and configures the senders to match it.
void BackbonePublisher::update_subscription(const Stage& stage, Subscription& subscription) {
  subscription.status = {.sequence_number = subscription.status.sequence_number + 1,
                         .request_sequence_number = subscription.request.sequence_number,
                         .is_accepted = subscription.status.is_accepted,
                         .is_draining = is_draining_ || subscription.is_displaced,
                         .is_overloaded = layer_limit_ < max_layer_count,
                         .source_state = stage.source_state,
                         .stage_state = stage.state,
                         .rig_contact = stage.rig_contact,
                         .is_busy = is_busy_};
  send_control_message(transport_, subscription.connection, subscription.status);

  // A subscriber's log only grows, so a confirmation holds also once it has a later command.
  const StageStateVersion& peer_state = subscription.request.stage_state;
  subscription.has_confirmed_state |=
      peer_state.state == stage.state.state && peer_state.command_id == stage.state.command_id;
  for (TileId tile_id = 0; tile_id < max_tile_count; ++tile_id)
    update_sender(stage, subscription, tile_id);
}

// Creates the sender if the subscription needs it and the store has that tile.
void BackbonePublisher::update_sender(const Stage& stage, Subscription& subscription,
                                      TileId tile_id) {
  const FrameStore* store = tile_id == 0 ? &stage.store : stage.store.find_tile_store(tile_id);
  if (store == nullptr) return;
  BackboneSender* sender = subscription.find_sender(tile_id);
  if (tile_id == 0 ? subscription.get_level() == SubscriptionLevel::None
                   : subscription.get_offered_tile_layer_count(tile_id) == 0) {
    if (sender != nullptr) sender->set_earliest_capture_time(ClusterTime::max());
    return;
  }
  const bool is_relay = subscription.peer.role == Role::Relay;
  if (sender == nullptr) {
    subscription.senders[tile_id] = std::make_unique<BackboneSender>(
        transport_, subscription.connection, *store,
        MediaSenderOptions{.mode = SenderMode::Backbone,
                           .transport_kind = subscription.peer.kind,
                           .channel = tile_id,
                           .sends_capture_bounds = is_relay});
    sender = subscription.find_sender(tile_id);
  }
  const SubscribeRequest& request = subscription.request;
  if (tile_id == 0) {
    const bool gets_all_layers =
        stage.offers_all_layers && is_relay && request.fallback_priority == 0;
    sender->set_layer_limit(gets_all_layers
                                ? std::clamp<int>(request.layer_limit, 1, max_layer_count)
                                : subscription.get_layer_count());
    sender->set_offered_layer_count(is_relay && !subscription.is_base_only ? request.layer_limit
                                                                           : 0);
  } else {
    sender->set_layer_limit(subscription.get_tile_layer_count(tile_id));
    // An archive stores no fast form, and those of tiles would take much of the venue's uplink.
    sender->set_omits_fast_forms(!is_relay && request.is_tile_only());
    sender->set_offered_layer_count(is_relay ? subscription.get_offered_tile_layer_count(tile_id)
                                             : 0);
  }
  sender->set_earliest_capture_time(get_earliest_capture_time(stage.state, subscription.peer.role,
                                                              subscription.has_confirmed_state));
}

void BackbonePublisher::handle_feedback(TimePoint now, const Subscription& subscription,
                                        ByteSpan message) {
  const TileId tile_id = read_media_channel(message);
  BackboneSender* sender = subscription.find_sender(tile_id);
  if (sender == nullptr || !sender->handle_feedback(now, message)) return;
  send_time_ = std::min(send_time_, sender->get_next_timeout());
  if (tile_id != 0) stages_.at(subscription.request.stage).tile_feedback_time = now;
}

void BackbonePublisher::send_tile_encoders(const Stage& stage, const Subscription& subscription) {
  if (!stage.tile_encoders.encoder_ranks.empty() && !subscription.is_base_only &&
      subscription.get_level() != SubscriptionLevel::None)
    send_control_message(transport_, subscription.connection, stage.tile_encoders);
}

void BackbonePublisher::send_media(TimePoint now, const Stage& stage, TileId tile_id) {
  for (Subscription* subscription : stage.subscriptions) {
    if (!subscription->senders.contains(tile_id)) update_sender(stage, *subscription, tile_id);
    if (subscription->senders.contains(tile_id)) schedule_sender(now, *subscription, tile_id);
  }
}

// Runs the sender of the base stream at once.
void BackbonePublisher::schedule_sender(TimePoint now, Subscription& subscription, TileId tile_id) {
  if (tile_id == 0) return send_pending(now, *subscription.find_sender(0));
  if (subscription.is_tile_queued[tile_id]) return;
  subscription.is_tile_queued[tile_id] = true;
  tile_queue_.emplace_back(subscription.connection, tile_id);
  tile_send_time_ = std::min(tile_send_time_, now + 1us);
}

void BackbonePublisher::send_tile_batch(TimePoint now) {
  for (int count = 0; count < tile_senders_per_batch && !tile_queue_.empty(); ++count) {
    const auto [connection, tile_id] = tile_queue_.front();
    tile_queue_.pop_front();
    const auto match = subscriptions_.find(connection);
    if (match == subscriptions_.end()) continue;
    match->second.is_tile_queued[tile_id] = false;
    send_pending(now, *match->second.find_sender(tile_id));
  }
  tile_send_time_ = tile_queue_.empty() ? no_timeout : now + 1us;
}

void BackbonePublisher::send_pending(TimePoint now, BackboneSender& sender) {
  sender.send_pending(now);
  send_time_ = std::min(send_time_, sender.get_next_timeout());
}

void BackbonePublisher::close_expired_subscriptions(TimePoint now) {
  std::vector<ConnectionId> expired_connections;
  for (const auto& [name, stage] : stages_) {
    for (Subscription* subscription : stage.subscriptions) {
      if (now - subscription->request_time > subscription_timeout) {
        expired_connections.push_back(subscription->connection);
      }
    }
  }
  for (const ConnectionId connection : expired_connections) {
    transport_.close_connection(connection);
    handle_closed(now, connection);
  }
  expiry_check_time_ = now + expiry_check_interval;
}

}  // namespace voxcast
