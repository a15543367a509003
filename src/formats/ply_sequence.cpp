#include "formats/ply_sequence.h"

#include <algorithm>
#include <cmath>

#include "formats/stray_points.h"

namespace voxcast {

CoordinateOffset center_offset(CoordinateOffset offset, const PointCloud& points) {
  const PointBounds bounds = find_core_bounds(points);
  for (int axis = 0; axis < 3; ++axis) offset[axis] += std::round(bounds.get_center(axis));
  return offset;
}

Result<PlySequence> PlySequence::open(std::span<const std::filesystem::path> inputs) {
  auto paths = list_ply_files(inputs);
  VOXCAST_RETURN_IF_ERROR(paths);
  PlySequence sequence;
  sequence.paths_ = *std::move(paths);
  for (std::size_t index = 0; index < sequence.paths_.size(); ++index)
    VOXCAST_RETURN_IF_ERROR(sequence.scan_frame(index));
  return sequence;
}

// Leaves it to read_frame() to report a malformed header.
Status PlySequence::scan_frame(std::size_t frame_index) {
  constexpr std::size_t usual_header_size = 4096;
  const std::filesystem::path& path = paths_[frame_index];
  VOXCAST_RETURN_IF_ERROR(spool_.add_input(path));
  Result<Bytes> contents = spool_.read_start(path, usual_header_size);
  if (contents && !parse_ply_header(as_string_view(*contents))) contents = spool_.read_input(path);
  VOXCAST_RETURN_IF_ERROR(contents);
  const Result<PlyHeader> header = parse_ply_header(as_string_view(*contents));
  if (!header) return {};
  const auto has_vertices = [](const PlyElement& element) {
    return element.name == "vertex" && element.record_count > 0;
  };
  if (!options_.offset && std::ranges::any_of(header->elements, has_vertices))
    options_.offset = header->offset;
  if (paths_.size() == 1 || !has_wide_colors(*header)) return {};
  const Result<PlyCloud> cloud = read_frame(frame_index);
  VOXCAST_RETURN_IF_ERROR(cloud);
  options_.color_maxima = cloud->color_maxima;
  return {};
}

Result<PlyCloud> PlySequence::read_frame(std::size_t frame_index,
                                         const std::optional<CoordinateOffset>& offset) const {
  const Result<Bytes> contents = spool_.read_input(paths_[frame_index]);
  VOXCAST_RETURN_IF_ERROR(contents);
  return parse_ply_file(paths_[frame_index], *contents,
                        {options_.color_maxima, offset ? offset : options_.offset});
}

CoordinateOffset PlySequence::find_centered_offset() const {
  // Beyond this, floats may round later frames even if they hold the first.
  constexpr double max_precise_coordinate = 4096;
  CoordinateOffset centered_offset = get_offset();
  for (std::size_t index = 0; index < paths_.size(); ++index) {
    const Result<PlyCloud> cloud = read_frame(index);
    if (!cloud) break;
    PointCloud points = cloud->points;
    remove_stray_points(points);
    // Points that were rounded to one position are not placeholders.
    if (points.empty() && cloud->max_rounding_error > 0) points = cloud->points;
    if (points.empty()) continue;
    const CoordinateOffset offset = center_offset(get_offset(), points);
    bool may_round = cloud->max_rounding_error > 0;
    for (int axis = 0; axis < 3; ++axis)
      may_round |= std::abs(offset[axis] - get_offset()[axis]) > max_precise_coordinate;
    if (may_round) centered_offset = offset;
    // A single point may be a dummy that stands for an empty frame.
    if (may_round || points.size() > 1) break;
  }
  return centered_offset;
}

}  // namespace voxcast
