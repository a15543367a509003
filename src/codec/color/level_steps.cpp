#include "codec/color/level_steps.h"

#include <algorithm>

namespace voxcast::codec {
namespace {

// These keep the inverse of a step, and every reconstructed coefficient, within their ranges.
constexpr int min_split_step = 9, max_split_step = 4096;

void set_entry(StepTable& table, int step_class, int value) {
  table.low_bytes[step_class] = static_cast<std::uint8_t>(value);
  table.high_bytes[step_class] = static_cast<std::uint8_t>(value >> 8);
}

}  // namespace

int get_step(int step_code) {
  constexpr int semitones[] = {1024, 1085, 1149, 1218, 1290, 1367,
                               1448, 1534, 1625, 1722, 1825, 1933};
  return semitones[step_code % 12] << step_code / 12 >> 10;
}

int get_split_step(int step_code, int log_weight) {
  // A split between two leaves has the step of a leaf times sqrt(2).
  constexpr int factors[] = {1448, 1328, 1218, 1117, 1024, 939, 861, 790};
  return std::clamp(get_step(step_code) * factors[log_weight % 8] >> (10 + log_weight / 8),
                    min_split_step, max_split_step);
}

LevelSteps::LevelSteps(int step_code, int min_log_weight) {
  for (int step_class = 1; step_class < step_class_count; ++step_class) {
    const int step = get_split_step(step_code, min_log_weight + 2 * (step_class - 1));
    set_entry(steps, step_class, step);
    set_entry(inverse_steps, step_class, (1 << 18) / step);
  }
}

}  // namespace voxcast::codec
