#include "harness/scenario/quality/tile_layout.h"

#include <algorithm>
#include <cmath>

#include "codec/frame_decoder.h"
#include "codec/ladder.h"

namespace voxcast {
namespace {

// Returns at least 1.
double count_points(const EncodedLayer& layer) {
  double count = 1;
  for (const EncodedSlice& slice : layer.slices) count += slice.point_count;
  return count;
}

// Returns the class of the top layer's points for each point of the first sliced layer.
long classify_density(std::span<const SharedLayer> layers, int first_sliced_layer) {
  constexpr double class_ratio = 1.5;
  if (first_sliced_layer >= std::ssize(layers)) return 0;
  return std::lround(
      std::log(count_points(*layers.back()) / count_points(*layers[first_sliced_layer])) /
      std::log(class_ratio));
}

}  // namespace

Result<TileLayout> TileLayout::create(std::span<const SharedLayer> layers) {
  const EncodedLayer& base = *layers.front();
  const Result<std::optional<Tile>> box = read_tile(base.slices[0].key_payload);
  VOXCAST_RETURN_IF_ERROR(box);
  const Result<VoxelGrid> grid = read_voxel_grid(base.slices[0].key_payload);
  VOXCAST_RETURN_IF_ERROR(grid);
  if (!*box)
    return make_error(ErrorCode::Corrupt,
                      "layer 0 of tile " + std::to_string(base.tile_id) + " has no box");

  TileLayout layout{
      .stream_id = base.frame_id.stream_id,
      .box = **box,
      .kind = {static_cast<int>(layers.size()), base.full_layer_count, {}, base.voxel_size}};
  for (const int axis : {0, 1}) {
    // A voxel's coordinate is that of its center.
    const auto to_meters = [&](int coordinate) {
      return static_cast<float>(grid->origin[2 * axis] + (coordinate - 0.5) * grid->voxel_size);
    };
    layout.min_m[axis] = layout.box.min[axis] == 0 ? -HUGE_VALF : to_meters(layout.box.min[axis]);
    layout.end_m[axis] =
        layout.box.end[axis] == max_grid_extent ? HUGE_VALF : to_meters(layout.box.end[axis]);
  }
  for (const SharedLayer& layer : layers) {
    layout.slices.add_layer(*layer);
    layout.kind.roles[layer->layer_index] = pack_layer_role(layer->role);
  }
  const EncodedLayer& surface =
      *layers[std::min<std::size_t>(layout.slices.first_sliced_layer, layers.size() - 1)];
  layout.area_m2 = count_points(surface) * surface.voxel_size * surface.voxel_size;
  layout.kind.density_class = classify_density(layers, layout.slices.first_sliced_layer);
  return layout;
}

}  // namespace voxcast
