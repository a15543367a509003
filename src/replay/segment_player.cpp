#include "replay/segment_player.h"

#include <algorithm>
#include <utility>

#include "archive/archive_routes.h"
#include "archive/tiled_frame.h"
#include "codec/cues/cue_trailer.h"
#include "codec/frame_decoder.h"
#include "rig/sources/point_cloud_image.h"

namespace voxcast {
namespace {

// Also the number of decoding threads. A decoded second of 300,000 points takes up to 100 MB.
// The queue outlasts a read from a silent archive node.
constexpr std::size_t queue_capacity = archive_routes::transfer_timeout / segment_duration + 1;
// Lets the encoders subscribe before the first frame.
constexpr IntervalIndex lead_interval_count = 2;
// Recorded and new frame times may differ by rounding and jitter.
constexpr Duration frame_time_tolerance = 4ms;
// The longest time from a cue's capture time to the first frame that carries it, unless the cue was
// sent late.
constexpr Duration max_own_frame_distance = 200ms;

}  // namespace

SegmentPlayer::SegmentPlayer(double voxel_size_m)
    : voxel_size_m_(voxel_size_m), image_(make_point_cloud_image({}, voxel_size_m)) {}

bool SegmentPlayer::is_skipped(const Segment& segment) {
  const auto is_off_air = [&](ClusterTime time) { return segment.is_off_air(time); };
  return std::ranges::all_of(segment.frames, is_off_air, get_capture_time) &&
         std::ranges::all_of(segment.audio_packets, is_off_air, &AudioPacket::capture_time);
}

bool SegmentPlayer::add_segment(Segment segment) {
  std::unique_lock lock(mutex_);
  queue_has_space_.wait(lock, [this] { return is_closed_ || queue_.size() < queue_capacity; });
  if (!is_closed_ && !is_skipped(segment)) {
    queue_.push_back(
        std::async(std::launch::async, decode_segment, std::move(segment), voxel_size_m_));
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
  const auto [decoded, recorded_time] = find_position(capture_time);
  while (decoded != nullptr && !decoded->images.empty() &&
         decoded->images.begin()->first <= recorded_time + frame_time_tolerance) {
    const ClusterTime frame_time = decoded->images.begin()->first;
    for (Cue& cue : decoded->cues[frame_time]) {
      // A cue that is in effect at the start of the broadcast starts there, with its remaining
      // duration.
      const Duration age = frame_time - cue.capture_time;
      if (age > max_own_frame_distance && age >= cue.duration) continue;
      cue.duration = std::clamp(cue.duration - age, 0us, cue.duration);
      cue.capture_time = capture_time;
      cues_.push_back(std::move(cue));
    }
    image_ = std::move(decoded->images.extract(decoded->images.begin()).mapped());
  }
  return image_;
}

bool SegmentPlayer::read_block(ClusterTime capture_time, AudioBlock& output) {
  if (!read_recorded_block(capture_time, output)) output = {};
  return true;
}

bool SegmentPlayer::read_recorded_block(ClusterTime capture_time, AudioBlock& output) {
  const auto [decoded, recorded_time] = find_position(capture_time);
  return decoded != nullptr && !decoded->segment.is_off_air(recorded_time) &&
         audio_decoder_.decode_block(decoded->segment, recorded_time, output);
}

SegmentPlayer::DecodedSegment SegmentPlayer::decode_segment(Segment segment, double voxel_size_m) {
  std::map<ClusterTime, Result<RigImage>> images;
  std::map<ClusterTime, std::vector<Cue>> cues;
  FrameDecoder decoder;
  PointCloud points;
  for (const TiledFrame& frame : join_tiles(segment)) {
    const ClusterTime frame_time = get_capture_time(frame.layers);
    const Status status = decoder.decode(make_frame_units(frame, Form::Delta), points);
    // An off-air frame is decoded only as the reference of the next one.
    if (segment.is_off_air(frame_time)) points.clear();
    if (!segment.is_off_air(frame_time)) cues[frame_time] = read_cues(*frame.layers[0]);
    images.emplace(frame_time,
                   status ? Result(make_point_cloud_image(points, voxel_size_m)) : status.error());
  }
  segment.frames.clear();
  segment.tiles.clear();
  return {std::move(segment), std::move(images), std::move(cues)};
}

SegmentPlayer::Position SegmentPlayer::find_position(ClusterTime capture_time) {
  const IntervalIndex index = get_interval_index(capture_time);
  if (!next_index_) next_index_ = index + lead_interval_count;
  // Audio is read after it has elapsed, so it may still need the previous interval.
  std::erase_if(playing_segments_, [&](const auto& entry) { return entry.first + 1 < index; });
  if (index >= *next_index_) {
    next_index_ = index + 1;
    const std::scoped_lock lock(mutex_);
    if (!queue_.empty() && queue_.front().wait_for(0s) == std::future_status::ready) {
      playing_segments_[index] = queue_.front().get();
      queue_.pop_front();
      queue_has_space_.notify_all();
    }
  }
  const auto playing = playing_segments_.find(index);
  if (playing == playing_segments_.end()) return {};
  DecodedSegment& decoded = playing->second;
  return {&decoded, get_interval_start(decoded.segment.key.interval_index) +
                        (capture_time - get_interval_start(index))};
}

}  // namespace voxcast
