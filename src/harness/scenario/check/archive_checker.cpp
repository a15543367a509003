#include "harness/scenario/check/archive_checker.h"

#include <algorithm>

#include "archive/tiled_frame.h"
#include "control/log/stage_log.h"

namespace voxcast {
namespace {

// The rigs' timestamps of one capture differ by less than a frame interval.
constexpr Duration max_timestamp_distance = 50ms;

// Describes the frames of segment that agree with the live stream, as a report must.
std::vector<FrameRecord> describe_intact_frames(const Segment& segment,
                                                const LiveStreamHashes& live_hashes) {
  const auto differs_from_live = [&](const ArchivedFrame& layers) {
    return std::ranges::any_of(
        layers, [&](const SharedLayer& layer) { return live_hashes.differs_from(*layer); });
  };
  const std::vector<TiledFrame> frames = join_tiles(segment);
  const std::vector<FrameRecord> all_records = make_frame_records(segment);
  std::vector<FrameRecord> records;
  for (std::size_t index = 0; index < frames.size(); ++index) {
    if (!differs_from_live(frames[index].layers) &&
        std::ranges::none_of(frames[index].tiles, differs_from_live))
      records.push_back(all_records[index]);
  }
  return records;
}

}  // namespace

void ArchiveChecker::add_report(RunTime now, const SegmentRecord& record) {
  ReportedSegment& reported =
      segments_
          .try_emplace(record.key,
                       ReportedSegment{record, now, std::vector<bool>(record.frames.size())})
          .first->second;
  for (std::size_t index = 0; index < reported.record.frames.size(); ++index) {
    if (std::ranges::count(record.frames, reported.record.frames[index]) == 0) {
      reported.is_frame_mismatched[index] = true;
    }
  }
}

void ArchiveChecker::check_replay(const SegmentKey& key, const Segment* segment,
                                  bool is_final_replay) {
  ReportedSegment& reported = segments_.at(key);
  reported.is_in_final_replay |= is_final_replay;
  if (is_final_replay && segment != nullptr) {
    reported.marks = {
        .key = key, .off_air_times = segment->off_air_times, .stamps = segment->stamps};
    for (const ArchivedFrame& frame : segment->frames)
      reported.marks.audio_packets.push_back({.capture_time = get_capture_time(frame)});
  }
  std::vector<FrameRecord> replayed_frames;
  if (segment) replayed_frames = describe_intact_frames(*segment, live_hashes_);
  for (std::size_t index = 0; index < reported.record.frames.size(); ++index) {
    if (std::ranges::count(replayed_frames, reported.record.frames[index]) == 0) {
      reported.is_frame_mismatched[index] = true;
    }
  }
}

void ArchiveChecker::set_stage_events(const StageName& stage,
                                      const std::vector<ShowEvent>& events) {
  std::vector<StageEntry> entries;
  for (const ShowEvent& event : events) {
    if (event.kind == ShowEvent::Kind::Command)
      entries.push_back(*parse_fields<StageEntry>(event.body));
  }
  StageRecord record{stage};
  apply_stage_commands(record, std::move(entries));
  histories_.emplace(stage, make_stage_timeline(stage, {events.begin(), events.end()}, &record));
}

std::vector<SegmentKey> ArchiveChecker::list_reported_keys() const {
  std::vector<SegmentKey> keys;
  keys.reserve(segments_.size());
  for (const auto& [key, reported] : segments_) keys.push_back(key);
  return keys;
}

std::optional<SegmentKey> ArchiveChecker::find_next_reported_key(const SegmentKey& key) const {
  const auto next = segments_.upper_bound(key);
  if (next == segments_.end() || next->first.stage != key.stage) return std::nullopt;
  return next->first;
}

std::vector<Duration> ArchiveChecker::list_detail_gaps(const StageName& stage) const {
  std::vector<Duration> gaps;
  std::optional<ClusterTime> detail_time;
  bool is_in_gap = false;
  for (const auto& [key, reported] : segments_) {
    if (key.stage != stage) continue;
    for (const FrameRecord& frame : reported.record.frames) {
      if (frame.layer_count > 1 && is_in_gap && detail_time)
        gaps.push_back(frame.capture_time - *detail_time);
      if (frame.layer_count > 1) detail_time = frame.capture_time;
      is_in_gap = frame.layer_count == 1;
    }
  }
  return gaps;
}

std::vector<ArchivedFrameRecord> ArchiveChecker::make_frame_records(
    const StageName& stage, std::span<const CaptureRecord> captures, RunTime timeline_end) const {
  std::vector<ArchivedFrameRecord> records;
  for (const CaptureRecord& capture : captures) records.push_back({.capture_time = capture.time});
  for (const auto& [key, reported] : segments_) {
    if (key.stage != stage) continue;
    Segment marks = reported.marks;
    if (histories_.contains(stage)) histories_.at(stage).correct_off_air_times(marks);
    for (std::size_t index = 0; index < reported.record.frames.size(); ++index) {
      const FrameRecord& frame = reported.record.frames[index];
      const bool is_mismatched =
          reported.is_frame_mismatched[index] || !reported.is_in_final_replay;
      if (const CaptureRecord* capture =
              find_nearest_capture(captures, frame.capture_time, max_timestamp_distance)) {
        ArchivedFrameRecord& record = records[capture - captures.data()];
        record.is_reported |= reported.report_time <= timeline_end + archive_report_grace_period;
        record.is_complete |= frame.layer_count == frame.full_layer_count;
        record.is_mismatched |= is_mismatched;
        if (histories_.contains(stage))
          record.is_exported =
              record.is_exported.value_or(false) || !marks.is_off_air(frame.capture_time);
      } else if (is_mismatched) {
        records.push_back({.is_mismatched = true});
      }
    }
  }
  return records;
}

std::size_t ArchiveChecker::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& entry : segments_) {
    size += sizeof(entry) + entry.second.record.frames.capacity() * sizeof(FrameRecord);
  }
  return size;
}

}  // namespace voxcast
