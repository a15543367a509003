#pragma once

#include "codec/entropy/adaptive_coder.h"

namespace voxcast::codec {

// How much of the reference's coefficients a tile uses in the delta form. Mode 0 uses nothing.
inline constexpr int temporal_mode_count = 4;

inline constexpr int activity_class_count = 12;
inline constexpr int energy_class_count = 6;
inline constexpr int hint_class_count = 4;

// The contexts of the syntax in coefficient_syntax.h.
struct TileContexts {
  Probability has_tile_values[2][16];
  Probability has_node_values[2][3][activity_class_count][energy_class_count];
  Probability has_chroma[activity_class_count][energy_class_count][3];
  Probability has_luma[activity_class_count][3];
  // By value kind: luma; Cb or Cr after a zero; Cb or Cr after a nonzero value of the same split.
  Probability is_nonzero[5][activity_class_count][hint_class_count][6];
  Probability has_other_sign[5][hint_class_count][2];
  Probability is_larger[2][activity_class_count][4][4];
};

struct CoefficientModel {
  TileContexts tiles[2];  // For temporal mode 0, and for the others.
  Probability is_higher_mode[2][temporal_mode_count][temporal_mode_count - 1];
};

inline constexpr std::size_t coefficient_context_count =
    sizeof(CoefficientModel) / sizeof(Probability);

// The trained probabilities at the start of each unit.
const CoefficientModel& get_initial_coefficient_model();

// By context, how often it coded a 0 and a 1. These train the initial model.
struct ContextCounts {
  std::array<std::array<std::uint64_t, 2>, coefficient_context_count> bit_counts{};
};

}  // namespace voxcast::codec
