#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/octree/voxel_box.h"

namespace voxcast::codec {

// Finds heads in the geometry of consecutive frames: lumps of a head's width with nothing above
// them or beside them, on a neck and wider shoulders. The y axis points up. The criteria are ratios
// and widths, so one camera's half of a head meets them too; journal/slice-design.md has the data.
class HeadFinder {
 public:
  // The edge of the nodes that it works on. Only the lowest 128 of them, or 4 m, are searched.
  static constexpr double node_size_m = 0.032;

  // nodes are those of level, whose edge is at most node_size_m. Returns the centers of the heads
  // in voxels, the most isolated first.
  const std::vector<VoxelCoordinates>& find_heads(std::span<const Position> nodes, int level,
                                                  double voxel_size_m);

 private:
  // The occupied heights above one (x, z), as bits.
  using Column = unsigned __int128;
  struct Candidate {
    float clutter = 0;        // The nodes beside and above it, for each of its own.
    bool is_certain = false;  // Otherwise it can only continue a head of the previous frame.
    VoxelCoordinates center{};
  };

  // Returns false if the nodes are too far apart.
  bool fill_columns(std::span<const Position> nodes, double scale);
  void add_candidate(int column_index, int top);

  VoxelCoordinates origin_{};  // Of the columns, in their nodes.
  int stride_ = 0;
  std::vector<Column> columns_;  // All 0 between calls.
  std::vector<int> occupied_indices_;
  std::vector<Candidate> candidates_;
  std::vector<VoxelCoordinates> heads_;
};

}  // namespace voxcast::codec
