#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>

#include "calibration/rig_correction.h"
#include "calibration/rig_defect_detector.h"
#include "core/identity.h"

namespace voxcast {

struct CalibrationView {
  NodeName rig_name;
  const RigImage* image;
  RigCorrection correction;  // The rig has already applied it to image.
  bool is_cropped = false;   // image has only the samples of a tile.
};

struct RigCalibration {
  // It has a higher version than the view's if the difference is worth a change of the picture.
  RigCorrection correction;
  // The median distance to the other rigs' surfaces. Absent if they overlap too little.
  std::optional<double> surface_distance_m;
  RigDefect defect = RigDefect::None;
};

// Estimates each rig's pose error, depth bias and color gains from the surfaces that several rigs
// see, over a sequence of frames.
class RigCalibrator {
 public:
  RigCalibrator();
  ~RigCalibrator();

  // views are simultaneous. Those with an orthographic image are ignored.
  std::map<NodeName, RigCalibration> add_frame(std::span<const CalibrationView> views);
  // True for the first frames, and while a rig seems to have moved: frames should come sooner then.
  bool is_converging() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
