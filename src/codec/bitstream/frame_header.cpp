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
  writer.write_varint(header.partition.slice_count - 1);
  for (int index = 0; index + 1 < header.partition.slice_count; ++index) {
    const auto [axis, coordinate] = header.partition.cuts[index];
    writer.write_varint(3 * (coordinate >> header.cell_level) + axis);
  }
}

FrameHeader read_frame_header(ByteReader& reader) {
  if (reader.read<std::uint8_t>() != bitstream_version) reader.set_failed();
  FrameHeader header;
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
  const int cut_count =
      reader.read_varint<int>(max_version2_slice_count - 1 - header.has_isolated_voxels);
  header.partition.slice_count = cut_count + 1;
  for (int index = 0; index < cut_count; ++index) {
    const int cut = reader.read_varint<int>(3 * (max_grid_extent >> header.cell_level) + 2);
    header.partition.cuts[index] = {cut % 3, cut / 3 << header.cell_level};
  }
  if (!is_valid_grid(header.grid)) reader.set_failed();
  return header;
}

}  // namespace voxcast::codec
