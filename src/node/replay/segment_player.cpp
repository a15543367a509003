#include "node/replay/segment_player.h"

#include <algorithm>

#include "rig/sources/point_cloud_image.h"

namespace voxcast {
namespace {

constexpr std::size_t queue_capacity = 8;
// Lets the encoders subscribe before the first frame.
constexpr IntervalIndex lead_interval_count = 2;
// Recorded and new frame times may differ by rounding and jitter.
constexpr Duration frame_time_tolerance = 4ms;

}  // namespace

SegmentPlayer::SegmentPlayer(double voxel_size_m) : voxel_size_m_(voxel_size_m) {}

bool SegmentPlayer::add_segment(Segment segment) {
  const bool is_skipped = std::ranges::all_of(segment.frames, [&](const ArchivedFrame& frame) {
    return segment.is_off_air(get_capture_time(frame));
  });
  std::unique_lock lock(mutex_);
  queue_has_space_.wait(lock, [this] { return is_closed_ || queue_.size() < queue_capacity; });
  if (!is_closed_ && !is_skipped) {
    queue_.push_back(std::move(segment));
    ++added_count_;
  }
  return !is_closed_;
}

void SegmentPlayer::close_queue() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  queue_has_space_.notify_all();
}

bool SegmentPlayer::is_finished() {
  const std::scoped_lock lock(mutex_);
  return is_closed_ && queue_.empty() && playing_segments_.empty();
}

Result<RigImage> SegmentPlayer::read_image(ClusterTime capture_time) {
  const auto [segment, recorded_time] = find_position(capture_time);
  for (const ArchivedFrame& frame :
       segment != nullptr ? segment->frames : std::span<const ArchivedFrame>()) {
    const ClusterTime frame_time = get_capture_time(frame);
    if (frame_time <= decoder_.get_reference().frame_id.capture_time) continue;
    if (frame_time > recorded_time + frame_time_tolerance) break;
    // An off-air frame is decoded only as the reference of the next one.
    const Status status = decoder_.decode(make_frame_units(frame, Form::Delta), points_);
    if (!status || segment->is_off_air(frame_time)) points_.clear();
    VOXCAST_RETURN_IF_ERROR(status);
  }
  return make_point_cloud_image(points_, voxel_size_m_);
}

bool SegmentPlayer::read_block(ClusterTime capture_time, AudioBlock& output) {
  const auto [segment, recorded_time] = find_position(capture_time);
  return segment != nullptr && !segment->is_off_air(recorded_time) &&
         audio_decoder_.decode_block(*segment, recorded_time, output);
}

SegmentPlayer::Position SegmentPlayer::find_position(ClusterTime capture_time) {
  const IntervalIndex index = get_interval_index(capture_time);
  if (!next_index_) next_index_ = index + lead_interval_count;
  // Audio is read after it has elapsed, so it may still need the previous interval.
  std::erase_if(playing_segments_, [&](const auto& entry) { return entry.first + 1 < index; });
  if (index >= *next_index_) {
    next_index_ = index + 1;
    const std::scoped_lock lock(mutex_);
    if (!queue_.empty()) {
      playing_segments_[index] = std::move(queue_.front());
      queue_.pop_front();
      queue_has_space_.notify_all();
    }
  }
  const auto playing = playing_segments_.find(index);
  if (playing == playing_segments_.end()) return {};
  const Segment& segment = playing->second;
  return {&segment, get_interval_start(segment.key.interval_index) +
                        (capture_time - get_interval_start(index))};
}

}  // namespace voxcast
