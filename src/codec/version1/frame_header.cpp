#include "codec/version1/frame_header.h"

#include "codec/bitstream/frame_header.h"
#include "codec/version1/frame_tree.h"

namespace voxcast::codec::version1 {

ColorSteps FrameHeader::get_color_steps(int level) const {
  // An error at a higher level spreads to more voxels. In 1/256, for levels 1 to 6 and above.
  constexpr int level_factors[] = {256, 158, 80, 42, 22, 12};
  int factor = level_factors[std::min<int>(level, std::size(level_factors)) - 1];
  if (level > cell_level) factor = factor * (2 + base_coarseness % 2) / 2 << base_coarseness / 2;
  ColorSteps steps = voxel_steps;
  for (int& step : steps) step = std::clamp(step * factor / 256, min_color_step, max_color_step);
  return steps;
}

FrameHeader read_frame_header(ByteReader& reader) {
  if (reader.read<std::uint8_t>() != bitstream_version) reader.set_failed();
  FrameHeader header;
  header.frame_tag = reader.read<std::uint32_t>();
  for (double& origin : header.grid.origin) origin = reader.read<double>();
  header.grid.voxel_size = reader.read<double>();
  for (int& step : header.voxel_steps) step = reader.read_varint<int>(max_color_step);
  header.base_coarseness = reader.read_varint<int>(max_base_coarseness);
  header.root_level = reader.read_varint<int>(max_level);
  for (int axis = 0; axis < 3; ++axis) {
    header.root_position |= reader.read_varint(0xffff >> header.root_level) << (16 * axis);
  }
  header.root_color = reader.read<PackedColor>();
  header.tree_slice_count = reader.read_varint<int>(max_version2_slice_count);
  header.has_isolated_voxels = reader.read_varint(1) != 0;
  if (!is_valid_grid(header.grid) || header.root_level <= slice_top_level ||
      header.tree_slice_count == 0 || header.get_slice_count() > max_version2_slice_count) {
    reader.set_failed();
  }
  return header;
}

}  // namespace voxcast::codec::version1
