#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "codec/decoder/upsampling_plan.h"
#include "codec/octree/node_tree.h"
#include "codec/octree/point_output.h"
#include "core/result.h"

namespace voxcast::codec {

// The levels of a region that have colors: from its coded level down to the lowest upsampled one.
struct LevelRange {
  int top = 0, bottom = 0;
};

// Writes the slices of a frame to the output in the order of their indices, while threads finish
// them in any order.
//
// A slice's offset and its share of the point budget depend on the point counts of the slices
// before it. A slice that finishes before those are known is upsampled as if they had no points,
// and leaves its levels here. The thread that completes its predecessors chooses the level and
// writes it. No thread waits for another, and the output is that of one thread.
class SliceWriter {
 public:
  // plan must outlive the frame. The upsampled points stay within point_budget.
  void start_frame(const UpsamplingPlan& plan, std::size_t point_budget, std::span<Point> output);

  // Call before the first slice is written. The slices below the result have known offsets, so
  // their order costs nothing.
  int count_allocated_slices() const { return allocated_slice_count_; }

  // Returns an upper bound of the points that the slice may have after upsampling. Thread-safe.
  std::size_t get_max_point_count(int slice_index);

  // Call once for each slice, from any thread. May take the positions and colors of levels from
  // tree. grid must outlive the frame.
  void write_slice(int slice_index, NodeTree& tree, LevelRange levels, const VoxelGrid& grid,
                   const Executor& executor);

  // Returns the number of points written, or the error of the first slice that did not fit.
  // Requires that every slice was passed to write_slice.
  Result<std::size_t> finish_frame() const;

 private:
  struct Slice {
    LevelRange levels;
    const VoxelGrid* grid = nullptr;
    NodeTree* stored_tree = nullptr;  // Has only the positions and colors of levels.
    std::size_t output_offset = 0;
  };

  std::size_t compute_max_point_count(int slice_index) const;
  // Chooses the level of the next slice, and returns whether the output has room for it.
  bool allocate_slice(const NodeTree& tree);
  bool allocate_points(std::size_t point_count);
  // Allocates the following slices as far as their point counts are known.
  void allocate_known_slices();

  const UpsamplingPlan* plan_ = nullptr;
  std::size_t point_budget_ = 0;
  std::span<Point> output_;

  // A spin lock, since WASI has no std::mutex. It is held for under a microsecond.
  std::atomic_flag is_locked_;  // Guards the following, and the slices that are not allocated yet.
  int allocated_slice_count_ = 0;
  std::size_t allocated_point_count_ = 0;
  Status status_;
  std::vector<Slice> slices_;
  // Few slices are stored at once, so they share their buffers.
  std::deque<NodeTree> trees_;
  std::vector<NodeTree*> free_trees_;
};

}  // namespace voxcast::codec
