#pragma once

#include "delivery/sender/backbone_rate_limit.h"
#include "delivery/sender/sender_base.h"

namespace voxcast {

// Sends both forms of every slice to a relay or an archive: the base layer at once, and the layers
// that are stored within a few milliseconds as one block. While the link or the receiver falls
// behind, it omits layers from the top down.
class BackboneSender final : public SenderBase {
 public:
  BackboneSender(Transport& transport, ConnectionId connection, const FrameStore& store,
                 const MediaSenderOptions& options);

  int get_awaited_layer_count() const override { return 0; }

 private:
  void reset_frames(int resumed_layer_count) override;
  TimePoint queue_frames(TimePoint now) override;
  void apply_feedback(TimePoint now, const MediaFeedback& feedback) override;
  Pacing get_pacing() const override;
  Duration get_repair_age(bool /*is_urgent*/) const override { return max_backbone_age; }

  bool is_layer_within_backlog_limit(TimePoint now, const EncodedLayer& layer) const;
  bool admit_layer(TimePoint now, const LayerArrival& arrival, double size);
  void add_layer(TimePoint now, const LayerArrival& arrival);
  void queue_open_block(TimePoint now);

  BackboneRateLimit rate_limit_;
  std::optional<LayerArrival> omitted_layer_;  // The last one that exceeded rate_limit_.
  std::optional<std::uint64_t> newest_frame_index_;
  int applied_layer_limit_ = 0;
  std::optional<BlockContent> open_block_;  // Takes further layers until close_time_.
  double open_block_size_ = 0;              // In wire bytes.
  TimePoint close_time_ = TimePoint::min();
};

}  // namespace voxcast
