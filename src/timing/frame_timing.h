#pragma once

#include <vector>

#include "codec/encoded_frame.h"
#include "core/identity.h"
#include "protocol/playback_timing.h"

// What the nodes record of a timed frame. An age is the time since the frame's capture, on the
// cluster timebase.
namespace voxcast {

struct ViewerTiming {
  Duration send_age{};  // When the relay first sent the last byte of the decoded layers.
  PlaybackTiming playback;
  bool operator==(const ViewerTiming&) const = default;
};

// One frame on one encoder or relay.
struct FrameTiming {
  StageName stage;
  FrameId frame_id;
  // By layer: when the encoder published it, or when it reached the relay. 0 for a missing layer.
  std::vector<Duration> layer_ages;
  std::uint32_t full_layer_count = 0;
  std::uint32_t size = 0;  // Of the key forms of those layers.

  // Only on an encoder.
  Duration sensor_age{};  // When the slowest of the frame's rigs sent its image.
  Duration match_age{};   // When the images were matched.
  Duration fusion_age{};  // When they were fused.

  // Only on a relay.
  NodeName parent;
  std::uint32_t report_count = 0;     // The viewers that reported this frame.
  std::vector<ViewerTiming> viewers;  // A uniform sample of them.
  bool operator==(const FrameTiming&) const = default;

  // Returns when the node had the first layer_count layers.
  Duration get_layers_age(std::size_t layer_count) const {
    Duration age{};
    for (std::size_t index = 0; index < std::min(layer_count, layer_ages.size()); ++index)
      age = std::max(age, layer_ages[index]);
    return age;
  }
};

}  // namespace voxcast
