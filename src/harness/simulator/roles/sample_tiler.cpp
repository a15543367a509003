#include "harness/simulator/roles/sample_tiler.h"

#include <cmath>

#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/unit_checksum.h"
#include "codec/frame_decoder.h"
#include "codec/frame_units.h"
#include "codec/slice_summary.h"
#include "encoder/tiles/tile_layout.h"

namespace voxcast::simulation {
namespace {

constexpr std::size_t checksum_size = sizeof(codec::Checksum);

VoxelGrid read_grid(const ContentSample& sample) {
  return *read_voxel_grid(sample.layers[0]->slices[0].key_payload);
}

bool holds_center(const Tile& tile, const Bounds& bounds, const VoxelGrid& grid) {
  for (std::size_t axis = 0; axis < 2; ++axis) {
    const double center_m = (bounds.min[2 * axis] + bounds.max[2 * axis]) / 2;
    const double center = std::max((center_m - grid.origin[2 * axis]) / grid.voxel_size, 0.0);
    if (center < tile.min[axis] || center >= tile.end[axis]) return false;
  }
  return true;
}

void scale_slice(double fraction, EncodedSlice& slice) {
  slice.point_count = std::lround(fraction * slice.point_count);
  for (const Form form : all_forms) {
    Bytes& payload = slice.get_payload(form);
    if (!payload.empty()) payload = Bytes(checksum_size + std::lround(fraction * payload.size()));
  }
}

}  // namespace

const std::vector<FloorCell>& SampleTiler::list_cells(const ContentSample& sample) {
  const auto [entry, is_new] = cells_.try_emplace(&sample);
  if (!is_new) return entry->second;
  FrameUnits trunk = make_frame_units(sample.layers, Form::Key, 2);
  trunk.upsampling_depths.emplace();
  PointCloud points;
  if (!FrameDecoder().decode(trunk, points)) return entry->second;
  const VoxelGrid grid = read_grid(sample);
  const auto to_voxel = [&](float value, int axis) {
    return static_cast<std::uint16_t>((value - grid.origin[axis]) / grid.voxel_size);
  };
  std::vector<Voxel> voxels;
  for (const Point& point : points)
    voxels.push_back({to_voxel(point.x, 0), to_voxel(point.y, 1), to_voxel(point.z, 2), {}});
  return entry->second = list_floor_cells(voxels, cell_level_);
}

std::shared_ptr<const SampleTile> SampleTiler::cut_tile(const ContentSample& sample,
                                                        const Tile& tile) {
  if (&sample == last_sample_ && tile == last_tile_) return last_result_;
  const std::vector<FloorCell>& cells = list_cells(sample);
  TileBox box;
  std::ranges::copy(tile.min, box.min.begin());
  std::ranges::copy(tile.end, box.end.begin());
  const std::size_t cell_count = count_tile_cells(cells, cell_level_, box);
  SampleTile result{.load_fraction = cell_count / std::max<double>(cells.size(), 1)};

  const VoxelGrid grid = read_grid(sample);
  std::vector<SliceSummary> summaries = summarize_slices(sample.layers);
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    if (holds_center(tile, summaries[index].bounds, grid)) result.slices |= get_slice_bit(index);
    if ((result.slices & get_slice_bit(index)) == 0) summaries[index].trunk_point_count = 0;
  }
  for (const SharedLayer& source : sample.layers) {
    EncodedLayer layer = *source;
    layer.tile_id = tile.id;
    if (layer.slices.size() == 1) scale_slice(result.load_fraction, layer.slices[0]);
    for (std::size_t index = 0; layer.slices.size() > 1 && index < layer.slices.size(); ++index) {
      if ((result.slices & get_slice_bit(index)) == 0)
        layer.slices[index] = {.key_payload = Bytes(checksum_size)};
    }
    if (!layer.slice_table.empty())
      layer.slice_table = serialize_slice_table(summaries, source->layer_count, grid.voxel_size);
    if (layer.layer_index == 0) {
      // A tile's layer 0 always ends at cell_level_, whereas a large sample's may end at a coarser
      // level.
      layer.role.node_level = cell_level_;
      layer.voxel_size = std::ldexp(grid.voxel_size, cell_level_);
      layer.slices[0].point_count = cell_count;
      Bytes payload(checksum_size);
      codec::write_frame_header(
          {.grid = grid, .root_level = cell_level_ + 1, .cell_level = cell_level_, .tile = tile},
          ByteWriter(payload));
      payload.resize(payload.size() + layer.slices[0].key_payload.size());
      layer.slices[0].key_payload = std::move(payload);
    }
    result.layers.push_back(std::make_shared<const EncodedLayer>(std::move(layer)));
  }
  last_sample_ = &sample;
  last_tile_ = tile;
  return last_result_ = std::make_shared<const SampleTile>(std::move(result));
}

}  // namespace voxcast::simulation
