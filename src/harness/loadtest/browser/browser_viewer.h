#pragma once

#include "harness/loadtest/browser/browser_link.h"
#include "harness/loadtest/browser/chromium.h"
#include "harness/loadtest/browser/page_probe.h"
#include "harness/loadtest/browser/page_recorder.h"
#include "harness/scenario/plan/view_path.h"
#include "harness/scenario/viewer/viewer_steps.h"

namespace voxcast {

struct BrowserViewerOptions {
  int viewer_index = 0;
  std::string ticket;
  std::vector<std::string> page_origins;  // Tried in this order.
  BrowserTransport transport = BrowserTransport::Srtp;
  std::filesystem::path profile_directory;
};

// One viewer of a plan as a Chromium that opens a tab for each session. Call it from one thread.
class BrowserViewer {
 public:
  BrowserViewer(const Plan& plan, BrowserLink& link, BrowserViewerOptions options);

  // Call in the link's network namespace.
  Status start_browser();
  // Returns at the end of the timeline, or once it is stopped.
  Status run_timeline(const std::stop_token& stop_token, TimePoint time_zero);
  const ViewerRecord& get_record() const { return record_; }

 private:
  Status execute_step(const ViewerStep& step);
  Status open_tab();
  void join_show(RunTime now);
  Status leave_show(RunTime now, bool is_silent);
  void load_page(RunTime now);
  void switch_stage(RunTime now, int stage_index);
  void send_head_pose(RunTime now);
  void handle_event(const std::string& method, const nlohmann::json& parameters);

  const Plan& plan_;
  const ViewerPlan& viewer_;
  BrowserLink& link_;
  BrowserViewerOptions options_;
  Chromium chromium_;
  std::string tab_id_;
  std::string tab_session_id_;
  Duration wall_time_zero_{};  // Since the Unix epoch.
  int pause_count_ = 0;

  // Of the current session.
  int first_stage_index_ = 0;
  std::size_t load_attempt_count_ = 0;
  RunTime reload_time_ = infinite_run_time;  // Unless the page's client starts before.
  RunTime leave_time_{};
  ViewerRecord record_;
  std::optional<PageRecorder> recorder_;
  std::optional<ViewPath> view_path_;
};

}  // namespace voxcast
