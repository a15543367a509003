#include "archive/replication/show_event_log.h"

#include <algorithm>

#include "archive/migration/legacy_history.h"
#include "archive/supplement.h"

namespace voxcast {
namespace {

bool is_deletion(const ShowEvent& event) { return event.kind == ShowEvent::Kind::Deletion; }

std::string format_signed_deletion(const ShowEvent& deletion) {
  return "deletion " + serialize_event(deletion);
}

}  // namespace

void ShowEventLog::set_membership(const Membership& membership) {
  has_encoder_ = std::ranges::count(membership.nodes, Role::Encoder, &NodeRecord::role) > 0;
  for (const auto* records : {&membership.stages, &membership.removed_stages}) {
    for (const StageRecord& record : *records) {
      if (std::exchange(stages_[record.name].record, record) == record) continue;
      for (const ShowEvent& event : list_command_events(record)) add_event(event);
    }
  }
}

void ShowEventLog::add_event(const ShowEvent& event) {
  Stage& stage = stages_[event.range.stage];
  if (!stage.events.insert(event).second) return;
  if (event.kind == ShowEvent::Kind::Stamp) {
    if (const auto stamp = parse_fields<StageStamp>(event.body)) add_stamp(stage.stamps, *stamp);
  } else if (event.kind == ShowEvent::Kind::Command) {
    if (const auto entry = parse_fields<StageEntry>(event.body); entry && entry->has_exact_time())
      add_stamp(stage.stamps, {entry->id, entry->command.time.time});
  }
}

void ShowEventLog::add_stamps(const StageName& stage, const std::vector<StageStamp>& stamps) {
  const StageName base_stage = get_base_stage(stage);
  for (const StageStamp& stamp : stamps) {
    const std::vector<StageStamp>& known_stamps = stages_[base_stage].stamps;
    const auto known = std::ranges::find(known_stamps, stamp.command_id, &StageStamp::command_id);
    if (known != known_stamps.end() && known->time <= stamp.time) continue;
    const ShowEvent event{{base_stage}, ShowEvent::Kind::Stamp, {}, serialize_fields(stamp)};
    add_event(event);
    // The stamp is saved now, since this node does not read the segment again after a restart.
    tasks_.start_task(save_event(event));
    tasks_.start_task(publish_event(event));
  }
}

void ShowEventLog::record_time(TimePoint now, std::optional<ClusterTime> cluster_time,
                               ClusterTime run_start_time) {
  for (auto& [name, stage] : stages_) {
    if (!stage.record) continue;
    const StageLog& log = get_stage_log(stage.record->log);
    for (const StageCommandId id : log.get_heads()) {
      const StageEntry& head = *log.find_entry(id);
      if (!head.has_exact_time() ||
          (cluster_time && head.command.time.time > *cluster_time + max_command_lead))
        stage.undated_commands.try_emplace(id, now);
    }
    if (!cluster_time) continue;
    for (const auto& [id, time] : std::exchange(stage.undated_commands, {})) {
      // Only an off-air command is dated back. A live command with too early a time would put
      // off-air captures on air.
      const StageEntry* entry = log.find_entry(id);
      const bool is_off_air = entry != nullptr && !entry->is_live();
      const ClusterTime earlier_time = std::max(*cluster_time - (now - time), run_start_time);
      add_stamps(name, {{id, is_off_air ? std::min(earlier_time, *cluster_time) : *cluster_time}});
    }
  }
}

Task<Status> ShowEventLog::commit_event(ShowEvent event) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await publish_event(event));
  add_event(event);
  co_return co_await save_event(event);
}

Task<Status> ShowEventLog::synchronize_stage(StageName stage) {
  Stage& state = stages_[stage];
  if (!state.is_loaded) {
    const auto saved_events = co_await store_.list_events(stage);
    VOXCAST_CO_RETURN_IF_ERROR(saved_events);
    for (const ShowEvent& event : *saved_events) add_event(event);
    state.saved_events.insert(saved_events->begin(), saved_events->end());
    state.is_loaded = true;
  }
  const auto listed_events = co_await read_authentic_events(stage);
  VOXCAST_CO_RETURN_IF_ERROR(listed_events);
  for (const ShowEvent& event : *listed_events) add_event(event);
  for (const ShowEvent& event : state.events) {
    if (!listed_events->contains(event)) VOXCAST_CO_RETURN_IF_ERROR(co_await publish_event(event));
    if (!state.saved_events.contains(event)) std::ignore = co_await save_event(event);
  }
  co_return Status();
}

