#include "replay/recorded_settings.h"

#include <cmath>

#include "codec/frame_decoder.h"

namespace voxcast {
namespace {

// The limits of a stage's table in voxcast.toml.
constexpr double max_frame_rate_hz = 120;
constexpr double max_volume_length_m = 60;
constexpr double min_voxel_size_m = 0.001;
// Jitter of the capture times must not change a frame rate.
constexpr double frame_rate_tolerance = 1.01;
constexpr Duration min_measured_duration = 490ms;

// Returns 0 if the frames span less than min_measured_duration. The result is a multiple of 0.01.
double measure_frame_rate_hz(const std::vector<ArchivedFrame>& frames) {
  if (frames.size() < 2) return 0;
  std::vector<Duration> distances;
  for (std::size_t index = 1; index < frames.size(); ++index)
    distances.push_back(get_capture_time(frames[index]) - get_capture_time(frames[index - 1]));
  std::ranges::sort(distances);
  // Longer distances span missing frames.
  const Duration median_distance = distances[(distances.size() - 1) / 2];
  Duration total_duration{};
  int distance_count = 0;
  for (const Duration distance : distances) {
    if (std::chrono::abs(distance - median_distance) > median_distance / 3) continue;
    total_duration += distance;
    ++distance_count;
  }
  if (total_duration < min_measured_duration) return 0;
  return std::min(std::round(100 * distance_count / to_seconds(total_duration)) / 100,
                  max_frame_rate_hz);
}

}  // namespace

void extend_settings_to_segment(const Segment& segment, StageRecord& stage) {
  const double frame_rate_hz = measure_frame_rate_hz(segment.frames);
  if (frame_rate_hz > frame_rate_tolerance * stage.frame_rate_hz)
    stage.frame_rate_hz = frame_rate_hz;
  auto& [width_m, depth_m, height_m] = stage.volume_m;
  height_m = max_volume_length_m;
  // The tiles count too, since their voxels may be smaller than those of the base stream.
  std::vector<ArchivedFrame> frames = segment.tiles;
  frames.insert(frames.end(), segment.frames.begin(), segment.frames.end());
  for (const ArchivedFrame& frame : frames) {
    const Result<VoxelGrid> grid =
        read_voxel_grid(make_frame_unit(*frame[0], 0, Form::Key).payload);
    if (!grid) continue;
    // The volume is centered on the stage's origin.
    width_m = std::max(width_m, std::min(-2 * grid->origin[0], max_volume_length_m));
    depth_m = std::max(depth_m, std::min(-2 * grid->origin[2], max_volume_length_m));
    stage.voxel_size_m = std::min(stage.voxel_size_m, std::max(grid->voxel_size, min_voxel_size_m));
  }
}

}  // namespace voxcast
