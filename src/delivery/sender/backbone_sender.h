#pragma once

#include "delivery/sender/backbone_pacer.h"
#include "delivery/sender/backbone_rate_limit.h"
#include "delivery/sender/sender_base.h"
#include "delivery/wire/frame_messages.h"

namespace voxcast {

// Sends both forms of every slice to a relay or an archive: the base layer at once, and the layers
// that are stored within a few milliseconds as one block. While the link or the receiver falls
// behind, it omits layers from the top down.
class BackboneSender final : public SenderBase {
 public:
  BackboneSender(Transport& transport, ConnectionId connection, const FrameStore& store,
                 const MediaSenderOptions& options);

  int get_awaited_layer_count() const override { return 0; }
  // While the layer limit is lower than layer_count, sends a FrameNotice for each frame of which
  // the store has that many layers, or all. With a layer_count of 0, requests are ignored too.
  void set_offered_layer_count(int layer_count) { offered_layer_count_ = layer_count; }
  void set_omits_fast_forms(bool omits_fast_forms) { omits_fast_forms_ = omits_fast_forms; }
  // Queues the requested layers that are stored and offered. Call send_pending() afterwards.
  void handle_request(TimePoint now, const FrameRequest& request);

 private:
  void reset_frames(int resumed_layer_count) override;
  TimePoint queue_frames(TimePoint now) override;
  void apply_feedback(TimePoint now, const MediaFeedback& feedback) override;
  Pacing get_pacing() const override;
  Duration get_repair_age(bool /*is_urgent*/) const override { return max_backbone_age; }

  void announce_frame(TimePoint now, std::uint64_t frame_index);
  bool is_layer_within_backlog_limit(TimePoint now, const EncodedLayer& layer) const;
  bool admit_layer(TimePoint now, const LayerArrival& arrival, double size);
  void add_layer(TimePoint now, const LayerArrival& arrival);
  void queue_open_block(TimePoint now);

  Transport& transport_;
  ConnectionId connection_;
  int offered_layer_count_ = 0;
  bool omits_fast_forms_ = false;
  std::optional<std::uint64_t> announced_frame_index_;  // Of the last FrameNotice.
  BackbonePacer pacer_;
  BackboneRateLimit rate_limit_;
  std::optional<LayerArrival> omitted_layer_;  // The last one that exceeded rate_limit_.
  std::optional<std::uint64_t> newest_frame_index_;
  int applied_layer_limit_ = 0;
  std::optional<BlockContent> open_block_;  // Takes further layers until close_time_.
  double open_block_size_ = 0;              // In wire bytes.
  TimePoint close_time_ = TimePoint::min();
};

}  // namespace voxcast
