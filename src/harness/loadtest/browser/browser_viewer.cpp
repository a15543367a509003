#include "harness/loadtest/browser/browser_viewer.h"

#include <csignal>

#include <fmt/core.h>

#include "runtime/clock.h"

namespace voxcast {
namespace {

// After this long without a running client, the viewer opens the page of its next relay.
constexpr Duration page_load_timeout = 8s;
constexpr Duration stop_check_interval = 200ms;
constexpr Duration head_pose_interval = 33ms;

}  // namespace

BrowserViewer::BrowserViewer(const Plan& plan, BrowserLink& link, BrowserViewerOptions options)
    : plan_(plan),
      viewer_(plan.viewers[options.viewer_index]),
      link_(link),
      options_(std::move(options)),
      chromium_(std::bind_front(&BrowserViewer::handle_event, this)),
      record_{.viewer_index = options_.viewer_index} {}

Status BrowserViewer::start_browser() {
  VOXCAST_RETURN_IF_ERROR(chromium_.start_process(options_.profile_directory));
  return open_tab();
}

Status BrowserViewer::run_timeline(const std::stop_token& stop_token, TimePoint time_zero) {
  const auto wall_time = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  wall_time_zero_ = wall_time.time_since_epoch() + (time_zero - get_monotonic_time());
  std::vector<ViewerStep> steps = list_viewer_steps(viewer_);
  std::erase_if(steps, [&](const ViewerStep& step) { return step.time > plan_.duration; });
  RunTime next_priority_time = -infinite_run_time;
  for (auto step = steps.begin(); step != steps.end() && !stop_token.stop_requested();) {
    const RunTime now = get_monotonic_time() - time_zero;
    if (now >= reload_time_) load_page(now);
    if (now >= next_priority_time) {
      chromium_.raise_priority();  // It stands for a device that does not share its CPU with nodes.
      next_priority_time = viewer_.view ? now + stop_check_interval : now;
    }
    send_head_pose(now);
    const RunTime wait_end =
        std::min(step->time, now + (viewer_.view ? head_pose_interval : stop_check_interval));
    Status status = now >= step->time ? execute_step(*step++)
                                      : chromium_.handle_events_until(time_zero + wait_end);
    if (status) continue;
    if (recorder_)
      recorder_->finish_session(std::min(get_monotonic_time() - time_zero, leave_time_));
    return status;
  }
  return {};
}

Status BrowserViewer::execute_step(const ViewerStep& step) {
  using enum ViewerAction;
  switch (step.action) {
    case Join:
      join_show(step.time);
      break;
    case Leave:
    case LeaveSilently:
      return leave_show(step.time, step.action == LeaveSilently);
    case Pause:
      if (++pause_count_ == 1) chromium_.send_signal(SIGSTOP);
      break;
    case Resume:
      if (--pause_count_ == 0) chromium_.send_signal(SIGCONT);
      break;
    case SwitchStage:
      if (recorder_ && reload_time_ == infinite_run_time) switch_stage(step.time, step.stage_index);
      break;
    case Seek:  // Browser viewers are live.
      break;
    case ChangeAddress:
      link_.change_address();
  }
  return {};
}

Status BrowserViewer::open_tab() {
  const auto tab = chromium_.call_method("", "Target.createTarget", {{"url", "about:blank"}});
  VOXCAST_RETURN_IF_ERROR(tab);
  tab_id_ = tab->at("targetId");
  const auto session = chromium_.call_method("", "Target.attachToTarget",
                                             {{"targetId", tab_id_}, {"flatten", true}});
  VOXCAST_RETURN_IF_ERROR(session);
  tab_session_id_ = session->at("sessionId");
  VOXCAST_RETURN_IF_ERROR(chromium_.call_method(tab_session_id_, "Page.enable"));
  VOXCAST_RETURN_IF_ERROR(chromium_.call_method(tab_session_id_, "Runtime.enable"));
  VOXCAST_RETURN_IF_ERROR(
      chromium_.call_method(tab_session_id_, "Runtime.addBinding", {{"name", probe_binding_name}}));
  VOXCAST_RETURN_IF_ERROR(chromium_.call_method(tab_session_id_,
                                                "Page.addScriptToEvaluateOnNewDocument",
                                                {{"source", make_page_probe(options_.transport)}}));
  return {};
}

void BrowserViewer::join_show(RunTime now) {
  leave_time_ = viewer_.sessions.at(record_.sessions.size()).interval.end;
  if (viewer_.view) view_path_.emplace(plan_, viewer_, record_.sessions.size());
  recorder_.emplace(now, plan_, record_);
  load_attempt_count_ = 0;
  first_stage_index_ = viewer_.get_stage_index(now);
  load_page(now);
}

Status BrowserViewer::leave_show(RunTime now, bool is_silent) {
  reload_time_ = infinite_run_time;
  if (is_silent) link_.change_address();
  chromium_.send_signal(SIGCONT);
  // The page's earlier events arrive before this result. A page that is still loading has none.
  std::ignore =
      chromium_.call_method(tab_session_id_, "Runtime.evaluate", {{"expression", "0"}}, 1s);
  recorder_->finish_session(now);
  recorder_.reset();
  VOXCAST_RETURN_IF_ERROR(chromium_.call_method("", "Target.closeTarget", {{"targetId", tab_id_}}));
  return now < plan_.duration ? open_tab() : Status();
}

void BrowserViewer::load_page(RunTime now) {
  const std::string& origin =
      options_.page_origins[load_attempt_count_ % options_.page_origins.size()];
  // Without the query, a second attempt at one origin would only move to the fragment.
  const std::string url = fmt::format("{}/?{}#ticket={}&stage={}", origin, ++load_attempt_count_,
                                      options_.ticket, plan_.stages[first_stage_index_].name);
  chromium_.send_command(tab_session_id_, "Page.navigate", {{"url", url}});
  reload_time_ = now + page_load_timeout;
}

void BrowserViewer::switch_stage(RunTime now, int stage_index) {
  recorder_->switch_stage(now, stage_index);
  const nlohmann::json name = plan_.stages[stage_index].name;
  chromium_.send_command(
      tab_session_id_, "Runtime.evaluate",
      {{"expression", fmt::format("{}({})", probe_switch_stage_name, name.dump())}});
}

void BrowserViewer::send_head_pose(RunTime now) {
  if (!view_path_ || !recorder_ || reload_time_ != infinite_run_time || pause_count_ > 0) return;
  const HeadPose pose = view_path_->advance_to(now).pose;
  const nlohmann::json argument = {{"position", pose.position},
                                   {"forward", pose.forward},
                                   {"fieldOfViewRad", pose.field_of_view_rad},
                                   {"pixelsPerRadian", pose.pixels_per_radian}};
  chromium_.send_command(
      tab_session_id_, "Runtime.evaluate",
      {{"expression", fmt::format("{}({})", probe_set_head_pose_name, argument.dump())}});
}

void BrowserViewer::handle_event(const std::string& method, const nlohmann::json& parameters) {
  if (method != "Runtime.bindingCalled" || !recorder_) return;
  const auto event = nlohmann::json::parse(parameters.at("payload").get<std::string>());
  const RunTime time = from_milliseconds(event.at("timeMs").get<double>()) - wall_time_zero_;
  if (time >= leave_time_) return;
  recorder_->handle_event(time, event);
  const bool was_loading = std::exchange(reload_time_, infinite_run_time) != infinite_run_time;
  if (was_loading && viewer_.get_stage_index(time) != first_stage_index_)
    switch_stage(time, viewer_.get_stage_index(time));
}

}  // namespace voxcast
