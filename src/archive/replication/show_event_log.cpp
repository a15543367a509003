#include "archive/replication/show_event_log.h"

namespace voxcast {

Task<Status> ShowEventLog::delete_show(Show show) {
  const ShowEvent event{std::move(show), ShowEvent::Kind::Deletion};
  VOXCAST_CO_RETURN_IF_ERROR(co_await manifest_.add_event(event));
  add_event(event);
  // A full disk must not stop the deletion that frees it; synchronize_stage() tries again.
  std::ignore = co_await save_event(event);
  co_return Status();
}

Task<Status> ShowEventLog::synchronize_stage(StageName stage) {
  Stage& state = stages_[stage];
  if (!state.is_loaded) {
    const auto saved_events = co_await store_.list_events(stage);
    VOXCAST_CO_RETURN_IF_ERROR(saved_events);
    state.events.insert(saved_events->begin(), saved_events->end());
    state.saved_events.insert(saved_events->begin(), saved_events->end());
    state.is_loaded = true;
  }
  const auto listed_events = co_await manifest_.read_events(stage);
  VOXCAST_CO_RETURN_IF_ERROR(listed_events);
  state.events.insert(listed_events->begin(), listed_events->end());
  for (const ShowEvent& event : state.events) {
    if (!listed_events->contains(event))
      VOXCAST_CO_RETURN_IF_ERROR(co_await manifest_.add_event(event));
    if (!state.saved_events.contains(event)) std::ignore = co_await save_event(event);
  }
  co_return Status();
}

std::set<ShowEvent> ShowEventLog::get_events(const StageName& stage) const {
  return stages_.contains(stage) ? stages_.at(stage).events : std::set<ShowEvent>();
}

Task<Result<std::set<ShowEvent>>> ShowEventLog::fetch_events(StageName stage) {
  Result<std::set<ShowEvent>> events = co_await manifest_.read_events(stage);
  if (events) events->merge(get_events(stage));
  co_return events;
}

Task<Status> ShowEventLog::save_event(ShowEvent event) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await store_.write_event(event));
  stages_[event.range.stage].saved_events.insert(event);
  co_return Status();
}

}  // namespace voxcast
