#include "client/playback_timer.h"

#include <utility>

#include "timing/frame_sampling.h"

namespace voxcast {

PlaybackTimer::PlaybackTimer(std::uint64_t seed)
    : viewer_tag_(
          static_cast<std::uint32_t>(Random(seed).derive_stream("viewer_tag").draw_bits())) {}

void PlaybackTimer::record_layer(ClusterTime cluster_now, ClusterTime capture_time,
                                 int layer_index) {
  if (!is_frame_timed(capture_time)) return;
  arrival_ages_.record_layers(capture_time, layer_index, layer_index + 1,
                              cluster_now - capture_time);
}

void PlaybackTimer::record_decode(TimePoint now, const ScheduledFrame& frame,
                                  Duration decode_duration) {
  const ClusterTime capture_time = frame.frame_id.capture_time;
  if (!is_frame_timed(capture_time)) return;
  const std::optional<Duration> arrival_age =
      arrival_ages_.take_age(capture_time, frame.layer_count);
  if (!arrival_age) return;
  if (decoded_frames_.size() == DisplayGate::capacity)
    decoded_frames_.erase(decoded_frames_.begin());
  const Duration age = now - frame.local_capture_time;
  decoded_frames_.push_back(
      {.viewer_tag = viewer_tag_,
       .capture_time = capture_time,
       .layer_count = frame.layer_count,
       .arrival_age = *arrival_age,
       .decode_start_age = age - decode_duration,
       .decode_end_age = age,
       .playout_age = std::max(age, frame.playout_time - frame.local_capture_time)});
}

void PlaybackTimer::record_display(ClusterTime capture_time, Duration age) {
  const auto decoded =
      std::ranges::find(decoded_frames_, capture_time, &PlaybackTiming::capture_time);
  if (decoded == decoded_frames_.end()) return;
  decoded->display_age = age;
  displayed_frame_ = *decoded;
  decoded_frames_.erase(decoded_frames_.begin(), decoded + 1);
}

std::optional<PlaybackTiming> PlaybackTimer::take_timing() {
  return std::exchange(displayed_frame_, std::nullopt);
}

}  // namespace voxcast
