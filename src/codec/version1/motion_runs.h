#pragma once

#include <span>
#include <vector>

#include "codec/version1/motion_compensation.h"

namespace voxcast::codec::version1 {

// The motion of a segment's blocks as three runs of values: the changes of the match class and of
// the vector from the previous block, and the color offsets.
class MotionRuns {
 public:
  MotionRuns(std::size_t block_count, int level, std::vector<std::int16_t>& storage) {
    storage.resize((level >= min_color_offset_level ? 7 : 4) * block_count);
    class_changes_ = std::span(storage).first(block_count);
    vector_changes_ = std::span(storage).subspan(block_count, 3 * block_count);
    color_offsets_ = std::span(storage).subspan(4 * block_count);
  }

  std::array<std::span<std::int16_t>, 3> get_runs() const {
    return {class_changes_, vector_changes_, color_offsets_};
  }

  BlockMotion get_motion(std::size_t block_index, const BlockMotion& previous) const {
    BlockMotion motion;
    motion.match_class =
        std::clamp(previous.match_class + class_changes_[block_index], 0, match_class_count - 1);
    for (int axis = 0; axis < 3; ++axis) {
      motion.vector[axis] = previous.vector[axis] + vector_changes_[3 * block_index + axis];
      if (!color_offsets_.empty())
        motion.color_offset[axis] = color_offsets_[3 * block_index + axis];
    }
    return motion;
  }

 private:
  std::span<std::int16_t> class_changes_, vector_changes_, color_offsets_;
};

}  // namespace voxcast::codec::version1
