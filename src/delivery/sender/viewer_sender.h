#pragma once

#include <limits>
#include <set>

#include "delivery/sender/block_merge_policy.h"
#include "delivery/sender/level_selector.h"
#include "delivery/sender/rate_controller.h"
#include "delivery/sender/sender_base.h"
#include "delivery/sender/unit_selector.h"

namespace voxcast {

// Sends each frame to a viewer as two blocks: the base layer as soon as it is stored, and the
// detail once the layers of the viewer's level are. A small frame is one block. This class
// schedules the blocks; its members decide what they hold. The level follows the link and the
// decoder slowly, and the limit on bytes in flight cuts single frames at once.
class ViewerSender final : public SenderBase {
 public:
  ViewerSender(Transport& transport, ConnectionId connection, const FrameStore& store,
               const MediaSenderOptions& options);

  void set_rate_limit(double rate_limit_mbps) override;
  void skip_frame(std::uint64_t frame_index) override;
  void set_egress_congested(bool is_congested) override;
  int get_awaited_layer_count() const override;
  MediaSenderStatus get_status() const override;

 private:
  struct WaitingFrame {
    std::uint64_t index = 0;
    bool is_base_layer_queued = false;
  };

  void reset_frames(int resumed_layer_count) override;
  TimePoint queue_frames(TimePoint now) override;
  void queue_base_layers(TimePoint now) override;
  void apply_feedback(TimePoint now, const MediaFeedback& feedback) override;
  void handle_abandoned_layer(const AbandonedLayer& layer) override;
  bool can_arrive_in_time(TimePoint now, TimePoint local_capture_time, double size) const override;
  Duration get_max_audio_wait() const override;
  Pacing get_pacing() const override;
  Duration get_repair_age(bool is_urgent) const override;

  double round_rate_limit() const;
  FrameCost compute_budget(double rate_limit) const;
  double compute_frame_size_limit(TimePoint now, const StoredFrame& frame) const;
  bool admit_frame(std::uint64_t frame_index);
  int get_target_layer_count(const StoredFrame& frame) const;
  void update_level(TimePoint now, std::uint64_t frame_index);
  void resume_level(int layer_count);
  double compute_wire_rate(double level) const;

  bool should_send_base_layer(TimePoint now, const StoredFrame& frame) const;
  void start_frame(TimePoint now, std::uint64_t frame_index);
  bool is_path_congested(TimePoint now) const;
  void queue_base_layer(std::uint64_t frame_index, bool is_last);
  TimePoint queue_waiting_frame(TimePoint now);
  void queue_remaining_layers(TimePoint now, const WaitingFrame& waiting);

  RateController rate_controller_;
  LevelSelector level_selector_;
  double detail_threshold_level_;  // The rate limit is rounded up to level 2 above this level.
  std::set<std::uint64_t> skipped_frame_indexes_;
  std::uint64_t consecutive_frame_count_ = 0;  // Since the last skipped frame.
  BlockMergePolicy merge_policy_;
  UnitSelector unit_selector_;
  ViewFilter view_filter_;
  ViewerReport report_ = {.deadline_age = max_frame_age};
  double rate_limit_ = std::numeric_limits<double>::infinity();  // Wire bytes per second.
  ClusterTime newest_capture_time_ = ClusterTime::min();
  Duration base_layer_age_{};  // Of the newest frame, when it was stored.
  TimePoint base_layer_send_time_ = TimePoint::min();
  int resumed_layer_count_ = 0;           // Until the first frame.
  std::uint64_t first_detail_index_ = 0;  // Earlier frames only fill the gap of a failover.
  bool is_egress_congested_ = false;
  RingBuffer<WaitingFrame> frames_awaiting_detail_;
};

}  // namespace voxcast
