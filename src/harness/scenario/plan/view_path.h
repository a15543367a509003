#pragma once

#include "delivery/viewer_report.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

struct Gaze {
  HeadPose pose;            // forward has length 1.
  int performer_index = 0;  // Whom the viewer watches or turns to.
};

// Where a viewer with a view stands and looks during one session. The result depends only on the
// plan, so the session and the scoring each follow a path of their own.
class ViewPath {
 public:
  // Requires viewer.view. plan and viewer must outlive the path.
  ViewPath(const Plan& plan, const ViewerPlan& viewer, std::size_t session_index);

  // time must not decrease from one call to the next.
  Gaze advance_to(RunTime time);

 private:
  using Vector = std::array<float, 3>;

  void schedule_scene_change(RunTime time);
  void choose_performer(RunTime time);
  void choose_position(RunTime time);
  Vector locate_watched_head(RunTime time) const;
  Vector get_direction(RunTime time) const;

  const Plan& plan_;
  const ViewerPlan& viewer_;
  ViewPlan view_;
  Random random_;
  const HeadLocator* heads_ = nullptr;  // Of the watched stage.
  Vector position_{};
  int performer_index_ = 0;
  RunTime turn_start_time_{};
  std::optional<Vector>
      turn_start_direction_;  // Absent if the viewer has not turned since it moved.
  RunTime dwell_end_time_{};
  RunTime scene_change_time_{};  // The next start of a segment, or stage switch.
  bool is_scene_change_cut_ = false;
};

}  // namespace voxcast
