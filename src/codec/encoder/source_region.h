#pragma once

#include "codec/bitstream/geometry_delta.h"
#include "codec/encoder/source_tree.h"
#include "codec/error_model.h"
#include "codec/octree/region.h"

namespace voxcast::codec {

// A region with the nodes of the source that it stands for.
class SourceRegion {
 public:
  void start_trunk(const SourceTree& source);
  void start_slice(const SourceRegion& trunk, const VoxelBox& box);

  const SourceTree& get_source() const { return *source_; }
  Region& get_region() { return region_; }
  NodeTree& get_tree() { return region_.get_tree(); }
  const NodeTree& get_tree() const { return region_.get_tree(); }

  // Copies the exact geometry down to level into the tree.
  void load_levels(int level);
  // Returns the source's colors for the nodes of a loaded level. Valid until the next call.
  ColorVector* load_colors(int level);

  // Returns the upsampler model that suits a sample of a trunk that is loaded down to its cells.
  int choose_upsampler_model();

  // Estimates them from a sample of a slice. The levels that are not loaded count as uniform.
  LumaVariances measure_luma_variances() const;

  // Appends the occupancy of level, whose children are loaded, to each payload that slice has.
  void write_level(int level, EncodedSlice& slice);
  // Adds a delta form to slice, which has only the reference's level, if that pays.
  void write_level_delta(const GeometryReference& reference, EncodedSlice& slice);

 private:
  void find_child_ranges(int level);

  const SourceTree* source_ = nullptr;
  Region region_;
  std::array<std::vector<NodeRange>, max_level + 1> ranges_;  // By level, in the source.
  AlignedBuffer<ColorVector> colors_;
  GeometryStream geometry_;
  GeometryDeltaStream geometry_delta_;
  Upsampler upsampler_;
};

// Returns the box around nodes of one level.
Bounds compute_bounds(std::span<const Position> positions, int level, const VoxelGrid& grid);

}  // namespace voxcast::codec
