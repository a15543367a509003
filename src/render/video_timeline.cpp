#include "render/video_timeline.h"

#include <algorithm>

#include "core/audio_packet.h"

namespace voxcast {
namespace {

// A longer time without a frame is cut out. A stage has at least 1 fps.
constexpr Duration max_frame_interval = 1500ms;
constexpr Duration max_last_frame_duration = 100ms;

}  // namespace

void VideoTimeline::add_sound(ClusterTime capture_time, const AudioBlock& block) {
  blocks_[capture_time] = block;
  // While there is no frame, only the last max_frame_interval of sound is kept, since no frame can
  // use older sound.
  if (frames_.empty())
    blocks_.erase(blocks_.begin(), blocks_.lower_bound(capture_time - max_frame_interval));
}

Status VideoTimeline::add_frame(ClusterTime capture_time, std::shared_ptr<const StageCloud> cloud,
                                ClusterTime sound_end_time) {
  if (!frames_.empty() && capture_time - frames_.back().capture_time > max_frame_interval)
    VOXCAST_RETURN_IF_ERROR(end_scene());
  if (frames_.empty()) {
    origin_ = capture_time - get_video_frame_time(frame_index_, frame_rate_hz_);
    capture_interval_ = get_video_frame_time(1, frame_rate_hz_);
  } else {
    capture_interval_ = capture_time - frames_.back().capture_time;
  }
  frames_.push_back({capture_time, std::move(cloud)});
  return write_frames(capture_time, sound_end_time);
}

Status VideoTimeline::end_scene() {
  if (frames_.empty()) return {};
  const Duration half_frame = get_video_frame_time(1, frame_rate_hz_) / 2;
  const Duration last_duration =
      std::max(std::min(capture_interval_, max_last_frame_duration) - half_frame, half_frame / 2);
  Status status = write_frames(frames_.back().capture_time + last_duration, ClusterTime::max());
  frames_.clear();
  return status;
}

Status VideoTimeline::write_frames(ClusterTime end_time, ClusterTime sound_end_time) {
  while (true) {
    const ClusterTime time = origin_ + get_video_frame_time(frame_index_, frame_rate_hz_);
    if (time >= end_time ||
        origin_ + get_video_frame_time(frame_index_ + 1, frame_rate_hz_) >= sound_end_time)
      return {};
    // The nearest frame, so that jitter in the capture times neither repeats nor skips one.
    while (frames_.size() > 1 && frames_[1].capture_time - time <= time - frames_[0].capture_time)
      frames_.pop_front();
    VOXCAST_RETURN_IF_ERROR(writer_.add_frame(frames_.front().cloud, take_samples()));
    ++frame_index_;
  }
}

std::vector<float> VideoTimeline::take_samples() {
  constexpr std::int64_t block_size = audio_sample_rate_hz * audio_packet_duration / 1s;
  // Whole packets and the remainder are converted separately, since microseconds times the sample
  // rate would overflow.
  const Duration phase = origin_.time_since_epoch() % audio_packet_duration;
  const std::int64_t offset = origin_.time_since_epoch() / audio_packet_duration * block_size +
                              phase * audio_sample_rate_hz / 1s;
  const std::int64_t first_index = offset + get_video_sample_index(frame_index_, frame_rate_hz_);
  const std::int64_t end_index = offset + get_video_sample_index(frame_index_ + 1, frame_rate_hz_);
  std::vector<float> samples(
      static_cast<std::size_t>(audio_channel_count * (end_index - first_index)));
  for (auto entry = blocks_.begin(); entry != blocks_.end();) {
    const std::int64_t block_index =
        entry->first.time_since_epoch() / audio_packet_duration * block_size;
    if (block_index >= end_index) break;
    const std::int64_t begin = std::max(first_index, block_index),
                       end = std::min(end_index, block_index + block_size);
    if (begin < end) {
      std::copy_n(entry->second.begin() + audio_channel_count * (begin - block_index),
                  audio_channel_count * (end - begin),
                  samples.begin() + audio_channel_count * (begin - first_index));
    }
    entry = block_index + block_size <= end_index ? blocks_.erase(entry) : std::next(entry);
  }
  return samples;
}

}  // namespace voxcast
