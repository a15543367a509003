#pragma once

#include "core/points.h"
#include "scene/performer/choreography.h"
#include "scene/stage_mesh.h"

namespace voxcast::scene {

// A time within one cycle of the timeline, and the segment that contains it.
struct ShowInstant {
  std::size_t segment_index;
  double time_s;
};

// Determines what is on the stage at any time: the performers, the set and the confetti.
class ShowTimeline {
 public:
  explicit ShowTimeline(SceneDescription description);

  const SceneDescription& get_description() const { return description_; }
  const SceneSegment& get_segment(ShowInstant instant) const {
    return description_.segments[instant.segment_index];
  }

  // Returns the mean share of the covered pixels that yield a sample; at least 0.1.
  double get_valid_fraction() const;
  ShowInstant find_instant(double scene_time_s) const;
  Pose compute_blended_pose(ShowInstant instant, int performer_index) const;
  StageMesh build_mesh(ShowInstant instant) const;
  // Returns the confetti with its unlit colors. Each rig sees a particle as one pixel.
  PointCloud build_particles(ShowInstant instant) const;

 private:
  Random get_performer_stream(std::size_t segment_index, int performer_index) const;
  StageMesh build_set(std::size_t segment_index) const;

  SceneDescription description_;
  std::vector<int> cut_counts_;  // Scene cuts up to and including each segment.
  std::vector<StageMesh> sets_;  // By segment.
  std::array<std::vector<BodyPart>, 2> bodies_ = {make_body(false), make_body(true)};
  std::vector<BodyPart> microphone_stand_ = make_microphone_stand();
};

}  // namespace voxcast::scene
