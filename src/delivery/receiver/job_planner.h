#pragma once

#include <array>
#include <span>
#include <vector>

#include "delivery/receiver/pending_frame.h"

namespace voxcast {

// Costs are those of get_decode_cost().
struct JobLimits {
  double max_cost = 0;                // Of this frame. Units beyond it are dropped.
  double sustainable_cost = 0;        // Upsampling uses what the units leave of it.
  std::uint32_t max_point_count = 0;  // 0: no limit.
};

// Decides which of a frame's units are decoded, and how far each slice is upsampled. With a relay's
// SliceHints, the slices that matter most to the view come first in both.
class JobPlanner {
 public:
  // Fills frame with the base layer and the units that fit limits and decode after reference.
  // Returns the count of leading layers from which no unit is missing.
  int plan_job(const PendingFrame& pending, const DecodedUnits& reference, const JobLimits& limits,
               FrameUnits& frame);

  // Of the last job.
  const DecodedUnits& get_units() const { return units_; }
  double get_unit_cost() const { return unit_cost_; }  // Without upsampling, which is optional.

 private:
  // The points that some units display before upsampling.
  struct PointTally {
    double trunk_count = 0, fine_count = 0;
    // Of the trunk, for the slices without a unit: by the hints' areas, and by their number.
    double coarse_area_share = 1, coarse_slice_share = 1;

    double count_points() const;
  };
  // One more level of upsampling for one slice.
  struct Step {
    int order = 0;
    std::uint8_t slice_index = 0, depth = 0;
    bool is_held = false;  // The previous frame displayed that level.
    double added_count = 0;
  };

  int select_units(const PendingFrame& pending, const DecodedUnits& reference,
                   const JobLimits& limits, FrameUnits& frame);
  PointTally tally_unit(const FrameUnit& unit) const;
  void plan_uniform_upsampling(const JobLimits& limits, FrameUnits& frame);
  void plan_upsampling_by_rank(const JobLimits& limits, FrameUnits& frame);
  void list_steps();
  UpsamplingDepths choose_depths(double max_added_count) const;
  const FrameUnit& get_top_unit(int slice_index) const;

  // Of the current job.
  std::span<const SliceHint> hints_;
  double area_sum_ = 0;  // Of hints_.
  DecodedUnits units_;
  double unit_cost_ = 0;
  PointTally tally_;
  const FrameUnit* trunk_unit_ = nullptr;
  std::array<const FrameUnit*, max_slice_count> top_units_{};  // Null for a slice on the trunk.
  std::vector<const FrameUnit*> ordered_units_;
  std::vector<Step> steps_;

  // Of the previous job.
  double upsampling_point_budget_ = max_frame_point_count;
  std::array<std::uint8_t, max_slice_count> displayed_levels_{};
};

}  // namespace voxcast
