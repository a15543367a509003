#pragma once

#include <optional>
#include <span>
#include <vector>

#include "codec/encoder/block_track_encoder.h"
#include "codec/encoder/color_resampling.h"
#include "codec/encoder/ladder_plan.h"
#include "codec/encoder/motion_estimator.h"
#include "codec/encoder/slice_memo.h"
#include "codec/encoder/source_region.h"
#include "codec/encoder/track_encoder.h"

namespace voxcast::codec {

// What a slice keeps from one frame to the next.
struct RegionHistory {
  struct Unit {
    // A unit has one of these.
    TrackReference leaves;
    GeometryReference geometry;
    std::vector<EncodedBlock> blocks;  // Of leaves, if they are those of a block track.
    std::int64_t frame_index = -1;     // Of the reference.
    int failure_count = 0;             // Of the last delta forms, which saved too little.
    std::int64_t next_delta_frame_index = 0;
    MotionField motion;  // On motion_grid. Its grid is null if this frame tries no delta form.
  };

  std::array<Unit, max_layer_count> units;
  SliceMemo memo;
  MotionHistory motion;
  MotionGrid motion_grid;
  std::int64_t motion_frame_index = -1;
  std::optional<LumaVariances> luma_variances;  // A moving average.
};

// One unit to encode. Its key form, and its fast form if it gets one, start with room for a
// checksum.
struct UnitTask {
  int layer_index = 0;
  const LayerPlan* plan = nullptr;
  int parent_level = 0;  // The exact level of its parent layer.
  EncodedSlice* output = nullptr;
  bool may_have_delta = false;  // Of a track in motion.
};

// The units of one slice.
struct RegionTask {
  // Returns the runs of units that share work: a geometry unit, or tracks with the same leaves.
  std::vector<std::span<const UnitTask>> list_groups() const;
  // Call after the last group.
  void store_units() const;

  VoxelBox box;
  std::vector<UnitTask> units;  // In layer order.
  RegionHistory* history = nullptr;
  // Delta forms refer only to the frame with the preceding index.
  std::int64_t frame_index = 0;
};

// Holds the working memory of one thread.
class RegionEncoder {
 public:
  explicit RegionEncoder(const FrameEncoderOptions& options)
      : min_delta_saving_(options.min_delta_saving), track_encoder_(options.context_counts) {}

  // The following two apply to the slice that was loaded last.
  void load_slice(const SourceRegion& trunk, const RegionTask& task) {
    source_.start_slice(trunk, task.box);
  }
  // Compares the slice with its history, and sets the bounds and the trunk_point_count of summary.
  void analyze_slice(const VoxelGrid& grid, const RegionTask& task, SliceSummary& summary);
  // Requires analyze_slice. Any encoders may encode the groups of a slice at once, in any order.
  void encode_group(const RegionTask& task, std::span<const UnitTask> units);

 private:
  void encode_geometry(const RegionTask& task, const UnitTask& unit);
  void update_luma_variances(RegionHistory& history) const;
  void plan_motion(const RegionTask& task);
  // Returns false if there is no estimate.
  bool estimate_motion(const RegionTask& task);
  // Both take consecutive tracks with the same geometry.
  void encode_predicted_tracks(const RegionTask& task, std::span<const UnitTask> units);
  void encode_tracks(const RegionTask& task, std::span<const UnitTask> units, ColorVector* colors);
  void encode_block_tracks(const RegionTask& task, std::span<const UnitTask> units,
                           const ColorVector* colors);
  void encode_with_reference(const RegionTask& task, const UnitTask& unit);

  double min_delta_saving_;
  SourceRegion source_;
  TrackEncoder track_encoder_;
  BlockTrackEncoder block_encoder_;
  MotionEstimator motion_estimator_;
  // The exact geometry, while the tree holds the predicted one.
  Refinement exact_children_;
  std::array<TreeLevel, max_predicted_depth> exact_levels_;  // From the leaves up.
  ColorResampler resampler_;
};

}  // namespace voxcast::codec
