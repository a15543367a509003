#pragma once

#include <deque>

#include "delivery/sample_window.h"
#include "encoder/effort_controller.h"
#include "encoder/stage_pipeline.h"
#include "protocol/tile_messages.h"
#include "rig/rig_subscriber.h"

namespace voxcast {

// Returns the area whose samples the encoder of box needs: one more cell for the codec, and a few
// more voxels for fusion.
FloorArea compute_crop_area(const StageRecord& stage, const TileBox& box);

// One encoder's part in a stage's TilePlan. It asks the rigs for the samples of its box, and feeds
// a StagePipeline. As a spare, it receives empty images, so that it can start with any frame.
class TileWorker {
 public:
  // plan lists encoder.
  TileWorker(TimePoint now, Transport& transport, const Timebase& timebase,
             const Membership& membership, const NodeName& encoder, const TilePlan& plan,
             const StagePipelineFactory& make_pipeline);

  // plan is newer than the last. If it does not list the encoder, the tile ends with its first
  // frame.
  void apply_plan(TimePoint now, const TilePlan& plan);
  // Requires that record_layer() has not had the layer yet.
  bool should_publish(const EncodedLayer& layer) const;
  // Returns true if the layer completes a frame.
  bool record_layer(TimePoint now, const EncodedLayer& layer);
  // Call this at least every 50 ms.
  void update_rigs(TimePoint now);

  const StageRecord& get_stage() const { return stage_; }
  // The first tile of a plan corrects the rigs, since the base encoders get too few samples.
  bool is_calibrating() const { return is_calibrating_; }
  TileId get_tile_id() const { return tile_id_; }
  // Returns when the current sequence of frames began, or nothing for a spare.
  std::optional<TimePoint> get_publishing_start_time(TimePoint now) const;
  // Fills the fields that describe the tile.
  void describe_tile(TimePoint now, TileReport& report) const;
  std::uint32_t get_max_sample_count() const {
    return effort_controller_.get_image_limits().max_sample_count;
  }
  RigSubscriber& get_rigs() { return rigs_; }
  const RigSubscriber& get_rigs() const { return rigs_; }

 private:
  struct PlannedTile {
    ClusterTime start_time;
    std::optional<TileBox> box;
  };
  struct StartedFrame {
    TimePoint start_time;
    int effort_level = 0;
    bool is_published = false;
    TileBox box = {};
    std::uint32_t cell_count = 0;
  };

  std::optional<Tile> find_tile(const CapturedFrame& frame) const;
  void submit_frame(TimePoint now, CapturedFrame frame);
  void restore_effort(std::uint32_t cell_count);

  const Timebase& timebase_;
  NodeName encoder_;
  StageRecord stage_;
  int cell_level_;
  TileId tile_id_;
  std::unique_ptr<StagePipeline> pipeline_;
  RigSubscriber rigs_;
  EffortController effort_controller_;
  int planned_level_ = 0;
  std::deque<PlannedTile> planned_tiles_;  // Oldest first.
  bool is_calibrating_ = false, is_on_trial_ = false;
  std::map<ClusterTime, StartedFrame> started_frames_;
  std::uint32_t image_count_ = 0;
  SampleWindow<std::uint32_t, 8> image_counts_;  // Of the last frames.
  std::uint32_t overload_cell_count_ = 0;        // The most cells since the effort was last full.
  TimePoint match_time_ = TimePoint::min(), finish_time_ = TimePoint::min();
  TimePoint fused_finish_time_ = TimePoint::min(), publishing_start_time_;
  std::optional<TileFrameReport> last_frame_;
};

}  // namespace voxcast
