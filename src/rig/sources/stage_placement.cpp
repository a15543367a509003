#include "rig/sources/stage_placement.h"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

#include "formats/stray_points.h"

namespace voxcast {
namespace {

constexpr std::size_t max_probe_count = 12;
// Bounds the time that a rig needs to start.
constexpr std::size_t max_measured_point_count = 50'000'000;
// Leaves room for frames that extend beyond the probed ones.
constexpr double max_volume_fraction = 0.98;
constexpr double min_voxelized_fraction = 0.95;  // Of the points, with integer coordinates.

// The rotations that turn each of up_axis_names upward.
constexpr std::array<Coordinates, 3> up_axis_rotations[] = {
    {{{1, 0, 0}, {0, 1, 0}, {0, 0, 1}}},  {{{1, 0, 0}, {0, -1, 0}, {0, 0, -1}}},
    {{{1, 0, 0}, {0, 0, 1}, {0, -1, 0}}}, {{{1, 0, 0}, {0, 0, -1}, {0, 1, 0}}},
    {{{0, -1, 0}, {1, 0, 0}, {0, 0, 1}}}, {{{0, 1, 0}, {-1, 0, 0}, {0, 0, 1}}}};

struct ProbeSummary {
  // After the rotation. A frame's only point may be a dummy that stands for an empty frame.
  PointBounds bounds, lone_point_bounds;
  std::size_t point_count = 0, integer_point_count = 0;
  std::size_t loaded_point_count = 0;  // Including stray points.
  std::size_t max_stray_count = 0;     // In one frame.

  void add_frame(PointCloud points, const StagePlacement& rotation) {
    loaded_point_count += points.size();
    max_stray_count = std::max(max_stray_count, remove_stray_points(points));
    point_count += points.size();
    for (Point& point : points) {
      const Coordinates position = {point.x, point.y, point.z};
      integer_point_count +=
          std::ranges::all_of(position, [](double value) { return value == std::floor(value); });
      point.x = rotation.transform_position(0, position);
      point.y = rotation.transform_position(1, position);
      point.z = rotation.transform_position(2, position);
    }
    (points.size() == 1 ? lone_point_bounds : bounds).add_points(points);
  }
};

}  // namespace

Result<StagePlacement> place_recording(std::size_t frame_count, const FramePointLoader& load_points,
                                       const RecordingOptions& options,
                                       std::size_t min_frame_point_count) {
  const RecordingPlacement& settings = options.placement;
  const auto* axis_name = std::ranges::find(up_axis_names, settings.up_axis);
  if (axis_name == up_axis_names.end()) {
    return make_error(ErrorCode::InvalidInput, "up axis \"" + settings.up_axis + "\" is unknown");
  }
  StagePlacement placement{.matrix = up_axis_rotations[axis_name - up_axis_names.begin()]};
  ProbeSummary probes;
  const std::size_t probe_count = std::min(frame_count, max_probe_count);
  for (std::size_t probe = 0; probe < probe_count; ++probe) {
    auto points = load_points(probe * frame_count / probe_count);
    VOXCAST_RETURN_IF_ERROR(points);
    probes.add_frame(*std::move(points), placement);
  }
  if (settings.unit_m <= 0 && frame_count > probe_count) {
    const std::size_t frame_point_count =
        std::max(min_frame_point_count, probes.loaded_point_count / probe_count);
    const std::size_t stride = 1 + frame_point_count * frame_count / max_measured_point_count;
    for (std::size_t index = 0; index < frame_count && stride * probe_count < frame_count;
         index += stride) {
      // Playback reports an unreadable frame.
      if (auto points = load_points(index)) probes.add_frame(*std::move(points), placement);
    }
  }
  const PointBounds& bounds = probes.bounds.is_empty() ? probes.lone_point_bounds : probes.bounds;
  if (bounds.is_empty()) {
    return make_error(ErrorCode::InvalidInput,
                      options.inputs.front().string() + ": the recording has no points");
  }

  const std::array volume_m = {options.volume_m[0], options.volume_m[2], options.volume_m[1]};
  double max_scale = PointBounds::infinity;
  for (int axis = 0; axis < 3; ++axis) {
    const double extent = bounds.get_extent(axis);
    if (extent > 0) max_scale = std::min(max_scale, max_volume_fraction * volume_m[axis] / extent);
  }
  const bool is_voxelized =
      probes.integer_point_count >= min_voxelized_fraction * probes.point_count;
  const double unit_m = settings.unit_m > 0 ? settings.unit_m
                        : is_voxelized      ? options.voxel_size_m
                                            : 1;
  const double scale = settings.unit_m > 0 ? unit_m : std::min(unit_m, max_scale);
  for (int axis = 0; axis < 3; ++axis) {
    for (double& value : placement.matrix[axis]) value *= scale;
    const double offset =
        settings.position_m[axis] +
        (axis == 1 ? (1 - max_volume_fraction) / 2 * volume_m[1] - scale * bounds.min[1]
                   : -scale * bounds.get_center(axis));
    // A whole number of voxels maps a voxelized recording exactly onto the stage's grid.
    placement.offset[axis] = std::round(offset / options.voxel_size_m) * options.voxel_size_m;
  }

  const char* size_remark = unit_m <= max_scale ? ""
                            : scale < unit_m    ? ", scaled down to fit the stage"
                                                : ", and the stage's volume crops it";
  placement.notes = {
      fmt::format("The recording is {:.2f} m tall, {:.2f} m wide and {:.2f} m deep{}.",
                  scale * bounds.get_extent(1), scale * bounds.get_extent(0),
                  scale * bounds.get_extent(2), size_remark),
      "If its size, orientation or position is wrong, set recording_unit_m, recording_up_axis or "
      "recording_position_m "
      "(--recording-unit, --recording-up-axis, --recording-position)."};
  if (probes.max_stray_count > 0) {
    placement.notes.push_back(fmt::format(
        "That omits stray points, up to {} in a frame. Those outside the stage are dropped.",
        probes.max_stray_count));
  }
  return placement;
}

}  // namespace voxcast
