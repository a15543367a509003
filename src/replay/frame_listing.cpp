#include "replay/frame_listing.h"

#include "replay/supplement_index.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration supplement_poll_interval = 2s;

std::vector<ListedFrame> list_frames(const std::vector<FrameRecord>& reported_frames,
                                     const std::vector<FrameRecord>& added_frames) {
  std::vector<ListedFrame> frames;
  frames.reserve(reported_frames.size() + added_frames.size());
  for (const FrameRecord& frame : reported_frames) frames.push_back({frame, false});
  for (const FrameRecord& frame : added_frames) frames.push_back({frame, true});
  std::ranges::sort(frames, {}, &FrameRecord::capture_time);
  return frames;
}

// Supplements are in no node's feed of reports, so a follower polls the manifest for them.
class SupplementFollower {
 public:
  SupplementFollower(ArchiveReader& reader, const FrameVisitor& visit)
      : reader_(reader), visit_(visit) {}

  void handle_report(const SegmentKey& key) {
    IntervalIndex& first_index =
        first_indexes_.emplace(key.stage, key.interval_index).first->second;
    first_index = std::min(first_index, key.interval_index);
  }

  // A failed read is repeated by the next poll.
  Status poll_supplements() {
    if (get_monotonic_time() < next_poll_time_) return {};
    for (const auto& [stage, first_index] : first_indexes_) {
      const auto supplements =
          SupplementIndex::fetch(reader_, {stage, get_interval_start(first_index)});
      if (!supplements) break;
      for (const auto& [index, ids] : supplements->get_ids())
        VOXCAST_RETURN_IF_ERROR(visit_new_frames(*supplements, {stage, index}, ids.size()));
    }
    next_poll_time_ = get_monotonic_time() + supplement_poll_interval;
    return {};
  }

 private:
  struct VisitedInterval {
    std::size_t supplement_count = 0;
    std::vector<FrameRecord> frames;
  };

  Status visit_new_frames(const SupplementIndex& supplements, const SegmentKey& key,
                          std::size_t supplement_count) {
    VisitedInterval& visited = visited_intervals_[key];
    if (visited.supplement_count == supplement_count) return {};
    auto frames = supplements.list_added_frames(reader_, key);
    if (!frames) return {};
    const VisitedInterval previous = std::exchange(visited, {supplement_count, *frames});
    std::erase_if(*frames, [&](const FrameRecord& frame) {
      return std::ranges::count(previous.frames, frame) > 0;
    });
    return visit_(key.stage, list_frames({}, *frames));
  }

  ArchiveReader& reader_;
  const FrameVisitor& visit_;
  std::map<StageName, IntervalIndex> first_indexes_;  // Of the reports so far.
  std::map<SegmentKey, VisitedInterval> visited_intervals_;
  TimePoint next_poll_time_;
};

}  // namespace

Status visit_frames(ArchiveReader& reader, const ReplayRange& range, const FrameVisitor& visit) {
  const Result<SupplementIndex> supplements = SupplementIndex::fetch(reader, range);
  VOXCAST_RETURN_IF_ERROR(supplements);
  return reader.visit_records(range, [&](const SegmentRecord& record) -> Status {
    const auto added_frames = supplements->list_added_frames(reader, record.key);
    VOXCAST_RETURN_IF_ERROR(added_frames);
    std::vector<ListedFrame> frames = list_frames(record.frames, *added_frames);
    std::erase_if(
        frames, [&](const ListedFrame& frame) { return !range.contains_time(frame.capture_time); });
    return visit(range.stage, frames);
  });
}

Status follow_frames(ArchiveReader& reader, const std::optional<StageName>& stage,
                     Duration duration, const FrameVisitor& visit) {
  SupplementFollower supplements(reader, visit);
  const auto visit_report = [&](const SegmentRecord& record) -> Status {
    if (stage.value_or(record.key.stage) != record.key.stage) return {};
    supplements.handle_report(record.key);
    return visit(record.key.stage, list_frames(record.frames, {}));
  };
  return reader.follow_reports(duration, visit_report,
                               [&] { return supplements.poll_supplements(); });
}

}  // namespace voxcast
