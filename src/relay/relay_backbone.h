#pragma once

#include <functional>
#include <map>

#include "backbone/backbone_publisher.h"
#include "backbone/stage_subscriber.h"
#include "control/log/log_replica.h"
#include "relay/relay_options.h"
#include "relay/seats/seat_exchange.h"
#include "relay/shard_messages.h"
#include "relay/source_census.h"
#include "relay/viewers/admission_budget.h"
#include "timing/frame_timing_log.h"

namespace voxcast {

// The part of a relay that talks to other nodes: it handles every connection whose peer is not a
// viewer. It subscribes to each stage at the level that its children and shards need.
class RelayBackbone : public ConnectionHandler, private BackbonePublisher::Listener {
 public:
  using UpdateCallback = std::function<void(TimePoint now, const ShardUpdate& update)>;

  // broadcast_update must pass each update to every shard's handle_update().
  RelayBackbone(Transport& transport, AdmissionBudget& budget, const RelayOptions& options,
                UpdateCallback broadcast_update);

  void set_membership(TimePoint now, const Membership& membership);
  void handle_report(TimePoint now, const ShardReport& report);
  // Asks viewers and children to move, refuses new ones, and keeps serving until they have gone.
  void start_drain(TimePoint now);
  bool is_drained() const;
  RelayStatus get_status() const;
  const Timebase& get_timebase() const { return timebase_; }
  const FrameTimingLog& get_timing_log() const { return timing_log_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Stage {
    StageId id = 0;
    double base_layer_cap_mbps = 0;
    std::unique_ptr<StageSubscriber> subscriber;
    std::unique_ptr<SourceCensus> census;
    SubscriptionLevel level = SubscriptionLevel::None;
    TimePoint downgrade_time = no_timeout;
    int needed_layer_count = max_layer_count;
    TimePoint layer_decrease_time;
  };

  bool accept_subscription(const PeerInfo& peer, const SubscribeRequest& request) override;
  void handle_subscription_change(TimePoint now, const StageName& name) override;
  std::optional<OffsetRange> find_utc_offset(TimePoint now) const override {
    return timebase_.get_time_service().find_utc_offset(now);
  }
  Duration get_provable_frame_age(const StageName& name) const override {
    return stages_.at(name).subscriber->get_provable_frame_age();
  }
  bool may_forward_media() const { return log_ == nullptr || log_->is_current(); }
  const RevocationSet* find_revocations() const {
    return log_ != nullptr ? &log_->get_log().get_revocations() : nullptr;
  }
  void check_revocations(TimePoint now);
  Stage make_stage(TimePoint now, const StageName& name);
  void record_layer_timing(TimePoint now, const StageName& name, const EncodedLayer& layer);
  void update_level(TimePoint now, const StageName& name, Stage& stage);
  void update_layer_limit(TimePoint now, Stage& stage, int usable_layer_count,
                          int cpu_layer_limit) const;
  void propagate_state(TimePoint now);
  void update_admission(TimePoint now);
  void update_censuses(TimePoint now);
  AudienceStatus sum_audience(StageId stage_id) const;

  Transport& transport_;
  AdmissionBudget& budget_;
  NodeName name_;
  UpdateCallback broadcast_update_;
  Timebase timebase_;
  BackbonePublisher publisher_;
  FrameTimingLog timing_log_;
  SeatExchange seats_;
  LogReplica* log_;
  std::uint64_t revocation_version_ = 0;  // When the shards last checked their sessions.
  std::map<StageName, Stage> stages_;
  StageId next_stage_id_ = 1;
  std::shared_ptr<const Membership> membership_;
  int cpu_layer_limit_ = max_layer_count;
  int forwarded_layer_limit_ = max_layer_count;
  bool is_draining_ = false;
  ShardConfiguration sent_configuration_;
  std::map<std::size_t, ShardReport> reports_;
  TimePoint level_update_time_ = no_timeout;
  bool has_started_ = false;
  TimePoint load_update_time_ = no_timeout;
};

}  // namespace voxcast
