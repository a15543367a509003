#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <utility>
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
    Frame* frame = find_frame(capture_time);
    if (frame == nullptr) {
      frames_.resize(capacity);
      frame = &frames_[added_count_++ % capacity];
      *frame = {.capture_time = capture_time};
      max_capture_time_ = std::max(max_capture_time_, capture_time);
    }
    for (int layer_index = layer_begin; layer_index < layer_end; ++layer_index) {
      std::uint32_t& age_us = frame->ages_us[layer_index];
      if (age_us == 0)
        age_us = static_cast<std::uint32_t>(std::clamp(age, 1us, max_timed_age).count());
    }
  }

  // Clears the frame's ages. Returns the greatest age of its first layer_count layers, or nothing
  // unless the last of those is recorded.
  std::optional<Duration> take_age(ClusterTime capture_time, int layer_count) {
    Frame* frame = find_frame(capture_time);
    if (frame == nullptr || layer_count < 1 || layer_count > max_layer_count) return std::nullopt;
    const auto ages_us = std::exchange(frame->ages_us, {});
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

  // On a relay, each entry that is read is a cache miss, so the search starts with the newest.
  Frame* find_frame(ClusterTime capture_time) {
    if (capture_time > max_capture_time_) return nullptr;
    for (std::size_t offset = 1; offset <= std::min(added_count_, capacity); ++offset) {
      Frame& frame = frames_[(added_count_ - offset) % capacity];
      if (frame.capture_time == capture_time) return &frame;
    }
    return nullptr;
  }

  std::vector<Frame> frames_;  // A ring. It is not inline, since a sender prefetches its members.
  std::size_t added_count_ = 0;
  ClusterTime max_capture_time_ = ClusterTime::min();
};

}  // namespace voxcast
