#pragma once

#include "harness/scenario/plan/plan.h"

namespace voxcast {

enum class ViewerAction : std::uint8_t {
  Join,
  Leave,
  LeaveSilently,
  Pause,
  Resume,
  SwitchStage,
  ChangeAddress,
  Seek
};

struct ViewerStep {
  RunTime time;
  ViewerAction action;
  int stage_index = 0;           // SwitchStage only.
  double position_fraction = 0;  // Seek only.
};

// Returns what the viewer itself does during the run, in order of time.
std::vector<ViewerStep> list_viewer_steps(const ViewerPlan& viewer);

}  // namespace voxcast
