#pragma once

#include "core/rig_image.h"
#include "core/time.h"

namespace voxcast {

inline constexpr std::uint32_t unlimited_sample_count = UINT32_MAX;
inline constexpr std::uint16_t unlimited_frame_rate_hz = UINT16_MAX;

// What an encoder asks a rig to omit.
struct ImageLimits {
  std::uint32_t max_sample_count = unlimited_sample_count;
  std::uint16_t max_frame_rate_hz = unlimited_frame_rate_hz;
  // The time of a recent frame. Rigs number the frames from it, so that all skip the same ones.
  ClusterTime frame_time;
  // Replaces max_sample_count once these limits are older than lease_duration.
  std::uint32_t fallback_sample_count = unlimited_sample_count;
  Duration lease_duration{};
  // The encoder keeps up, but has no use for more samples. It is not sent to the rigs.
  bool is_voluntary = false;
};

// Returns whether limits omit this frame of a camera that runs at frame_rate_hz.
bool is_frame_skipped(const ImageLimits& limits, double frame_rate_hz, ClusterTime capture_time);

// Returns at most max_sample_count samples, spread evenly over image. They come in pairs of
// consecutive samples, because fusion takes a sample without a similar neighbor for an outlier.
RigImage subsample_rig_image(const RigImage& image, std::size_t max_sample_count);

}  // namespace voxcast
