#pragma once

#include <optional>

#include "calibration/background_model.h"
#include "scene/scene_generator.h"

namespace voxcast {

// A generated camera with errors, whose rig has captured the empty stage if it sees a floor.
class SceneCamera {
 public:
  SceneCamera(const SceneGenerator& scene, int rig_index, const CameraErrors& errors)
      : scene_(scene), rig_index_(rig_index), errors_(errors) {
    if (!errors.has_floor) return;
    background_ = BackgroundModel::from_empty_stage(
        scene.render_empty_stage(rig_index, errors, BackgroundModel::recommended_image_count));
  }

  // Returns the image without its background, but with its depth bias and color gains. Thread-safe.
  RigImage capture_image(double time_s) const {
    RigImage image = scene_.render_image(rig_index_, time_s, errors_);
    if (!background_) return image;
    return crop_to_volume(background_->remove_background(image), scene_.get_description().volume_m);
  }

 private:
  SceneGenerator scene_;
  int rig_index_;
  CameraErrors errors_;
  std::optional<BackgroundModel> background_;
};

}  // namespace voxcast
