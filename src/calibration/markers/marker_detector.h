#pragma once

#include <array>
#include <memory>
#include <optional>

#include "calibration/camera_geometry.h"
#include "calibration/markers/marker_board.h"

namespace voxcast {

// The centers of the board's markers in camera coordinates, by marker id.
using MarkerPositions = std::array<std::optional<Position3>, marker_count>;

// Finds the board's markers in the colors of a pinhole image, and measures them in its depths.
class MarkerDetector {
 public:
  MarkerDetector();
  ~MarkerDetector();

  // Omits a marker that is not flat and square, or that occurs twice, as in a mirror.
  MarkerPositions detect_markers(const RigImage& image);

 private:
  struct Library;
  std::unique_ptr<Library> library_;
};

}  // namespace voxcast
