#pragma once

#include <array>
#include <vector>

#include "codec/encoder/cut_planner.h"
#include "codec/encoder/frame_state.h"
#include "codec/encoder/head_finder.h"

namespace voxcast::codec {

struct SlicePlan {
  struct Slice {
    std::uint32_t cell_count = 0;  // In the frame that uses the plan.
    bool is_head = false;
    bool is_new = false;  // Its history belongs to another surface.
  };

  std::vector<SliceTreeNode> tree;
  SliceBoxes boxes;
  std::array<Slice, max_box_count> slices;
};

// Chooses the slices of consecutive frames. Planning takes milliseconds, so a frame normally uses
// the plan that was made from its predecessor, while that was being encoded.
class SlicePlanner {
 public:
  // options must outlive the planner.
  explicit SlicePlanner(const FrameEncoderOptions& options) : options_(options) {}

  // The result is valid until the next call.
  const SlicePlan& start_frame(const FrameState& frame);
  // Call once after start_frame. It only reads frame, so the slices may be encoded meanwhile.
  void plan_next_frame(const FrameState& frame);

 private:
  // Copies cuts_ to plan_, and returns whether they suit the cells of frame.
  bool adopt_cuts(const FrameState& frame);
  void plan_cuts(const FrameState& frame);
  std::span<const VoxelCoordinates> find_heads(const FrameState& frame);

  const FrameEncoderOptions& options_;
  VoxelGrid grid_;  // This and the next two are those of cuts_.
  int cell_level_ = 0;
  VoxelBox outer_box_;
  CutPlan cuts_;
  bool are_cuts_current_ = false;  // They were planned from the frame started last.
  SlicePlan plan_;

  CutPlanner cut_planner_;
  HeadFinder head_finder_;
  std::vector<Position> nodes_;
};

}  // namespace voxcast::codec
