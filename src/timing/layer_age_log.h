#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"

namespace voxcast {

// A greater age is recorded as this one.
inline constexpr Duration max_timed_age = 2s;

// The ages at which the layers of the last timed frames passed one point of one viewer's path.
class LayerAgeLog {
 public:
  // Records age for each layer in [layer_begin, layer_end) that has none yet.
  void record_layers(ClusterTime capture_time, int layer_begin, int layer_end, Duration age) {
    auto frame = std::ranges::find(frames_, capture_time, &Frame::capture_time);
    if (frame == frames_.end()) {
      frame = frames_.size() < capacity
                  ? frames_.emplace(frames_.end())
                  : std::ranges::min_element(frames_, {}, &Frame::capture_time);
      *frame = {.capture_time = capture_time};
    }
    for (int layer_index = layer_begin; layer_index < layer_end; ++layer_index) {
      std::uint32_t& age_us = frame->ages_us[layer_index];
      if (age_us == 0)
        age_us = static_cast<std::uint32_t>(std::clamp(age, 1us, max_timed_age).count());
    }
  }

  // Removes the frame. Returns the greatest age of its first layer_count layers, or nothing unless
  // the last of those is recorded.
  std::optional<Duration> take_age(ClusterTime capture_time, int layer_count) {
    const auto frame = std::ranges::find(frames_, capture_time, &Frame::capture_time);
    if (frame == frames_.end() || layer_count < 1 || layer_count > max_layer_count)
      return std::nullopt;
    const auto ages_us = frame->ages_us;
    frames_.erase(frame);
    if (ages_us[layer_count - 1] == 0) return std::nullopt;
    return Duration(std::ranges::max(std::span(ages_us).first(layer_count)));
  }

 private:
  // About 2 s of timed frames at 30 fps.
  static constexpr std::size_t capacity = 16;

  struct Frame {
    ClusterTime capture_time;
    std::array<std::uint32_t, max_layer_count> ages_us{};  // 0: not recorded.
  };

  std::vector<Frame> frames_;
};

}  // namespace voxcast
