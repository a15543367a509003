#include "archive/segment_merger.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "archive/form_selector.h"
#include "archive/segment_summary.h"

namespace voxcast {
namespace {

// Returns the recordings' frames for each capture.
std::map<ClusterTime, std::vector<ArchivedFrame>> group_frames(std::span<const Segment> recordings,
                                                               Duration tolerance) {
  std::map<ClusterTime, std::vector<ArchivedFrame>> groups;
  for (const Segment& recording : recordings) {
    for (const ArchivedFrame& frame : recording.frames) {
      ClusterTime time = get_capture_time(frame);
      const auto nearby = groups.lower_bound(time - tolerance);
      // Two frames of one stream are two captures, however close their times are.
      if (!groups.contains(time) && nearby != groups.end() && nearby->first <= time + tolerance &&
          nearby->second[0][0]->frame_id.stream_id != frame[0]->frame_id.stream_id)
        time = nearby->first;
      groups[time].push_back(frame);
    }
  }
  return groups;
}

// Returns the shortest distance between two frames of one stream, at most segment_duration.
Duration find_min_frame_distance(const Segment& segment) {
  Duration distance = segment_duration;
  for (std::size_t index = 1; index < segment.frames.size(); ++index) {
    const FrameId& previous = segment.frames[index - 1][0]->frame_id;
    const FrameId& current = segment.frames[index][0]->frame_id;
    if (previous.stream_id == current.stream_id)
      distance = std::min(distance, current.capture_time - previous.capture_time);
  }
  return distance;
}

}  // namespace

Segment merge_segments(std::span<const Segment> recordings, Duration frame_interval) {
  Segment merged{.key = recordings.front().key};
  FormSelector selector;
  for (const auto& [time, frames] :
       group_frames(recordings, get_capture_time_tolerance(frame_interval))) {
    const auto compute_score = [&, &first = frames[0]](const ArchivedFrame& frame) {
      const StreamId stream_id = frame[0]->frame_id.stream_id;
      return std::tuple(FormSelector(selector).select_forms(frame).size(),
                        stream_id == selector.get_previous_stream_id(),
                        stream_id == first[0]->frame_id.stream_id);
    };
    // Of equal copies the last is taken, since a spool's has both forms.
    const ArchivedFrame& best =
        *std::ranges::max_element(frames.rbegin(), frames.rend(), {}, compute_score);
    if (!merged.frames.empty() && get_capture_time(best) <= get_capture_time(merged.frames.back()))
      continue;
    selector.select_forms(best);
    merged.frames.push_back(best);
  }

  std::map<std::pair<ClusterTime, std::uint32_t>, AudioPacket> audio_packets;
  std::set<ClusterTime> off_air_times;
  for (const Segment& recording : recordings) {
    for (const AudioPacket& packet : recording.audio_packets)
      audio_packets.try_emplace({packet.capture_time, packet.source_id}, packet);
    off_air_times.insert(recording.off_air_times.begin(), recording.off_air_times.end());
  }
  for (const auto& [key, packet] : audio_packets) merged.audio_packets.push_back(packet);
  merged.off_air_times.assign(off_air_times.begin(), off_air_times.end());
  return select_stored_forms(std::move(merged));
}

Segment merge_supplement(const Segment& segment, Segment supplement) {
  // The stage's frame rate may have changed since the recording.
  const Duration frame_interval =
      std::min(find_min_frame_distance(segment), find_min_frame_distance(supplement));
  const SegmentSummary summary = summarize_segment(segment);
  std::array recordings = {segment, std::move(supplement)};
  // An inserted frame cuts the delta forms of segment that follow it off their reference.
  for (std::vector<ArchivedFrame>& frames = recordings[1].frames;; frames.pop_back()) {
    Segment merged = merge_segments(recordings, frame_interval);
    if (summarize_segment(merged).contains_recording(summary, frame_interval)) return merged;
    if (frames.empty()) return segment;
  }
}

}  // namespace voxcast
