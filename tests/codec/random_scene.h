#pragma once

#include <set>

#include "codec/test_frames.h"

namespace voxcast {

// Draws consecutive frames of sheets and clusters, at any extent and density. Between frames, a
// scene stays, moves, grows, shrinks, becomes empty or is replaced.
class RandomScene {
 public:
  explicit RandomScene(Random& random) : random_(random) { replace_scene(); }

  // Returns distinct voxels.
  std::vector<Voxel> draw_frame() {
    const std::size_t change = random_.draw_index(10);
    if (change == 0) return {};
    if (change == 1) replace_scene();
    if (change == 2 || change == 3) {
      for (Voxel& voxel : voxels_) voxel.x += change;
    }
    if (change >= 7) visible_count_ = 1 + random_.draw_index(voxels_.size());
    std::set<std::array<int, 3>> positions;
    std::vector<Voxel> frame;
    for (const Voxel& voxel : std::span(voxels_).first(visible_count_)) {
      if (positions.insert({voxel.x, voxel.y, voxel.z}).second) frame.push_back(voxel);
    }
    return frame;
  }

 private:
  void replace_scene() {
    const std::size_t voxel_count =
        random_.draw_bernoulli(0.2) ? 1 << random_.draw_index(10) : 9000;
    const int extent = 16 << random_.draw_index(13);
    std::vector<Voxel> shape;
    if (random_.draw_bernoulli(0.4)) {
      shape = make_sheet(2 << random_.draw_index(6));
    } else {
      const int point_count = 1 << random_.draw_index(6);
      add_random_voxels(point_count, std::max(extent >> (2 + random_.draw_index(8)), 1), random_,
                        shape);
    }
    voxels_.clear();
    std::vector<Voxel> origins;
    add_random_voxels(1 + voxel_count / shape.size(), extent, random_, origins);
    for (const Voxel& origin : origins) {
      for (Voxel voxel : shape) {
        voxel.x += origin.x;
        voxel.y += origin.y;
        voxel.z += origin.z;
        voxel.color.green += origin.color.green;
        voxels_.push_back(voxel);
      }
    }
    visible_count_ = voxels_.size();
  }

  Random& random_;
  std::vector<Voxel> voxels_;
  std::size_t visible_count_ = 0;
};

}  // namespace voxcast
