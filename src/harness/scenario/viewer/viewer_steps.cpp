#include "harness/scenario/viewer/viewer_steps.h"

namespace voxcast {

std::vector<ViewerStep> list_viewer_steps(const ViewerPlan& viewer) {
  std::vector<ViewerStep> steps;
  for (const ViewerEvent& event : viewer.events) {
    const Interval interval = event.ramp.interval;
    if (event.kind == EventKind::StageSwitch) {
      steps.push_back({interval.begin, ViewerAction::SwitchStage, event.stage_index});
    } else if (event.kind == EventKind::AddressChange) {
      steps.push_back({interval.begin, ViewerAction::ChangeAddress});
    } else if (event.kind == EventKind::ViewerPause) {
      steps.push_back({interval.begin, ViewerAction::Pause});
      steps.push_back({interval.end, ViewerAction::Resume});
    }
  }
  for (const SessionPlan& session : viewer.sessions) {
    steps.push_back({session.interval.begin, ViewerAction::Join});
    steps.push_back({session.interval.end,
                     session.is_leave_silent ? ViewerAction::LeaveSilently : ViewerAction::Leave});
  }
  for (const SeekPlan& seek : viewer.seeks)
    steps.push_back({seek.time, ViewerAction::Seek, 0, seek.position_fraction});
  std::ranges::stable_sort(steps, {}, &ViewerStep::time);
  return steps;
}

}  // namespace voxcast
