#pragma once

#include <memory>
#include <vector>

#include "core/rig_image.h"
#include "scene/scene_description.h"

namespace voxcast {

enum class SampleLabel : std::uint8_t { Surface, Outlier, Particle };

// An image with the ground truth of each of its samples, in sample order.
struct LabeledImage {
  RigImage image;
  std::vector<SampleLabel> labels;
  PointCloud noise_free_points;  // Without depth noise, color noise or calibration error.
};

// Errors that a rig must remove, and that the ground truth of a LabeledImage therefore lacks.
struct CameraErrors {
  bool has_floor = false;       // The camera also sees a floor and a rear wall.
  double depth_bias_mm = 0;     // Amplitude of a fixed depth error that is smooth across the image.
  double color_gain_error = 0;  // Each channel's gain differs from 1 by up to this much.
};

// Renders what each rig captures of a synthetic show. Every result depends only on the description
// and the arguments, and every method may be called from several threads at once. time_s is the
// scene time, at least 0; rig_index is in [0, rig_count).
class SceneGenerator {
 public:
  // Takes a few milliseconds per segment.
  explicit SceneGenerator(SceneDescription description);

  RigImage render_image(int rig_index, double time_s, const CameraErrors& errors = {}) const;
  // Returns images of the floor and the rear wall alone, at a fixed focal length.
  std::vector<RigImage> render_empty_stage(int rig_index, const CameraErrors& errors,
                                           int image_count) const;
  // Returns render_image() of every rig.
  std::vector<RigImage> render_all_images(double time_s) const;
  // The image equals that of render_image().
  LabeledImage render_labeled_image(int rig_index, double time_s) const;

  // Returns the center of every confetti particle. All are inside the volume.
  PointCloud get_particles(double time_s) const;
  // False only during the dark phase of a strobe.
  bool is_strobe_lit(double time_s) const;
  const SceneDescription& get_description() const;

 private:
  class Implementation;
  std::shared_ptr<const Implementation> implementation_;  // Copies share it.
};

}  // namespace voxcast
