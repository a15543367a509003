#pragma once

#include <algorithm>
#include <bitset>
#include <deque>
#include <map>
#include <memory>

#include "backbone/backbone_status.h"
#include "cluster/membership.h"
#include "delivery/media_sender.h"
#include "protocol/tile_messages.h"

namespace voxcast {

class BackboneSender;

// Returns how many layers must be encoded or sent for level. The base layer always is.
constexpr int get_layer_limit(SubscriptionLevel level) {
  return level == SubscriptionLevel::AllLayers ? max_layer_count : 1;
}

// Serves stages to relays and archive nodes; relays and encoder nodes each have one.
//
// A relay gets no frame that this node knows to be off air until it has confirmed that it knows the
// stage's state too. The state therefore precedes such frames down the whole tree.
//
// Each tile has its own sender on the subscription's connection, with the tile id as its channel.
// A late or lost tile therefore delays neither the base layer nor another tile. Tiles leave in
// batches from handle_timeout(), between which the driver reads the next base layer or audio
// packet.
class BackbonePublisher : public StateMachine {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Decides a request for media of a known stage, each time that it is repeated.
    virtual bool accept_subscription(const PeerInfo& peer, const SubscribeRequest& request) = 0;
    // get_demand() of the stage may have changed.
    virtual void handle_subscription_change(TimePoint now, const StageName& name) = 0;
    // Both as in CaptureClockResponse.
    virtual std::optional<OffsetRange> find_utc_offset(TimePoint) const { return std::nullopt; }
    virtual Duration get_provable_frame_age(const StageName&) const { return 0us; }
  };

  // max_fallback_count limits, for each stage and region, the subscribers with a fallback_priority.
  BackbonePublisher(Transport& transport, Listener& listener, std::size_t max_fallback_count);
  ~BackbonePublisher() override;

  // Closes the subscriptions of a stage that is gone. The other methods require a listed stage.
  void set_stages(const std::vector<StageRecord>& records);
  void set_missing_rigs(const StageName& name, const MissingRigReport& report);
  void set_rig_contact(const StageName& name, RigContact rig_contact);
  void set_source_state(const StageName& name, SourceState source_state);
  // While true, a relay of the tree that subscribes to the base layer gets all layers up to its
  // layer_limit, so that it holds whole frames when it fails over to this node.
  void set_offers_all_layers(const StageName& name, bool offers_all_layers);
  // Sets PublisherStatus::is_busy, from the next answer on.
  void set_busy(bool is_busy) { is_busy_ = is_busy; }
  // For a base encoder: tells the subscribers which encoders the plan lists.
  void set_tile_plan(TimePoint now, const TilePlan& plan);
  void publish_layer(TimePoint now, ClusterTime cluster_now, const StageName& name,
                     SharedLayer layer);
  void publish_audio(TimePoint now, ClusterTime cluster_now, const StageName& name,
                     AudioPacket packet);
  // Drops the other layers, and tells subscribers that this node lacks CPU.
  void set_layer_limit(int layer_limit);
  void start_drain();

  // These ignore every connection but an incoming one from a relay or an archive node.
  void handle_connected(ConnectionId connection, const PeerInfo& peer);
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override {
    return std::min({send_time_, tile_send_time_, expiry_check_time_});
  }

  // The highest level among the stage's accepted subscribers.
  SubscriptionLevel get_demand(const StageName& name) const;
  // The most layers that any of them takes.
  int count_requested_layers(const StageName& name) const;
  // The same for each tile.
  TileLayerLimits get_tile_demand(const StageName& name) const;
  bool has_demand() const;
  // Of the methods that describe subscribers, only has_demand() and these two count the requests
  // for tiles alone.
  bool has_tile_subscriber(const StageName& name) const;
  // Returns when a subscriber last sent feedback on a tile, or TimePoint::min().
  TimePoint get_tile_feedback_time(const StageName& name) const;
  bool has_subscriber(const StageName& name, Role role) const;
  // True if an accepted request of the stage has is_probe.
  bool has_probe(const StageName& name) const;
  // Returns null unless connection is a relay's subscription, even a refused one.
  const StageName* find_relay_stage(ConnectionId connection) const;
  const StageStateVersion& get_stage_state(const StageName& name) const;
  std::vector<DownstreamStatus> get_subscribers(const StageName& name) const;

