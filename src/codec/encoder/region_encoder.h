#pragma once

#include <optional>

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
    std::int64_t frame_index = -1;  // Of the reference.
    int failure_count = 0;          // Of the last delta forms, which saved too little.
    std::int64_t next_delta_frame_index = 0;
  };

  std::array<Unit, max_layer_count> units;
  SliceMemo memo;
  MotionHistory motion;
  std::int64_t motion_frame_index = -1;
  std::optional<LumaVariances> luma_variances;  // A moving average.
};

// One unit to encode. Its key form, and its fast form if it gets one, start with room for a
// checksum.
struct UnitTask {
  int layer_index = 0;
  const LayerPlan* plan = nullptr;
  EncodedSlice* output = nullptr;
  bool may_have_delta = false;  // Of a track in motion.
};

// The units of one slice.
struct RegionTask {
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

  // Also sets the bounds and the trunk_point_count of summary.
  void encode_region(const SourceRegion& trunk, const VoxelGrid& grid, const RegionTask& task,
                     SliceSummary& summary);

 private:
  void encode_units(const RegionTask& task);
  void encode_geometry(const RegionTask& task, const UnitTask& unit, int parent_level);
  void update_luma_variances(RegionHistory& history) const;
  void estimate_motion(const RegionTask& task);
  // Both take consecutive tracks with the same geometry.
  void encode_predicted_tracks(const RegionTask& task, std::span<const UnitTask> units);
  void encode_tracks(const RegionTask& task, std::span<const UnitTask> units, ColorVector* colors);
  void encode_with_reference(const RegionTask& task, const UnitTask& unit);

  double min_delta_saving_;
  SourceRegion source_;
  TrackEncoder track_encoder_;
  MotionEstimator motion_estimator_;
  int block_level_ = 0;  // Of the motion field.
  bool has_motion_ = false;
  // For a slice at rest.
  MotionGrid rest_grid_;
  MotionField rest_motion_;
  // The exact geometry, while the tree holds the predicted one.
  Refinement exact_children_;
  std::array<TreeLevel, max_predicted_depth> exact_levels_;  // From the leaves up.
  ColorResampler resampler_;
};

}  // namespace voxcast::codec