Task<Result<std::set<ShowEvent>>> ShowEventLog::read_authentic_events(StageName stage) {
  Result<std::set<ShowEvent>> events = co_await manifest_.read_events(stage);
  if (!events || std::erase_if(*events, is_deletion) == 0) co_return events;
  const auto deletions = co_await manifest_.read_signed_deletions(stage);
  VOXCAST_CO_RETURN_IF_ERROR(deletions);
  std::map<Show, std::string>& verified = stages_[stage].verified_signatures;
  for (const auto& [show, signature] : *deletions) {
    const ShowEvent deletion{show, ShowEvent::Kind::Deletion};
    if (!verified.contains(show) || verified.at(show) != signature) {
      const auto signer = signer_.verify_text(format_signed_deletion(deletion), signature);
      if (!signer || signer->role != Role::Archive) continue;
      verified[show] = signature;
    }
    events->insert(deletion);
  }
  co_return events;
}

Task<Status> ShowEventLog::publish_event(ShowEvent event) {
  Result<std::string> signature = std::string();
  if (is_deletion(event)) signature = signer_.sign_text(format_signed_deletion(event));
  VOXCAST_CO_RETURN_IF_ERROR(signature);
  co_return co_await manifest_.add_event(event, *signature);
}

bool ShowEventLog::has_deletion(const IntervalRange& range) const {
  return stages_.contains(range.stage) &&
         std::ranges::any_of(stages_.at(range.stage).events, [&](const ShowEvent& event) {
           return is_deletion(event) && event.range.contains_interval(range.first_interval_index) &&
                  event.range.contains_interval(range.last_interval_index);
         });
}

std::set<ShowEvent> ShowEventLog::get_events(const StageName& stage) const {
  return stages_.contains(stage) ? stages_.at(stage).events : std::set<ShowEvent>();
}

StageHistory ShowEventLog::get_history(const StageName& stage,
                                       const std::vector<IntervalRange>& recorded_ranges) const {
  StageTimeline timeline = make_timeline(stage, get_events(stage));
  resolve_legacy_estimates(timeline, recorded_ranges);
  return StageHistory(std::move(timeline));
}

Task<Result<std::vector<ShowEvent>>> ShowEventLog::fetch_events(StageName stage) {
  Result<std::set<ShowEvent>> events = co_await manifest_.read_events(stage);
  VOXCAST_CO_RETURN_IF_ERROR(events);
  events->merge(get_events(stage));
  co_return std::vector(events->begin(), events->end());
}

Task<Result<StageTimeline>> ShowEventLog::fetch_timeline(StageName stage) {
  const auto events = co_await fetch_events(stage);
  VOXCAST_CO_RETURN_IF_ERROR(events);
  co_return make_timeline(stage, std::set(events->begin(), events->end()));
}

std::set<StageName> ShowEventLog::list_stages() const {
  std::set<StageName> names;
  for (const auto& [name, stage] : stages_) {
    if (!stage.events.empty()) names.insert(name);
  }
  return names;
}

StageTimeline ShowEventLog::make_timeline(const StageName& stage,
                                          const std::set<ShowEvent>& events) const {
  const auto state = stages_.find(stage);
  // Without an encoder, the current state implies no capture.
  const bool has_record = has_encoder_ && state != stages_.end() && state->second.record;
  return make_stage_timeline(stage, events, has_record ? &*state->second.record : nullptr);
}

Task<Status> ShowEventLog::save_event(ShowEvent event) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.write_event(event));
  stages_[event.range.stage].saved_events.insert(event);
  co_return Status();
}

}  // namespace voxcast
