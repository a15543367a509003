#include "rig/image_subsampling.h"

#include <cmath>

#include "core/random.h"

namespace voxcast {

bool is_frame_skipped(const ImageLimits& limits, double frame_rate_hz, ClusterTime capture_time) {
  const double index = std::round(to_seconds(capture_time - limits.frame_time) * frame_rate_hz);
  const auto count_sent_frames = [&](double frame_count) {
    return std::floor(frame_count * limits.max_frame_rate_hz / frame_rate_hz);
  };
  return limits.max_frame_rate_hz < frame_rate_hz &&
         count_sent_frames(index) == count_sent_frames(index - 1);
}

RigImage subsample_rig_image(const RigImage& image, std::size_t max_sample_count) {
  if (image.depths.size() <= max_sample_count) return image;
  RigImage result{.calibration = image.calibration};
  const std::size_t pair_count = max_sample_count / 2;
  Random random(image.depths.size());
  auto run = image.runs.begin();
  std::size_t run_start = 0;  // The index of the first sample of run.
  for (std::size_t pair = 0; pair < pair_count; ++pair) {
    // A constant stride would alias with the row width, and leave whole columns without a sample.
    const std::size_t begin = pair * image.depths.size() / pair_count;
    const std::size_t end = (pair + 1) * image.depths.size() / pair_count;
    std::size_t first_index = begin + random.draw_index(end - begin - 1);
    for (; first_index >= run_start + run->pixel_count; ++run) run_start += run->pixel_count;
    // Only samples of one run support each other.
    first_index -=
        first_index + 1 == run_start + run->pixel_count && first_index > std::max(begin, run_start);
    for (const std::size_t index : {first_index, first_index + 1}) {
      for (; index >= run_start + run->pixel_count; ++run) run_start += run->pixel_count;
      result.append_sample(run->first_column + index - run_start, run->row, image.depths[index],
                           image.colors[index]);
    }
  }
  return result;
}

}  // namespace voxcast
