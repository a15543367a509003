#pragma once

#include <span>

#include "core/result.h"
#include "harness/scenario/quality/slice_layout.h"

namespace voxcast {

// Tiles of one kind have the same ladder and about the same density, so their rungs have about the
// same errors. An overloaded encoder's tiles are of another kind.
struct TileKind {
  int layer_count = 0, full_layer_count = 0;
  std::array<std::uint32_t, max_layer_count> roles{};  // See pack_layer_role().
  float base_voxel_size = 0;
  long density_class = 0;
  auto operator<=>(const TileKind&) const = default;
};

// Where one frame of a tile and its slices are.
struct TileLayout {
  // layers is a prefix of the tile's frame.
  static Result<TileLayout> create(std::span<const SharedLayer> layers);

  bool contains(const std::array<float, 3>& position) const {
    return position[0] >= min_m[0] && position[0] < end_m[0] && position[2] >= min_m[1] &&
           position[2] < end_m[1];
  }
  // The decoder's rule, for tiles that overlap.
  bool has_precedence_over(const TileLayout& other) const {
    return std::pair(~box.plan_number, stream_id) <
           std::pair(~other.box.plan_number, other.stream_id);
  }

  StreamId stream_id = 0;
  Tile box;
  std::array<float, 2> min_m{}, end_m{};  // Of box: x and z on the stage.
  SliceLayout slices;
  double area_m2 =
      0;  // Of its surface. Without a sliced layer, that includes the ring of cells around it.
  TileKind kind;
};

}  // namespace voxcast
