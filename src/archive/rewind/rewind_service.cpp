#include "archive/rewind/rewind_service.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/migration/legacy_history.h"
#include "archive/rewind/playable_show.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

// The other refreshes of a timeline ask the manifest only for its end.
constexpr std::uint64_t refreshes_per_full_check = 32;

}  // namespace

template <typename Value>
void RewindService::SharedOutcome<Value>::set_result(Result<Value> value) {
  result = std::move(value);
  for (const auto& resume : std::exchange(waiters, {})) resume({}, {});
}

template <typename Value>
Task<Result<Value>> RewindService::await_outcome(std::shared_ptr<SharedOutcome<Value>> outcome) {
  if (!outcome->result) {
    Completion<Status> completion;
    outcome->waiters.push_back(completion.make_callback());
    std::ignore = co_await completion;
  }
  co_return *outcome->result;
}

void RewindService::set_membership(const Membership& membership) {
  std::erase_if(stages_, [&](const auto& entry) {
    return std::ranges::count(membership.stages, entry.second.record) == 0;
  });
  for (const StageRecord& record : membership.stages) {
    if (record.allows_rewind) stages_[record.name].record = record;
  }
}

Task<Result<std::string>> RewindService::serve_request(std::string target, std::string body) {
  if (target == rewind_routes::read_part) {
    Result<PartKey> key = parse_fields<PartKey>(body);
    VOXCAST_CO_RETURN_IF_ERROR(key);
    co_return co_await read_part(*std::move(key));
  }
  if (target != rewind_routes::read_timeline)
    co_return make_error(ErrorCode::PermissionDenied, "role relay may not request " + target);
  const Result<StageName> name = parse_fields<StageName>(body);
  VOXCAST_CO_RETURN_IF_ERROR(name);
  const Result<SharedView> view = co_await get_view(*name);
  VOXCAST_CO_RETURN_IF_ERROR(view);
  co_return serialize_timeline((*view)->timeline);
}

Task<Result<RewindService::SharedView>> RewindService::get_view(StageName name) {
  if (!stages_.contains(name)) {
    co_return make_error(ErrorCode::PermissionDenied,
                         fmt::format("stage \"{}\" does not have rewind = true", name));
  }
  Stage& stage = stages_.at(name);
  auto outcome = stage.view;
  if (!outcome) {
    outcome = stage.view = std::make_shared<SharedOutcome<SharedView>>();
    timer_.start_timer(max_timeline_age, [this, name](TimePoint, const Error&) {
      if (stages_.contains(name)) stages_.at(name).view.reset();
    });
    tasks_.start_task(fetch_view(name, stage.refresh_count++ % refreshes_per_full_check == 0),
                      [outcome](Result<SharedView> view) { outcome->set_result(std::move(view)); });
  }
  co_return co_await await_outcome(outcome);
}

Task<Result<RewindService::SharedView>> RewindService::fetch_view(StageName name,
                                                                  bool checks_whole_show) {
  const auto events = co_await event_log_.fetch_events(name);
  VOXCAST_CO_RETURN_IF_ERROR(events);
  if (!stages_.contains(name))
    co_return make_error(ErrorCode::Unavailable, fmt::format("stage \"{}\" has changed", name));
  StageTimeline timeline =
      make_stage_timeline(name, {events->begin(), events->end()}, &stages_.at(name).record);
  if (std::optional<IntervalIndex> first_index = find_latest_show_boundary(timeline)) {
    const std::vector<IntervalRange> known_ranges = monitor_.get_coverage().list_ranges(name);
    // An interval may be reported a little after its successors.
    if (!checks_whole_show && !known_ranges.empty())
      first_index = std::max(
          *first_index,
          known_ranges[std::max<std::size_t>(known_ranges.size(), 2) - 2].last_interval_index);
    // This adds the reported intervals to the coverage.
    const Show remainder{name, *first_index, max_interval_index};
    VOXCAST_CO_RETURN_IF_ERROR(co_await catalog_.list_gaps(remainder));
  }
  std::vector<IntervalRange> deleted_ranges;
  for (const ShowEvent& event : *events) {
    if (event.kind == ShowEvent::Kind::Deletion) deleted_ranges.push_back(event.range);
  }
  const std::vector<IntervalRange> recorded_ranges = monitor_.get_coverage().list_ranges(name);
  resolve_legacy_estimates(timeline, recorded_ranges);
  auto view = std::make_shared<StageView>(StageView{StageHistory(std::move(timeline))});
  view->timeline = make_latest_timeline(view->history, recorded_ranges, deleted_ranges);
  co_return SharedView(std::move(view));
}

