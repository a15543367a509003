#pragma once

#include <array>
#include <cstdint>

#include "codec/color/tile.h"

namespace voxcast::codec {

// A step code is 12 * log2(step). The step applies to the color of one leaf, and is in sixteenths
// of an 8-bit level.
inline constexpr int max_step_code = 156;
int get_step(int step_code);

// The first bytes of a color track.
struct TrackHeader {
  std::uint8_t luma_step_code = 0, chroma_step_code = 0;
};

// Returns the step of a split with the harmonic mean of 2^(log_weight / 4) leaves on its sides.
int get_split_step(int step_code, int log_weight);

// By step class, in the layout for byte shuffles.
struct StepTable {
  alignas(16) std::array<std::uint8_t, step_class_count> low_bytes{}, high_bytes{};
};

// The quantizer of one channel on one level.
struct LevelSteps {
  // min_log_weight is that of step class 1.
  LevelSteps(int step_code, int min_log_weight);

  StepTable steps;
  StepTable inverse_steps;  // 2^18 / step.
};

}  // namespace voxcast::codec
