#include "codec/bitstream/frame_header.h"

#include <cmath>

#include "codec/geometry/upsampler.h"

namespace voxcast::codec {
namespace {

// A round number has trailing zero bytes, which the varint then omits.
void write_double(double value, ByteWriter writer) {
  writer.write_varint(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));
}

double read_double(ByteReader& reader) {
  return std::bit_cast<double>(__builtin_bswap64(reader.read_varint()));
}

}  // namespace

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
                      4 * header.upsampler_model_index);
  writer.write_varint(header.root_level);
  for (int axis = 0; axis < 3; ++axis)
    writer.write_varint(get_coordinate(header.root_position, axis));
  writer.write_varint(header.cell_level);
}

FrameHeader read_frame_header(ByteReader& reader) {
  FrameHeader header{.version = reader.read<std::uint8_t>()};
  if (header.version < 2 || header.version > bitstream_version) reader.set_failed();
  header.frame_tag = reader.read<std::uint16_t>();
  for (double& origin : header.grid.origin) origin = read_double(reader);
  header.grid.voxel_size = read_double(reader);
  const int flags = reader.read_varint<int>(4 * upsampler_model_count - 1);
  header.has_root = (flags & 1) != 0;
  header.has_isolated_voxels = (flags & 2) != 0;
  header.upsampler_model_index = flags / 4;
  header.root_level = reader.read_varint<int>(max_level);
  for (int axis = 0; axis < 3; ++axis)
    header.root_position |= reader.read_varint(0xffff >> header.root_level) << (16 * axis);
  header.cell_level = reader.read_varint<int>(header.root_level);
  if (header.version == 2) {
    header.version2_slices = read_version2_slices(
        reader, header.cell_level, max_version2_slice_count - header.has_isolated_voxels);
  }
  if (!is_valid_grid(header.grid)) reader.set_failed();
  return header;
}

}  // namespace voxcast::codec
