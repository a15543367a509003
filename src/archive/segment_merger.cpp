#include "archive/segment_merger.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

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

// Merges the frames of recordings in [start_time, end_time) into frames that decode alone.
std::vector<ArchivedFrame> merge_frames(std::span<const Segment> recordings, ClusterTime start_time,
                                        ClusterTime end_time, Duration frame_interval) {
  std::vector<Segment> parts;
  for (const Segment& recording : recordings) {
    Segment& part = parts.emplace_back(Segment{.off_air_times = recording.off_air_times});
    std::ranges::copy_if(
        recording.frames, std::back_inserter(part.frames),
        [&](ClusterTime time) { return start_time <= time && time < end_time; }, get_capture_time);
  }
  return merge_segments(parts, frame_interval).frames;
}

void add_missing_frames(Segment& segment, std::span<const Segment> supplements) {
  // The stage's frame rate may have changed since the recording.
  Duration frame_interval = find_min_frame_distance(segment);
  for (const Segment& supplement : supplements)
    frame_interval = std::min(frame_interval, find_min_frame_distance(supplement));
  const Duration tolerance = get_capture_time_tolerance(frame_interval);
  ClusterTime start_time;
  const auto append_frames_before = [&](ClusterTime end_time) {
    std::ranges::move(merge_frames(supplements, start_time, end_time, frame_interval),
                      std::back_inserter(segment.frames));
  };
  for (ArchivedFrame& frame : std::exchange(segment.frames, {})) {
    const bool decodes_alone = FormSelector().select_forms(frame).size() == frame.size();
    if (decodes_alone) append_frames_before(get_capture_time(frame) - tolerance);
    start_time = get_capture_time(frame) + tolerance + 1us;
    segment.frames.push_back(std::move(frame));
  }
  append_frames_before(ClusterTime::max());
}

void add_missing_audio(Segment& segment, const Segment& supplement) {
  const auto get_slot = [](const AudioPacket& packet) {
    return packet.capture_time.time_since_epoch() / audio_packet_duration;
  };
  std::vector<AudioPacket> packets;
  for (const AudioPacket& packet : supplement.audio_packets) {
    if (!std::ranges::binary_search(segment.audio_packets, get_slot(packet), {}, get_slot))
      packets.push_back(packet);
  }
  std::ranges::move(packets, std::back_inserter(segment.audio_packets));
  std::ranges::stable_sort(segment.audio_packets, {}, &AudioPacket::capture_time);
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

Segment add_missing_media(Segment segment, std::span<const Segment> supplements) {
  if (supplements.empty()) return segment;
  const std::vector<ClusterTime> own_times = segment.list_capture_times();
  add_missing_frames(segment, supplements);
  std::set<ClusterTime> off_air_times(segment.off_air_times.begin(), segment.off_air_times.end());
  for (const Segment& supplement : supplements) {
    add_missing_audio(segment, supplement);
    std::ranges::set_difference(supplement.off_air_times, own_times,
                                std::inserter(off_air_times, off_air_times.end()));
  }
  const std::vector<ClusterTime> times = segment.list_capture_times();
  segment.off_air_times.clear();
  std::ranges::set_intersection(off_air_times, times, std::back_inserter(segment.off_air_times));
  return segment;
}

}  // namespace voxcast