 private:
  struct Subscription {
    ConnectionId connection = 0;
    PeerInfo peer;
    SubscribeRequest request;
    TimePoint request_time;
    PublisherStatus status;
    // Better fallback subscribers have arrived. It is served, as in a drain, until it has moved.
    bool has_confirmed_state = false;  // Since the last change of the stage's state.
    bool is_displaced = false;
    // It has no fallback slot and no other source, and is served likewise, without detail.
    bool is_base_only = false;
    TimePoint refusal_time = no_timeout;  // The first since it last had a source.
    // By tile id; 0 is the base stream. A sender lasts as long as the connection once created,
    // since the receiver's state does.
    std::map<TileId, std::unique_ptr<BackboneSender>> senders;
    std::bitset<max_tile_count> is_tile_queued;  // In tile_queue_.

    BackboneSender* find_sender(TileId tile_id) const {
      const auto match = senders.find(tile_id);
      return match == senders.end() ? nullptr : match->second.get();
    }
    SubscriptionLevel get_level() const {
      if (!status.is_accepted || request.is_probe) return SubscriptionLevel::None;
      return is_base_only ? std::min(request.level, SubscriptionLevel::Base) : request.level;
    }
    bool is_tile_only() const { return status.is_accepted && request.is_tile_only(); }
    int get_layer_count() const {
      return std::clamp<int>(request.layer_limit, 1, get_layer_limit(get_level()));
    }
    // Those that it may fetch, if they are not sent.
    int get_offered_tile_layer_count(TileId tile_id) const {
      const int layer_limit = std::min<int>(request.tile_layer_limits[tile_id], max_layer_count);
      const bool is_served = is_tile_only() || get_level() != SubscriptionLevel::None;
      return is_served && layer_limit > 1 && !is_base_only ? layer_limit : 0;
    }
    int get_tile_layer_count(TileId tile_id) const {
      return (request.sent_tiles >> tile_id & 1) != 0 ? get_offered_tile_layer_count(tile_id) : 0;
    }
  };
  struct Stage {
    FrameStore store;
    StageStateVersion state;
    SourceState source_state = SourceState::Idle;
    MissingRigReport missing_rigs;
    RigContact rig_contact = RigContact::Unneeded;
    bool offers_all_layers = false;
    TileEncoderList tile_encoders;
    TimePoint tile_feedback_time = TimePoint::min();
    std::vector<Subscription*> subscriptions;
  };

  void handle_request(TimePoint now, Subscription& subscription, const SubscribeRequest& request);
  bool admit_fallback(TimePoint now, const Stage& stage, Subscription& subscription,
                      bool was_served) const;
  bool has_fallback_capacity(const Stage& stage, const Subscription& subscription) const;
  static bool has_tile_capacity(const Stage& stage, const Subscription& subscription);
  void update_subscriptions(const Stage& stage);
  void update_subscription(const Stage& stage, Subscription& subscription);
  void update_sender(const Stage& stage, Subscription& subscription, TileId tile_id);
  void handle_feedback(TimePoint now, const Subscription& subscription, ByteSpan message);
  void send_tile_encoders(const Stage& stage, const Subscription& subscription);
  void send_media(TimePoint now, const Stage& stage, TileId tile_id);
  void schedule_sender(TimePoint now, Subscription& subscription, TileId tile_id);
  void send_tile_batch(TimePoint now);
  void send_pending(TimePoint now, BackboneSender& sender);
  void close_expired_subscriptions(TimePoint now);

  Transport& transport_;
  Listener& listener_;
  std::size_t max_fallback_count_;
  std::map<StageName, Stage> stages_;
  std::map<ConnectionId, Subscription> subscriptions_;
  bool is_draining_ = false;
  bool is_busy_ = false;
  int layer_limit_ = max_layer_count;
  TimePoint send_time_ = no_timeout;
  std::deque<std::pair<ConnectionId, TileId>> tile_queue_;  // The senders that have work.
  TimePoint tile_send_time_ = no_timeout;
  TimePoint expiry_check_time_ = no_timeout;
};

}  // namespace voxcast
