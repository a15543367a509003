#include "archive/segment_merger.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "archive/form_selector.h"
#include "archive/segment_cutter.h"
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

// The stage's frame rate may have changed since the recording.
Duration estimate_frame_interval(const Segment& segment, const Segment& supplement) {
  return std::min(find_min_frame_distance(segment), find_min_frame_distance(supplement));
}

void add_missing_frames(Segment& segment, const Segment& supplement) {
  const Duration tolerance =
      get_capture_time_tolerance(estimate_frame_interval(segment, supplement));
  ClusterTime start_time;
  const auto append_frames_before = [&](ClusterTime end_time) {
    Segment part{.off_air_times = supplement.off_air_times};
    std::ranges::copy_if(
        supplement.frames, std::back_inserter(part.frames),
        [&](ClusterTime time) { return start_time <= time && time < end_time; }, get_capture_time);
    std::ranges::move(select_stored_forms(std::move(part)).frames,
                      std::back_inserter(segment.frames));
  };
  const std::vector<TiledFrame> own_frames = join_tiles(segment);
  segment.frames.clear();
  for (const TiledFrame& frame : own_frames) {
    const bool decodes_alone =
        TiledFormSelector().select_forms(frame).count_layers() == frame.count_layers();
    if (decodes_alone) append_frames_before(get_capture_time(frame.layers) - tolerance);
    start_time = get_capture_time(frame.layers) + tolerance + 1us;
    segment.frames.push_back(frame.layers);
  }
  append_frames_before(ClusterTime::max());
}

// Adds, in key form, the tiles of supplement that match none of segment.frames.
void add_frameless_tiles(Segment& segment, const Segment& supplement) {
  Segment joined{.frames = segment.frames, .tiles = supplement.tiles};
  for (const std::vector<std::size_t>& indexes : list_tile_indexes(joined)) {
    for (const std::size_t index : indexes) joined.tiles[index].clear();
  }
  std::set<FrameId> own_ids;
  for (const ArchivedFrame& tile : segment.tiles) own_ids.insert(tile[0]->frame_id);
  for (const ArchivedFrame& tile : joined.tiles) {
    if (!tile.empty() && !own_ids.contains(tile[0]->frame_id))
      segment.tiles.push_back(select_key_forms(tile));
  }
  std::erase(segment.tiles, ArchivedFrame());
  sort_tiles(segment.tiles);
}

std::vector<ArchivedFrame> merge_tiles(std::span<const Segment> recordings) {
  const SegmentKey& key = recordings.front().key;
  SegmentCutter cutter(key.stage);
  for (const Segment& recording : recordings) cutter.add_segment({.tiles = recording.tiles});
  std::vector<Segment> segments = cutter.cut_segments_with_both_forms(key.interval_index);
  return segments.empty() ? std::vector<ArchivedFrame>() : std::move(segments.back().tiles);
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
  Segment merged{.key = recordings.front().key, .tiles = merge_tiles(recordings)};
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
    for (const StageStamp& stamp : recording.stamps) add_stamp(merged.stamps, stamp);
  }
  for (const auto& [key, packet] : audio_packets) merged.audio_packets.push_back(packet);
  merged.off_air_times.assign(off_air_times.begin(), off_air_times.end());
  return select_stored_forms(std::move(merged));
}

Segment merge_supplement(const Segment& segment, Segment supplement) {
  const Duration frame_interval = estimate_frame_interval(segment, supplement);
  const SegmentSummary summary = summarize_segment(segment);
  std::array recordings = {segment, std::move(supplement)};
  // An inserted frame cuts the delta forms of segment that follow it off their reference.
  for (std::vector<ArchivedFrame>& frames = recordings[1].frames;; frames.pop_back()) {
    Segment merged = merge_segments(recordings, frame_interval);
    if (summarize_segment(merged).contains_recording(summary, frame_interval)) return merged;
    if (frames.empty()) return segment;
  }
}

Segment add_missing_media(Segment segment, const Segment& supplement) {
  const std::vector<ClusterTime> own_times = segment.list_capture_times();
  add_frameless_tiles(segment, supplement);
  add_missing_frames(segment, supplement);
  add_missing_audio(segment, supplement);
  for (const StageStamp& stamp : supplement.stamps) add_stamp(segment.stamps, stamp);
  std::set<ClusterTime> off_air_times(segment.off_air_times.begin(), segment.off_air_times.end());
  std::ranges::set_difference(supplement.off_air_times, own_times,
                              std::inserter(off_air_times, off_air_times.end()));
  const std::vector<ClusterTime> times = segment.list_capture_times();
  segment.off_air_times.clear();
  std::ranges::set_intersection(off_air_times, times, std::back_inserter(segment.off_air_times));
  return segment;
}

}  // namespace voxcast