Task<Result<std::string>> RewindService::read_part(PartKey key) {
  const Result<SharedView> view = co_await get_view(key.stage);
  VOXCAST_CO_RETURN_IF_ERROR(view);
  // The relay's timeline may be from a node that is ahead of this one.
  if (key.on_air_ranges.empty() ||
      key.on_air_ranges != (*view)->timeline.list_segment_ranges(key.id.segment_index)) {
    co_return make_error(ErrorCode::Unavailable,
                         fmt::format("the timeline differs in interval {}", key.id.segment_index));
  }
  const std::uint32_t part_index = std::exchange(key.id.part_index, PartId::head_index);
  SharedSegment segment;
  if (const SharedSegment* cached = segments_.find_value(key)) {
    segment = *cached;
  } else {
    if (!reads_.contains(key)) {
      if (queued_reads_.size() >= max_queued_read_count)
        co_return make_error(ErrorCode::Unavailable, "too many segments are queued for relays");
      reads_[key] = std::make_shared<SharedOutcome<SharedSegment>>();
      queued_reads_.emplace_back(key, *view);
    }
    const auto outcome = reads_.at(key);
    start_queued_reads();
    const Result<SharedSegment> loaded = co_await await_outcome(outcome);
    VOXCAST_CO_RETURN_IF_ERROR(loaded);
    segment = *loaded;
  }
  if (segment->contains(part_index)) co_return segment->at(part_index);
  co_return make_error(ErrorCode::NotFound,
                       fmt::format("interval {} has no part {}", key.id.segment_index, part_index));
}

void RewindService::start_queued_reads() {
  while (!queued_reads_.empty() &&
         reads_.size() - queued_reads_.size() < max_concurrent_read_count) {
    const std::pair<PartKey, SharedView> read = std::move(queued_reads_.front());
    queued_reads_.pop_front();
    tasks_.start_task(load_segment(read.first, read.second),
                      [this, key = read.first](Result<SharedSegment> segment) {
                        reads_.extract(key).mapped()->set_result(std::move(segment));
                        start_queued_reads();
                      });
  }
}

Task<Result<RewindService::SharedSegment>> RewindService::load_segment(PartKey key,
                                                                       SharedView view) {
  const SegmentKey segment_key{key.stage, key.id.segment_index};
  const Result<SegmentId> id = co_await find_segment_id(segment_key);
  VOXCAST_CO_RETURN_IF_ERROR(id);
  const Result<SharedContents> contents = co_await replica_.read_segment(*id);
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  ++read_count_;
  auto pack = [contents = *contents, view, ranges = key.on_air_ranges]() -> Result<SharedSegment> {
    Result<Segment> segment = parse_segment(*contents);
    VOXCAST_RETURN_IF_ERROR(segment);
    view->history.correct_off_air_times(*segment);
    return std::make_shared<const PackedSegment>(pack_on_air_media(*std::move(segment), ranges));
  };
  const Result<SharedSegment> packed = co_await jobs_.run_job(std::move(pack));
  if (packed) segments_.insert_value(key, *packed, sum_part_sizes(**packed));
  co_return packed;
}

// A report never changes, so its hash can be kept.
Task<Result<SegmentId>> RewindService::find_segment_id(SegmentKey key) {
  if (segment_hashes_.find_value(key) == nullptr) {
    const auto ids = co_await catalog_.list_segments(key);
    VOXCAST_CO_RETURN_IF_ERROR(ids);
    for (const SegmentId& id : *ids) segment_hashes_.insert_value(id.key, id.hash, 1);
  }
  if (const std::uint64_t* hash = segment_hashes_.find_value(key)) co_return SegmentId{key, *hash};
  co_return make_error(ErrorCode::NotFound,
                       fmt::format("interval {} is not reported", key.interval_index));
}

}  // namespace voxcast
