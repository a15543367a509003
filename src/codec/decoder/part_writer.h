#pragma once

#include "codec/decoder/slice_writer.h"
#include "codec/frame_parts.h"

namespace voxcast::codec {

// Writes the slices of one part, each at every level that SliceWriter could choose for it.
class PartWriter {
 public:
  // plan and output must outlive the frame.
  PartWriter(const UpsamplingPlan& plan, std::size_t point_budget, FramePart part,
             DecodedPart& output)
      : plan_(plan), point_budget_(point_budget), part_(part), output_(output) {}

  // Returns an upper bound of the points that the slice may have after upsampling.
  std::size_t get_max_point_count(int slice_index) const {
    return point_budget_ - std::min(point_budget_, plan_.count_later_points(slice_index));
  }

  void write_slice(int slice_index, const NodeTree& tree, LevelRange levels, const VoxelGrid& grid,
                   const Executor& executor);

  // Returns room for max_count isolated voxels, which follow all slices.
  std::span<Point> reserve_isolated_voxels(std::size_t max_count) {
    return reserve_points(max_count);
  }
  void add_isolated_voxels(std::size_t count) { add_run(plan_.get_slice_count(), count, 0); }

  // Fails if the part would have more than max_frame_point_count points.
  const Status& get_status() const { return status_; }

 private:
  // Returns the room after the last run; none after a failure.
  std::span<Point> reserve_points(std::size_t point_count);
  void add_run(int slice_number, std::size_t point_count, std::size_t max_end_offset);

  const UpsamplingPlan& plan_;
  std::size_t point_budget_;
  FramePart part_;
  DecodedPart& output_;
  Status status_;
};

}  // namespace voxcast::codec
