#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "calibration/background_model.h"
#include "calibration/rig_correction.h"
#include "calibration/set_finder.h"
#include "core/time.h"

namespace voxcast {

// Prepares a rig's images for fusion: removes a camera's background, applies the correction that
// the encoders estimate, and crops a camera's view to the stage's volume.
class ImageCorrector {
 public:
  // Each is called after a change, with what the matching restore method takes.
  struct StateHandlers {
    std::function<void(const Bytes&)> save_correction = [](const Bytes&) {};
    std::function<void(const Bytes&)> save_background = [](const Bytes&) {};
  };

  void set_state_handlers(StateHandlers handlers) { handlers_ = std::move(handlers); }
  Status restore_correction(ByteSpan bytes);
  Status restore_background(ByteSpan bytes);

  void set_volume(const std::array<double, 3>& volume_m) { volume_m_ = volume_m; }
  // Ignores a correction whose version is not higher than the current one.
  void adopt_correction(const RigCorrection& correction);
  // The next camera images, which must show the empty stage, replace the background. The capture
  // fails unless they come within seconds, since performers may be on the stage later. What stands
  // in kept_areas does not become background.
  void start_background_capture(TimePoint now, std::vector<StageArea> kept_areas = {});

  const RigCorrection& get_correction() const { return correction_; }
  // "none", "incomplete" during or after a failed capture, "current", or "outdated" if the camera
  // has moved or sees more since its capture.
  const char* get_background_state() const;
  // Those of this process's last capture.
  const std::vector<SetObject>& get_set_objects() const { return set_objects_; }
  // Empty, unless no image with the camera's present calibration has had a sample in the volume.
  const std::string& get_view_error() const { return view_error_; }

  RigImage correct_camera_image(TimePoint now, const RigImage& image);

 private:
  void add_empty_stage_image(const RigImage& image);
  void check_view(const RigImage& image);
  bool is_background_outdated() const;
  void save_correction() const;

  StateHandlers handlers_;
  RigCorrection correction_;
  std::optional<std::array<double, 3>> volume_m_;
  std::optional<BackgroundModel> background_;
  bool is_background_outdated_ = false;  // The encoders have found the camera misaligned.
  float pose_shift_m_ = 0;               // Of the last image, against the background.
  bool is_view_wider_ = false;           // The same.
  std::optional<CameraCalibration> calibration_in_view_;
  std::string view_error_;
  std::optional<std::vector<RigImage>> empty_stage_images_;
  TimePoint capture_deadline_;
  std::vector<StageArea> kept_areas_;
  std::vector<SetObject> set_objects_;
};

}  // namespace voxcast
