#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "backbone/backbone_status.h"
#include "backbone/subscriber/frame_fetcher.h"
#include "backbone/subscriber/media_merger.h"
#include "backbone/subscriber/parent_ranker.h"
#include "backbone/subscriber/path_selector.h"
#include "backbone/subscriber/tile_links.h"
#include "backbone/subscriber/tile_merger.h"
#include "cluster/timebase.h"
#include "cluster/topology.h"
#include "delivery/receiver/received_media.h"
#include "protocol/capture_clock.h"

namespace voxcast {

// Receives one stage for a relay or archive node: all layers from one upstream node, and the base
// layer and audio from a second, which also supplies the detail that is overdue from the first. It
// replaces a path when its frames stop being fresh. Tiles come like the other detail from a relay,
// but from the tile encoders if the upstream node is a base encoder.
//
// The callbacks get each layer and audio packet once, one base stream for each capture time, and
// nothing from the future. After packet loss, layers and frames may come out of order, by up to
// max_backbone_age. A callback must not call a non-const method of the subscriber.
//
// The owner forwards the transport's events; each handler returns false for a connection that is
// not the subscriber's.
class StageSubscriber : public StateMachine {
 public:
  StageSubscriber(Transport& transport, const Timebase& timebase, NodeName node_name,
                  StageName stage, MediaCallbacks callbacks);
  ~StageSubscriber() override;

  void set_membership(TimePoint now, const Membership& membership);
  // Suffices if the nodes and the names of the stages are those of the last membership.
  void set_stage_record(TimePoint now, const StageRecord& stage);
  // The initial level is AllLayers.
  void set_level(TimePoint now, SubscriptionLevel level);
  void set_layer_limit(TimePoint now, int layer_limit);
  // These apply at every level but None. Initially there are no limits.
  void set_tile_layer_limits(TimePoint now, const TileLayerLimits& limits);
  // A node with CPU for no more than the base layer drops its second path, and waits longer.
  void set_cpu_starved(TimePoint now, bool is_cpu_starved);

  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

  // The latest state known from the membership or from another node. It is updated before any
  // frame that its publisher knew to be off air reaches a callback.
  const StageStateVersion& get_stage_state() const { return request_.stage_state; }
  SourceState get_source_state() const { return status_.source_state; }
  // Unlike get_source_state(), this also tells of a fault at SubscriptionLevel::None.
  bool has_encoder_path() const;
  bool is_relay_link(ConnectionId connection) const;
  // As in CaptureClockResponse, by the active path, or by the one that would replace it.
  Duration get_provable_frame_age() const;
  SubscriberStatus get_status() const;

 private:
  TimePoint get_update_time() const;
  SubscriptionLevel get_usable_level() const;
  UpstreamLink* find_link(ConnectionId connection) const;
  void handle_tile_media(TimePoint now, const ReceivedMedia& media);
  std::optional<int> count_prefix_layers(const FrameNotice& notice) const;
  void handle_layer(TimePoint now, UpstreamLink& link, const SharedLayer& layer);
  SharedLayer import_layer(TimePoint now, UpstreamLink& link, const ReceivedLayer& layer);
  bool has_uncertain_clock(TimePoint now, UpstreamLink& link) const;
  bool accept_capture_time(TimePoint now, ClusterTime capture_time);
  void fail_over(TimePoint now);
  void update_links(TimePoint now);
  std::vector<UpstreamLink*> search_links(TimePoint now);
  UpstreamLink& find_or_add_link(TimePoint now, const UpstreamCandidate& candidate);
  void send_requests(TimePoint now, std::size_t needed_link_count);
  const UpstreamLink* choose_tile_partner(TimePoint now);
  bool has_delivering_link(TimePoint now) const;
  SourceState compute_source_state(TimePoint now) const;

  Transport& transport_;
  const Timebase& timebase_;
  NodeName node_name_;
  SubscribeRequest request_;  // The fields that all links share.
  bool is_cpu_starved_ = false;
  Duration frame_interval_{};
  std::optional<TimePoint> frame_time_;  // When the newest frame arrived.
  EncoderOffsetTable encoder_offsets_;
  std::vector<UpstreamCandidate> candidates_;
  std::vector<std::unique_ptr<UpstreamLink>> links_;
  TileLinks tile_links_{transport_};
  MediaCallbacks callbacks_;
  MediaMerger merger_{callbacks_};
  TileMerger tile_merger_;
  TimePoint tile_time_ = TimePoint::min();  // When the last tile arrived.
  bool shares_tiles_ = false;               // Between two parents.
  TimePoint sharing_start_time_ = TimePoint::min();
  FrameFetcher fetcher_{transport_, std::bind_front(&StageSubscriber::count_prefix_layers, this)};
  ParentRanker ranker_;
  PathSelector selector_;
  SubscriberStatus status_;  // Without its links.
  TimePoint next_update_time_ = no_timeout;
  std::optional<TimePoint> deferred_timeout_;
};

}  // namespace voxcast
