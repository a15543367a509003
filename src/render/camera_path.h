#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <vector>

#include "core/result.h"
#include "render/stage_picture.h"

namespace voxcast {

struct CameraKeyframe {
  double time_s = 0;
  CameraView view;
};

// The camera moves smoothly through the keyframes, and never beyond two neighbors' values. Two
// keyframes at one time are a cut. Without keyframes, it keeps the performers in view.
struct CameraPath {
  std::vector<CameraKeyframe> keyframes;
  bool repeats = false;  // Otherwise the last view stays.
};

// The error names the file and the keyframe.
Result<CameraPath> load_camera_path(const std::filesystem::path& path);
Status validate_camera_path(const CameraPath& path);

// Gives the view for each frame of a video.
class CameraDirector {
 public:
  CameraDirector(CameraPath path, float aspect_ratio)
      : path_(std::move(path)), aspect_ratio_(aspect_ratio) {}

  // time_s counts from the video's start, and must not decrease. cloud may be null.
  CameraView select_view(double time_s, const StageCloud* cloud);

 private:
  CameraView follow_performers(double time_s, const StageCloud* cloud);

  CameraPath path_;
  float aspect_ratio_;
  double previous_time_s_ = 0;
  // The target and the distance, after one and after two low-pass filters.
  std::optional<std::array<Eigen::Vector4f, 2>> framing_;
};

}  // namespace voxcast
