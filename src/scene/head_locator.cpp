#include "scene/head_locator.h"

#include "scene/show_timeline.h"

namespace voxcast {

HeadLocator::HeadLocator(SceneDescription description)
    : timeline_(std::make_shared<scene::ShowTimeline>(std::move(description))) {}

int HeadLocator::count_performers(double time_s) const {
  return timeline_->get_segment(timeline_->find_instant(time_s)).performer_count;
}

std::array<float, 3> HeadLocator::locate_head(int performer_index, double time_s) const {
  scene::Vector3 center(0, 1.68F, 0.005F);  // In the rest pose.
  const scene::ShowInstant instant = timeline_->find_instant(time_s);
  if (performer_index < timeline_->get_segment(instant).performer_count) {
    const scene::Pose pose = timeline_->compute_blended_pose(instant, performer_index);
    center = scene::compute_bone_transforms(pose)[scene::Head] * center;
  }
  return {center.x(), center.y(), center.z()};
}

}  // namespace voxcast
