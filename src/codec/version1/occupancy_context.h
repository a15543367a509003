#pragma once

#include <cstring>

#include "codec/version1/neighbors.h"

// An occupancy byte is coded as two nibbles: the children with x = 0, then those with x = 1. The
// context of a nibble is the presence of the three upper neighbors and the adjacent children of the
// three lower ones; for the second nibble, the first takes the role of the lower x neighbor.
namespace voxcast::codec::version1 {

// Upper neighbors (8) x lower y neighbor (5) x lower z neighbor (5).
inline constexpr int x_context_stride = 200;
inline constexpr int first_nibble_context_count = 17 * x_context_stride;
inline constexpr int occupancy_context_count = first_nibble_context_count + 32 * x_context_stride;

// The contribution of a lower neighbor's occupancy, by axis, to the context of the first nibble
// (bits 0-15) and of the second (bits 16-31).
inline constexpr auto context_terms = [] {
  std::array<std::array<std::uint32_t, 256>, 3> terms{};
  terms[0][0] = first_nibble_context_count << 16;
  for (int occupancy = 1; occupancy < 256; ++occupancy) {
    terms[0][occupancy] = (first_nibble_context_count + 16 * x_context_stride) << 16 |
                          (1 + (occupancy >> 4)) * x_context_stride;
    for (int half = 0; half < 2; ++half) {
      const int nibble = occupancy >> (4 * half) & 15;
      terms[1][occupancy] |= 40 * (1 + (nibble >> 2)) << (16 * half);
      terms[2][occupancy] |= 8 * (1 + (nibble >> 1 & 1) + (nibble >> 2 & 2)) << (16 * half);
    }
  }
  return terms;
}();

struct NodeContext {
  std::uint32_t terms;
  unsigned get_first_context() const { return terms & 0xffff; }
  unsigned get_second_context(unsigned first_nibble) const {
    return (terms >> 16) + first_nibble * x_context_stride;
  }
};

// The arrays of a Neighbors from one node on. As local variables, they are not reloaded after each
// byte store.
struct NeighborPointers {
  NeighborPointers(const Neighbors& neighbors, std::size_t first_node) {
    for (int axis = 0; axis < 3; ++axis) {
      lower_indices[axis] = &neighbors.lower_indices[axis][first_node];
      upper_colors[axis] = &neighbors.upper_colors[axis][first_node];
    }
  }

  // In both contexts, bit A is set if the node has an upper neighbor on axis A.
  std::uint32_t get_upper_terms(std::size_t index) const {
    std::uint32_t mask = 0;
    for (int axis = 0; axis < 3; ++axis)
      mask |= (upper_colors[axis][index] & occupied_flag) << axis;
    return mask << 16 | mask;
  }

  const std::uint32_t* lower_indices[3];
  const PackedColor* upper_colors[3];
};

// occupancy is 0 for an absent neighbor and for one that is not coded yet.
inline NodeContext compute_node_context(const std::uint8_t* occupancy, const auto& neighbors,
                                        std::size_t index, std::uint32_t upper_terms) {
  std::uint32_t terms = upper_terms;
  for (int axis = 0; axis < 3; ++axis) {
    terms += context_terms[axis][occupancy[neighbors.lower_indices[axis][index]]];
  }
  return {terms};
}

// Match class 0 is a block without a match; the others rise with the quality of the match.
inline constexpr int match_class_count = 5;
inline constexpr int mismatch_bucket_count = 6;
inline constexpr int confidence_count = match_class_count * mismatch_bucket_count;

struct alignas(4) NodePrediction {
  std::uint8_t occupancy = 0;
  std::uint8_t match_class = 0;
  std::uint8_t mismatch_count = 0;  // Mispredicted slots, once the node is coded in this segment.
};

// What the reference frame predicts for each node of a level.
struct OccupancyPrediction {
  AlignedBuffer<NodePrediction> nodes;

  void reset(std::uint32_t node_count) {
    nodes.reserve(node_count);
    std::memset(static_cast<void*>(nodes.data()), 0, (node_count + 1) * sizeof(NodePrediction));
  }
};

inline unsigned count_neighbor_mismatches(const NodePrediction* predictions, const auto& neighbors,
                                          std::size_t index) {
  return predictions[neighbors.lower_indices[0][index]].mismatch_count +
         predictions[neighbors.lower_indices[1][index]].mismatch_count +
         predictions[neighbors.lower_indices[2][index]].mismatch_count;
}

// A mismatch in a node's first nibble counts this many times in the confidence of its second.
inline constexpr unsigned own_mismatch_weight = 2;

inline unsigned get_confidence(unsigned match_class, unsigned mismatch_count) {
  static constexpr std::uint8_t buckets[] = {0, 1, 2, 2, 3, 3, 4, 4, 4, 5};
  return match_class * mismatch_bucket_count + buckets[std::min(mismatch_count, 9U)];
}

}  // namespace voxcast::codec::version1
