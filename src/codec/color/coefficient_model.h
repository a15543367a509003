#pragma once

#include <array>

#include "codec/entropy/symbol_coder.h"

// The contexts of the syntax in tile_syntax-inl.h, and their trained distributions.
namespace voxcast::codec {

// How much of the reference's coefficients a tile uses in the delta form. Mode 0 uses nothing.
inline constexpr int temporal_mode_count = 4;

// Both classes stand for the sum of the magnitudes of one channel's values. Class 0 is a sum of 0,
// and a node class up to max_exact_sum is the sum itself.
inline constexpr int tile_class_count = 8, node_class_count = 16, max_exact_sum = 11;

// The contexts of one syntax element: a row-major array with one dimension for each feature, of
// which the most informative comes first.
struct ContextArray {
  constexpr int get_stride(int dimension) const {
    int stride = 1;
    while (++dimension < std::ssize(extents)) stride *= extents[dimension];
    return stride;
  }
  constexpr int get_end() const { return begin + get_stride(-1); }
  constexpr int get_context(const std::array<int, 5>& features) const {
    int index = 0;
    for (int dimension = 0; dimension < std::ssize(extents); ++dimension)
      index = index * extents[dimension] + features[dimension];
    return begin + index;
  }

  int begin;
  std::array<int, 5> extents;
};

inline constexpr ContextArray mean_contexts{0, {1, 1, 1, 1, 1}};
// The previous mode; the one before it; has leaf children; the tile's luma activity.
inline constexpr ContextArray mode_contexts{mean_contexts.get_end(),
                                            {temporal_mode_count, temporal_mode_count, 2, 8, 1}};
// Recent tile classes; is chroma and is temporal; the tile's activity; its energy; the previous
// channel's tile class.
inline constexpr ContextArray tile_contexts{mode_contexts.get_end(), {10, 4, 8, 6, 3}};
// Tile class - 1; coded splits; activity; is chroma and is temporal; energy.
inline constexpr ContextArray node_contexts{tile_contexts.get_end(),
                                            {tile_class_count - 1, 4, 10, 4, 6}};
// Node class, or the rest of an exact sum; remaining coded splits; hint and is temporal; channel;
// the contrast along the axis for luma, and the previous channel's value for chroma.
inline constexpr ContextArray value_contexts{node_contexts.get_end(),
                                             {node_class_count, 5, 8, 3, 3}};

inline constexpr std::array all_context_arrays = {mean_contexts, mode_contexts, tile_contexts,
                                                  node_contexts, value_contexts};
inline constexpr int coefficient_context_count = value_contexts.get_end();
static_assert(coefficient_context_count < 1 << 15);

SymbolModel get_coefficient_model();
const SymbolTables& get_coefficient_tables();

// These train the model.
struct ContextCounts {
  SymbolCounts symbol_counts = SymbolCounts(coefficient_context_count);
};

}  // namespace voxcast::codec
