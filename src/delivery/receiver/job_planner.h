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
// SliceHints, the slices that matter most to the view come first in both, whatever their tile.
class JobPlanner {
 public:
  // Fills frame with the base layer and the units that fit limits and decode after reference and
  // tile_references. Returns the count of leading layers from which no unit is missing, without the
  // tiles.
  int plan_job(const PendingFrame& pending, const DecodedUnits& reference, const JobLimits& limits,
               FrameUnits& frame, std::span<const DecodedUnits> tile_references = {});

  // Of the last job.
  const DecodedUnits& get_units() const { return streams_.front().units; }
  const std::vector<DecodedUnits>& get_tile_units() const { return tile_units_; }
  TileMask get_intact_tiles() const { return intact_tiles_; }  // Those with all that was sent.
  double get_unit_cost() const { return unit_cost_; }  // Without upsampling, which is optional.

 private:
  // The points that some units of one stream display before upsampling.
  struct PointTally {
    double trunk_count = 0, fine_count = 0;
    // Of the trunk, for the slices without a unit: by the hints' areas, and by their number.
    double coarse_area_share = 1, coarse_slice_share = 1;

    double count_points() const;
  };
  // The plan for the stage's own stream, or for one tile.
  struct Stream {
    const FrameUnits* input = nullptr;
    FrameUnits* output = nullptr;
    const DecodedUnits* reference = nullptr;
    std::span<const SliceHint> hints;
    double area_sum = 1e-9;  // Of hints.
    DecodedUnits units;
    int intact_layer_count = 0;
    PointTally tally;
    const FrameUnit* trunk_unit = nullptr;
    std::array<const FrameUnit*, max_slice_count> top_units{};  // Null for a slice on the trunk.

    PointTally tally_unit(const FrameUnit& unit) const;
    const FrameUnit& get_top_unit(int slice_index) const {
      return top_units[slice_index] ? *top_units[slice_index] : *trunk_unit;
    }
    bool has_sliced_units() const { return output->units.back().slice_count > 1; }
  };
  struct RankedUnit {
    int rank = 0;
    std::uint8_t stream_index = 0, slice_index = 0;
    const FrameUnit* unit = nullptr;
    auto operator<=>(const RankedUnit&) const = default;
  };
  // One more level of upsampling for one slice.
  struct Step {
    int order = 0;
    std::uint8_t stream_index = 0, slice_index = 0, depth = 0;
    bool is_held = false;  // The previous frame displayed that level.
    double added_count = 0;
    double hidden_count = 0;  // Further points that cost decode time, but lie behind tiles.
  };

  void start_streams(const PendingFrame& pending, const DecodedUnits& reference,
                     std::span<const DecodedUnits> tile_references, FrameUnits& frame);
  void select_units(const JobLimits& limits);
  void finish_tiles(const PendingFrame& pending, FrameUnits& frame);
  void plan_uniform_upsampling(const JobLimits& limits, FrameUnits& frame);
  void plan_upsampling_by_rank(const JobLimits& limits, FrameUnits& frame);
  void list_steps();
  void add_steps(std::uint8_t stream_index, std::uint8_t slice_index, SliceHint hint,
                 double point_count);
  void add_base_layer_steps();
  // Sets the depths of each stream's output, and returns the points that they add.
  double choose_depths(double max_point_count, double max_cost);

  // Of the current job.
  std::vector<Stream> streams_{1};  // The stage's own is first.
  double unit_cost_ = 0;
  double point_count_ = 0;       // The sum of the tallies.
  double base_layer_share_ = 1;  // Of the stage's area: what no tile covers.
  int required_base_depth_ = 0;  // The upsampling that precedes every unit of a tile.
  std::vector<DecodedUnits> tile_units_;
  TileMask intact_tiles_ = 0;
  std::vector<RankedUnit> ranked_units_;
  std::vector<Step> steps_;

  // Of the previous job.
  double upsampling_point_budget_ = max_frame_point_count;
  std::vector<std::array<std::uint8_t, max_slice_count>> displayed_levels_{1};  // By tile id.
};

}  // namespace voxcast
