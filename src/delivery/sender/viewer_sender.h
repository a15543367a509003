#pragma once

#include <memory>

#include "core/prefetch.h"
#include "delivery/sender/block_merge_policy.h"
#include "delivery/sender/byte_budget.h"
#include "delivery/sender/level_selector.h"
#include "delivery/sender/sender_base.h"
#include "delivery/sender/tile_scheduler.h"

namespace voxcast {

// Sends each frame to a viewer as two blocks: the base layer as soon as it is stored, and the
// detail once the layers of the viewer's level are. A small frame is one block, and tiles follow
// their base layer as they arrive. This class schedules the blocks; its members decide what they
// hold. The level follows the link and the decoder slowly, and the limit on bytes in flight cuts
// single frames at once.
class ViewerSender final : public SenderBase {
 public:
  ViewerSender(Transport& transport, ConnectionId connection, const FrameStore& store,
               const MediaSenderOptions& options);

  void set_rate_limit(double rate_limit_mbps) override;
  void set_rate_cap(double rate_cap_mbps) override;
  void set_frame_batching(bool is_enabled) override {
    merge_policy_.merges_large_frames = is_enabled;
  }
  void set_cpu_bound(bool is_cpu_bound) override { merge_policy_.is_cpu_bound = is_cpu_bound; }
  int get_awaited_layer_count() const override;
  Duration get_base_layer_wait() const override;
  void prefetch_state() const override { prefetch_object(*this); }
  void prefetch_queues() const override { transmitter_.prefetch_queues(); }
  MediaSenderStatus get_status() const override;

 private:
  struct WaitingFrame {
    std::uint64_t index = 0;
    bool is_base_layer_queued = false;
    bool has_slice_choice = false;
  };

  void reset_frames(int resumed_layer_count) override;
  TimePoint queue_frames(TimePoint now) override;
  void queue_base_layers(TimePoint now) override;
  void apply_feedback(TimePoint now, const MediaFeedback& feedback) override;
  void handle_abandoned_layer(const AbandonedLayer& layer) override;
  Duration get_max_audio_wait() const override;
  Pacing get_pacing() const override;
  Duration get_repair_age(bool is_urgent) const override;

  FrameCost make_frame_cost(double size) const;
  double compute_demand(double rate) const;
  Backlog get_backlog(TimePoint now, const StoredFrame& frame) const;
  int get_target_layer_count(const StoredFrame& frame) const;
  void update_level(std::uint64_t frame_index);
  void divide_budget();
  void update_detail_limit();
  void update_slice_limits(bool prefers_key_forms);
  void choose_slices(WaitingFrame& waiting);
  double get_selected_size() const;
  void resume_level(int layer_count);
  double compute_wire_rate(double level) const;

  void start_frame(TimePoint now, std::uint64_t frame_index);
  void queue_base_layer(std::uint64_t frame_index, bool is_last);
  TimePoint queue_waiting_frame(TimePoint now);
  TimePoint get_detail_deadline(TimePoint now, std::uint64_t frame_index) const;
  void queue_remaining_layers(TimePoint now, const WaitingFrame& waiting);
  bool should_merge_blocks(TimePoint now, const Backlog& backlog);
  bool open_tiled_frame(std::uint64_t frame_index, const Backlog& backlog);
  void release_base_layer(TimePoint now);
  TimePoint queue_tiles(TimePoint now);
  bool queue_tile_block(TimePoint now, std::size_t position);
  TimePoint get_first_poll_time(const StoredFrame& frame) const;
  TimePoint get_tile_deadline(const StoredFrame& frame) const;
  TileLimits get_tile_limits(TimePoint now, const StoredFrame& frame) const;
  void limit_parity(double max_packet_count);

  ByteBudget budget_;
  RateLimits limits_;
  double rate_cap_ = unlimited_rate;
  double max_content_rate_ = 0;  // That the viewer can decode, in wire bytes per second.
  double next_layer_rate_ = 0;   // See Demand.
  LevelSelector level_selector_;
  BlockMergePolicy merge_policy_;
  UnitSelector unit_selector_;
  std::unique_ptr<SliceSelector>
      slice_selector_;  // Null until the viewer sends a head pose, or gets tiles.
  std::unique_ptr<TileScheduler> tile_scheduler_;  // Null until a frame has tiles.
  TimePoint tile_poll_time_ = no_timeout;
  std::uint64_t tile_completion_count_ = 0;        // That of the store, at the last poll.
  std::optional<std::uint64_t> held_frame_index_;  // Its base layer waits for its tiles.
  bool is_tiled_ = false;                          // The newest frame is.
  // The newest frame follows one with tiles, so the level waits for the costs of its layers.
  bool is_level_unknown_ = false;
  double max_parity_count_ = 0;  // For all blocks of a frame.
  SliceLimits slice_limits_;
  // The layers that the slices' rungs need. 0 while level_selector_'s level applies to all slices.
  int slice_layer_count_ = 0;
  ViewerReport report_ = {.deadline_age = max_frame_age};
  ClusterTime newest_capture_time_ = ClusterTime::min();
  int resumed_layer_count_ = 0;           // Until the first frame.
  std::uint32_t resumed_frame_size_ = 0;  // See ResumePoint.
  std::uint64_t first_detail_index_ = 0;  // Earlier frames only fill the gap of a failover.
  int batched_layer_count_ =
      0;  // Of the last frame, if its base layer waited under frame batching.
  bool is_detail_arriving_ = true;  // From upstream, in the last few frames.
  std::uint64_t skipped_frame_count_ = 0;
  std::uint64_t cut_frame_count_ = 0;
  RingBuffer<WaitingFrame> frames_awaiting_detail_;
};

}  // namespace voxcast
