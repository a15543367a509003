#pragma once

#include <array>
#include <cstdint>

#include "core/byte_reader.h"
#include "core/byte_writer.h"
#include "core/rig_image.h"

namespace voxcast {

inline constexpr int pose_parameter_count = 6;
inline constexpr int depth_term_count = 7;
inline constexpr int geometry_parameter_count = pose_parameter_count + depth_term_count;
// A rig rejects a correction with a larger geometry parameter or log gain.
inline constexpr float max_parameter_magnitude = 1;

// What a rig applies to its images, to cancel the errors that its calibration leaves.
struct RigCorrection {
  // A translation in meters and a rotation vector about the camera in radians, both in stage
  // coordinates; then the weights of get_depth_terms(), whose sum is added to a depth in meters.
  std::array<float, geometry_parameter_count> geometry{};
  std::array<float, 3> log_color_gains{};
  bool is_misaligned = false;  // The error is too large for fusion, until it has been corrected.
  std::uint32_t version = 0;   // A rig adopts a correction with a higher version than its own.
  bool operator==(const RigCorrection&) const = default;
};

inline constexpr float typical_depth_m = 4;

inline std::array<float, depth_term_count> get_depth_terms(float slope_x, float slope_y,
                                                           float depth_m) {
  return {1,
          slope_x,
          slope_y,
          slope_x * slope_x,
          slope_x * slope_y,
          slope_y * slope_y,
          depth_m - typical_depth_m};
}

// Returns the correction that multiplies each depth by 1 + scale_error, and then adds offset_m.
inline RigCorrection make_depth_correction(float offset_m, float scale_error) {
  RigCorrection correction;
  correction.geometry[pose_parameter_count] = offset_m + typical_depth_m * scale_error;
  correction.geometry.back() = scale_error;
  return correction;
}

// Leaves an orthographic image unchanged.
void apply_correction(const RigCorrection& correction, RigImage& image);

void write_correction(ByteWriter& writer, const RigCorrection& correction);
// Fails reader for a value that no camera's error could have.
RigCorrection read_correction(ByteReader& reader);

}  // namespace voxcast
