#include "codec/bitstream/frame_header.h"

#include <cmath>

#include "codec/geometry/upsampler.h"

namespace voxcast::codec {
namespace {

constexpr int tile_flag = 32;
static_assert(4 * upsampler_model_count <= tile_flag);

// A round number has trailing zero bytes, which the varint then omits.
void write_double(double value, ByteWriter writer) {
  writer.write_varint(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));
}

double read_double(ByteReader& reader) {
  return std::bit_cast<double>(__builtin_bswap64(reader.read_varint()));
}

void write_tile(const Tile& tile, int cell_level, ByteWriter writer) {
  writer.write_varint(tile.id);
  writer.write_varint(tile.plan_number);
  for (const auto& corner : {tile.min, tile.end}) {
    for (const int plane : corner) writer.write_varint(plane >> cell_level);
  }
}

Tile read_tile(ByteReader& reader, int cell_level) {
  Tile tile{reader.read_varint<TileId>(), reader.read_varint()};
  for (auto* corner : {&tile.min, &tile.end}) {
    for (int& plane : *corner)
      plane = reader.read_varint<int>(max_grid_extent >> cell_level) << cell_level;
  }
  if (!is_valid_tile(tile, cell_level)) reader.set_failed();
  return tile;
}

}  // namespace

bool is_valid_tile(const Tile& tile, int cell_level) {
  const auto is_valid_range = [&](int min, int end) {
    return min >= 0 && min < end && end <= max_grid_extent && (min | end) % (1 << cell_level) == 0;
  };
  return tile.id > 0 && tile.id < max_tile_count && is_valid_range(tile.min[0], tile.end[0]) &&
         is_valid_range(tile.min[1], tile.end[1]);
}

VoxelBox get_tile_box(const std::optional<Tile>& tile) {
  VoxelBox box;
  for (std::size_t index = 0; tile && index < 2; ++index) {
    if (tile->min[index] > 0) box.min[2 * index] = tile->min[index];
    if (tile->end[index] < max_grid_extent) box.max[2 * index] = tile->end[index];
  }
  return box;
}

bool is_valid_grid(const VoxelGrid& grid) {
  return grid.voxel_size >= std::numeric_limits<float>::min() &&
         std::ranges::all_of(grid.origin, [&](double origin) {
           return std::abs(origin) + max_grid_extent * grid.voxel_size <
                  std::numeric_limits<float>::max() / 2;
         });
}

void write_frame_header(const FrameHeader& header, ByteWriter writer) {
  writer.write<std::uint8_t>(bitstream_version);
  writer.write<std::uint16_t>(header.frame_tag);
  for (const double origin : header.grid.origin) write_double(origin, writer);
  write_double(header.grid.voxel_size, writer);
  writer.write_varint(header.has_root + 2 * header.has_isolated_voxels +
                      4 * header.upsampler_model_index + (header.tile ? tile_flag : 0));
  writer.write_varint(header.root_level);
  for (int axis = 0; axis < 3; ++axis)
    writer.write_varint(get_coordinate(header.root_position, axis));
  writer.write_varint(header.cell_level);
  if (header.tile) write_tile(*header.tile, header.cell_level, writer);
}

FrameHeader read_frame_header(ByteReader& reader) {
  FrameHeader header{.version = reader.read<std::uint8_t>()};
  if (header.version < 2 || header.version > bitstream_version) reader.set_failed();
  header.frame_tag = reader.read<std::uint16_t>();
  for (double& origin : header.grid.origin) origin = read_double(reader);
  header.grid.voxel_size = read_double(reader);
  const int flags =
      reader.read_varint<int>(header.version == 2 ? tile_flag - 1 : 2 * tile_flag - 1);
  header.has_root = (flags & 1) != 0;
  header.has_isolated_voxels = (flags & 2) != 0;
  header.upsampler_model_index = flags % tile_flag / 4;
  if (header.upsampler_model_index >= upsampler_model_count) reader.set_failed();
  header.root_level = reader.read_varint<int>(max_level);
  for (int axis = 0; axis < 3; ++axis)
    header.root_position |= reader.read_varint(0xffff >> header.root_level) << (16 * axis);
  header.cell_level = reader.read_varint<int>(header.root_level);
  if (flags >= tile_flag) header.tile = read_tile(reader, header.cell_level);
  if (header.version == 2) {
    header.version2_slices = read_version2_slices(
        reader, header.cell_level, max_version2_slice_count - header.has_isolated_voxels);
  }
  if (!is_valid_grid(header.grid)) reader.set_failed();
  return header;
}

}  // namespace voxcast::codec
