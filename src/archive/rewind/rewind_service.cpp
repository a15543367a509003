#include "archive/rewind/rewind_service.h"

#include <algorithm>

#include <fmt/core.h>

#include "archive/migration/legacy_history.h"
#include "archive/rewind/playable_show.h"
#include "archive/storage/sealed_file.h"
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
  if (target == rewind_routes::read_parts) {
    Result<PartsQuery> query = parse_fields<PartsQuery>(body);
    VOXCAST_CO_RETURN_IF_ERROR(query);
    co_return co_await read_parts(*std::move(query));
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
  co_return co_await await_outcome(refresh_view(stages_.at(name)));
}

// Starts a fetch, unless one has started within max_timeline_age.
std::shared_ptr<RewindService::SharedOutcome<RewindService::SharedView>>
RewindService::refresh_view(Stage& stage) {
  if (stage.view) return stage.view;
  const StageName name = stage.record.name;
  auto outcome = stage.view = std::make_shared<SharedOutcome<SharedView>>();
  timer_.start_timer(max_timeline_age, [this, name](TimePoint, const Error&) {
    if (stages_.contains(name)) stages_.at(name).view.reset();
  });
  const auto set_view = [this, name, outcome](Result<SharedView> view) {
    if (view && stages_.contains(name)) {
      stages_.at(name).recent_view = *view;
      timer_.start_timer(timeline_lease_duration,
                         [this, name, view = *view](TimePoint, const Error&) {
                           if (stages_.contains(name) && stages_.at(name).recent_view == view)
                             stages_.at(name).recent_view.reset();
                         });
    }
    outcome->set_result(std::move(view));
  };
  tasks_.start_task(fetch_view(name, stage.refresh_count++ % refreshes_per_full_check == 0),
                    set_view);
  return outcome;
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

Task<Result<std::string>> RewindService::read_parts(PartsQuery query) {
  const PartKey& key = query.head_key;
  if (key.id.part_index != PartId::head_index ||
      std::ranges::adjacent_find(query.part_indexes, std::greater_equal()) !=
          query.part_indexes.end()) {
    co_return make_error(ErrorCode::InvalidInput,
                         "expected the key of a head, and part_indexes in increasing order");
  }
  const auto matches_key = [&key](const SharedView& view) {
    return view && !key.on_air_ranges.empty() &&
           key.on_air_ranges == view->timeline.list_segment_ranges(key.id.segment_index);
  };
  // The relay's lease decides whether viewers get the parts, so they need not wait for etcd.
  Result<SharedView> view = SharedView();
  if (const auto stage = stages_.find(key.stage); stage != stages_.end()) {
    view = stage->second.recent_view;
    refresh_view(stage->second);
  }
  if (!matches_key(*view)) view = co_await get_view(key.stage);
  VOXCAST_CO_RETURN_IF_ERROR(view);
  // The relay's timeline may be from a node that is ahead of this one.
  if (!matches_key(*view)) {
    co_return make_error(ErrorCode::Conflict,
                         fmt::format("the timeline differs in interval {}", key.id.segment_index));
  }
  const Result<SharedSegment> segment = co_await get_segment(key, query.priority, *view);
  VOXCAST_CO_RETURN_IF_ERROR(segment);
  std::vector<std::string_view> parts;
  for (const std::uint32_t index : query.part_indexes) {
    const auto part = (*segment)->find(index);
    parts.push_back(part == (*segment)->end() ? std::string_view() : part->second);
  }
  co_return serialize_part_list(parts);
}

Task<Result<RewindService::SharedSegment>> RewindService::get_segment(PartKey key,
                                                                      FetchPriority priority,
                                                                      SharedView view) {
  if (const SharedSegment* cached = segments_.find_value(key)) co_return *cached;
  queue_read(key, priority, std::move(view));
  const auto outcome = reads_.at(key).outcome;
  start_queued_reads();
  if (const auto read = reads_.find(key); read != reads_.end() && read->second.queue_position) {
    timer_.start_timer(
        queue_timeout, [this, key, weak_outcome = std::weak_ptr(outcome)](TimePoint, const Error&) {
          const auto read = reads_.find(key);
          if (read == reads_.end() || read->second.outcome != weak_outcome.lock() ||
              !read->second.queue_position)
            return;
          queued_reads_.erase(*read->second.queue_position);
          reads_.extract(read).mapped().outcome->set_result(
              make_error(ErrorCode::Unavailable, "too many segments are queued for relays"));
        });
  }
  co_return co_await await_outcome(outcome);
}

// Raises the priority of a read that is already queued.
void RewindService::queue_read(const PartKey& key, FetchPriority priority, SharedView view) {
  const auto [entry, is_new] = reads_.try_emplace(key);
  Read& read = entry->second;
  if (is_new) {
    read = {std::make_shared<SharedOutcome<SharedSegment>>(), std::move(view)};
  } else if (read.queue_position && priority < read.queue_position->first) {
    queued_reads_.erase(*read.queue_position);
  } else {
    return;
  }
  read.queue_position = {priority, queued_read_total_++};
  queued_reads_[*read.queue_position] = key;
}

void RewindService::start_queued_reads() {
  while (!queued_reads_.empty() &&
         reads_.size() - queued_reads_.size() < max_concurrent_read_count) {
    const PartKey key = std::move(queued_reads_.extract(queued_reads_.begin()).mapped());
    Read& read = reads_.at(key);
    read.queue_position.reset();
    tasks_.start_task(load_segment(key, read.view), [this, key](Result<SharedSegment> segment) {
      reads_.extract(key).mapped().outcome->set_result(std::move(segment));
      start_queued_reads();
    });
  }
}

Task<Result<RewindService::SharedSegment>> RewindService::load_segment(PartKey key,
                                                                       SharedView view) {
  const SegmentKey segment_key{key.stage, key.id.segment_index};
  const Result<SegmentId> id = co_await find_segment_id(segment_key);
  VOXCAST_CO_RETURN_IF_ERROR(id);
  Completion<Result<SharedContents>> file_read;
  disk_.read_file(get_segment_path(id->key, id->hash), file_read.make_callback());
  Result<SharedContents> contents = co_await file_read;
  Result<SharedSegment> packed = co_await pack_file(*id, std::move(contents), key, view);
  if (!packed) {
    // The replica may still have the segment in memory, and records a file as corrupt.
    contents = co_await replica_.read_segment(*id);
    packed = co_await pack_file(*id, std::move(contents), key, view);
  }
  VOXCAST_CO_RETURN_IF_ERROR(packed);
  ++read_count_;
  segments_.insert_value(key, *packed, sum_part_sizes(**packed));
  co_return packed;
}

Task<Result<RewindService::SharedSegment>> RewindService::pack_file(SegmentId id,
                                                                    Result<SharedContents> contents,
                                                                    PartKey key, SharedView view) {
  VOXCAST_CO_RETURN_IF_ERROR(contents);
  auto pack = [hash = id.hash, contents = *std::move(contents), view,
               ranges = key.on_air_ranges]() -> Result<SharedSegment> {
    if (compute_archive_hash(*contents) != hash)
      return make_error(ErrorCode::Corrupt, "the segment's file does not match its hash");
    Result<Segment> segment = parse_segment(*contents);
    VOXCAST_RETURN_IF_ERROR(segment);
    view->history.correct_off_air_times(*segment);
    return std::make_shared<const PackedSegment>(pack_on_air_media(*std::move(segment), ranges));
  };
  co_return co_await jobs_.run_job(std::move(pack));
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
