#include "codec/decoder/part_writer.h"

#include "codec/decoder/version_decoder.h"

namespace voxcast::codec {

void PartWriter::write_slice(int slice_index, const NodeTree& tree, LevelRange levels,
                             const VoxelGrid& grid, const Executor& executor) {
  for (int level = levels.top; level >= levels.bottom; --level) {
    const std::span<Point> points = reserve_points(tree[level].node_count);
    if (!status_) return;
    write_points(tree[level], {grid, level}, points.data(), executor);
    add_run(slice_index, points.size(), get_max_point_count(slice_index));
  }
}

std::span<Point> PartWriter::reserve_points(std::size_t point_count) {
  const std::size_t offset = output_.count_points();
  if (status_) status_ = check_output_capacity(point_count, max_frame_point_count - offset);
  if (!status_) return {};
  output_.points.resize(std::max(output_.points.size(), offset + point_count));
  return std::span(output_.points).subspan(offset, point_count);
}

void PartWriter::add_run(int slice_number, std::size_t point_count, std::size_t max_end_offset) {
  output_.runs.push_back({.slice_number = static_cast<std::uint32_t>(slice_number),
                          .slice_count = plan_.get_slice_count() + 1u,
                          .part_index = static_cast<std::uint32_t>(part_.index),
                          .offset = static_cast<std::uint32_t>(output_.count_points()),
                          .point_count = static_cast<std::uint32_t>(point_count),
                          .max_end_offset = static_cast<std::uint32_t>(max_end_offset)});
}

}  // namespace voxcast::codec
