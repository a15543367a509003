#pragma once

#include <memory>

#include "scene/scene_description.h"

namespace voxcast {
namespace scene {
class ShowTimeline;
}

// Finds the performers' heads in a synthetic show, without rendering it. Thread-safe; copies share
// their data.
class HeadLocator {
 public:
  HeadLocator() : HeadLocator(SceneDescription()) {}
  explicit HeadLocator(SceneDescription description);

  int count_performers(double time_s) const;
  // Returns the center of the head in stage coordinates. If the stage has no such performer at
  // time_s, returns the position of a head behind the microphone stand.
  std::array<float, 3> locate_head(int performer_index, double time_s) const;

 private:
  std::shared_ptr<const scene::ShowTimeline> timeline_;
};

}  // namespace voxcast
