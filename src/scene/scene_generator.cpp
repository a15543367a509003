#include "scene/scene_generator.h"

#include "scene/camera/sample_shader.h"
#include "scene/camera/stage_backdrop.h"
#include "scene/show_timeline.h"
#include "scene/stage_lights.h"

namespace voxcast {
namespace scene {
namespace {

// A real camera's view of the floor has about this many times the samples of a performer.
constexpr double backdrop_sample_ratio = 6;
constexpr float empty_stage_focal_length = 250;

// Returns the focal length at which the rigs deliver the segment's share of points_per_frame,
// averaged over its poses. The covered pixels grow with the square of the focal length.
float choose_focal_length(const ShowTimeline& timeline, std::size_t segment_index) {
  constexpr float probe_focal_length = 250;
  constexpr int min_probe_count = 24;
  constexpr double max_probe_duration_s = 8;
  // A segment that is all confetti still needs pixels small enough to locate it.
  constexpr double min_surface_fraction = 0.02;

  const SceneDescription& description = timeline.get_description();
  const SceneSegment& segment = description.segments[segment_index];
  double duration_s = max_probe_duration_s;
  if (segment_index + 1 < description.segments.size()) {
    duration_s = std::min(duration_s, description.segments[segment_index + 1].at_s - segment.at_s);
  }
  const int frame_count = (min_probe_count + description.rig_count - 1) / description.rig_count;
  double pixel_count = 1;
  for (int probe = 0; probe < frame_count * description.rig_count; ++probe) {
    // Multiples of the golden ratio resonate neither with periodic motion nor with the pixel grid.
    const double fraction = std::fmod(probe * std::numbers::phi, 1);
    const double zoom = 1 + fraction;
    const RigCamera camera(description, probe % description.rig_count, zoom * probe_focal_length);
    VisibilityBuffer(timeline.build_mesh({segment_index, segment.at_s + duration_s * fraction}),
                     camera)
        .visit_pixels([&](auto...) { pixel_count += 1 / (zoom * zoom); });
  }
  const double valid_fraction = timeline.get_valid_fraction();
  const double target_count = description.points_per_frame * segment.point_multiplier *
                              std::max(1 - segment.particle_fraction, min_surface_fraction);
  const double area_ratio = target_count * frame_count / (pixel_count * valid_fraction);
  return std::max(1.0F, probe_focal_length * static_cast<float>(std::sqrt(area_ratio)));
}

}  // namespace
}  // namespace scene

class SceneGenerator::Implementation {
 public:
  explicit Implementation(SceneDescription description)
      : sensor_(Random(description.seed).derive_stream("sensor")),
        timeline_(std::move(description)) {
    for (std::size_t index = 0; index < timeline_.get_description().segments.size(); ++index) {
      focal_lengths_.push_back(scene::choose_focal_length(timeline_, index));
    }
  }

  const scene::ShowTimeline& get_timeline() const { return timeline_; }

  LabeledImage render_image(int rig_index, double time_s, const CameraErrors& errors,
                            bool has_ground_truth) const {
    const SceneDescription& description = timeline_.get_description();
    const scene::ShowInstant instant = timeline_.find_instant(time_s);
    const SceneSegment& segment = timeline_.get_segment(instant);
    const scene::RigCamera camera(description, rig_index, focal_lengths_[instant.segment_index]);
    std::vector<scene::IdealSample> samples;
    const double mean_sample_count =
        description.points_per_frame * segment.point_multiplier / description.rig_count;
    if (mean_sample_count > 0) {
      samples.reserve(static_cast<std::size_t>(1.5 * mean_sample_count));
      const scene::StageMesh mesh = timeline_.build_mesh(instant);
      const scene::StageLights lights(segment, instant.time_s);
      scene::VisibilityBuffer visibility(mesh, camera);
      scene::sample_particles(timeline_.build_particles(instant), camera, lights, visibility,
                              samples);
      scene::sample_surfaces(mesh, lights, visibility, samples);
      if (errors.has_floor) {
        scene::sample_backdrop(camera, description.volume_m,
                               scene::backdrop_sample_ratio * mean_sample_count, samples);
      }
    }
    return sensor_.measure_samples(samples, camera, description.get_sensor(rig_index), errors,
                                   rig_index, time_s, has_ground_truth);
  }

  std::vector<RigImage> render_empty_stage(int rig_index, const CameraErrors& errors,
                                           int image_count) const {
    const SceneDescription& description = timeline_.get_description();
    const scene::RigCamera camera(description, rig_index, scene::empty_stage_focal_length);
    std::vector<scene::IdealSample> samples;
    scene::sample_backdrop(camera, description.volume_m, max_rig_image_sample_count, samples);
    std::vector<RigImage> images;
    for (int index = 1; index <= image_count; ++index) {
      images.push_back(sensor_
                           .measure_samples(samples, camera, description.get_sensor(rig_index),
                                            errors, rig_index, -index, false)
                           .image);
    }
    return images;
  }

 private:
  scene::DepthSensor sensor_;
  scene::ShowTimeline timeline_;
  std::vector<float> focal_lengths_;  // One per segment.
};

SceneGenerator::SceneGenerator(SceneDescription description)
    : implementation_(std::make_shared<Implementation>(std::move(description))) {}

RigImage SceneGenerator::render_image(int rig_index, double time_s,
                                      const CameraErrors& errors) const {
  return implementation_->render_image(rig_index, time_s, errors, false).image;
}

std::vector<RigImage> SceneGenerator::render_empty_stage(int rig_index, const CameraErrors& errors,
                                                         int image_count) const {
  return implementation_->render_empty_stage(rig_index, errors, image_count);
}

LabeledImage SceneGenerator::render_labeled_image(int rig_index, double time_s) const {
  return implementation_->render_image(rig_index, time_s, {}, true);
}

std::vector<RigImage> SceneGenerator::render_all_images(double time_s) const {
  std::vector<RigImage> images;
  for (int rig_index = 0; rig_index < get_description().rig_count; ++rig_index) {
    images.push_back(render_image(rig_index, time_s));
  }
  return images;
}

PointCloud SceneGenerator::get_particles(double time_s) const {
  const scene::ShowTimeline& timeline = implementation_->get_timeline();
  return timeline.build_particles(timeline.find_instant(time_s));
}

bool SceneGenerator::is_strobe_lit(double time_s) const {
  const scene::ShowTimeline& timeline = implementation_->get_timeline();
  const scene::ShowInstant instant = timeline.find_instant(time_s);
  return scene::is_strobe_lit(timeline.get_segment(instant), instant.time_s);
}

const SceneDescription& SceneGenerator::get_description() const {
  return implementation_->get_timeline().get_description();
}

}  // namespace voxcast
