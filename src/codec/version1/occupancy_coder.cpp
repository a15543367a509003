#include "codec/version1/occupancy_coder.h"

#include <cstring>
#include <numeric>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/occupancy_coder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/version1/nibble_distributions-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
namespace {

// Orders nodes by (x + y + z) mod 128, relative to the first. In Morton order each node would wait
// for the one before it; nodes of one diagonal are never neighbors, so the processor overlaps them.
// The copies of the nodes' data share one base register.
struct Wavefront {
  HWY_INLINE Wavefront(const OccupancySegment& segment, NodeRange nodes) {
    constexpr std::uint32_t diagonal_count = 128;
    const auto get_diagonal = [](Position position) {
      return static_cast<std::uint32_t>(position + (position >> 16) + (position >> 32));
    };
    const Position* positions = &segment.level.positions[nodes.begin];
    const std::uint32_t first_diagonal = get_diagonal(positions[0]) - diagonal_count / 2;
    const NeighborPointers neighbors(segment.neighbors, nodes.begin);
    std::uint8_t diagonals[wavefront_size];
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      diagonals[index] = (get_diagonal(positions[index]) - first_diagonal) % diagonal_count;
      upper_terms[index] = neighbors.get_upper_terms(index);
    }
    for (int axis = 0; axis < 3; ++axis)
      std::copy_n(neighbors.lower_indices[axis], nodes.size(), lower_indices[axis]);
    std::uint16_t offsets[diagonal_count]{};
    std::uint16_t ranks[wavefront_size];
    for (std::size_t index = 0; index < nodes.size(); ++index)
      ranks[index] = offsets[diagonals[index]]++;
    std::exclusive_scan(offsets, offsets + diagonal_count, offsets, 0U);
    for (std::size_t index = 0; index < nodes.size(); ++index)
      order[offsets[diagonals[index]] + ranks[index]] = index;
  }

  std::uint16_t order[wavefront_size];
  std::uint32_t upper_terms[wavefront_size];
  std::uint32_t lower_indices[3][wavefront_size];
};

// The traversal of a wavefront. coder.code_nibble(node, nibble_index,
// spatial distribution, coding distribution) returns the nibble.
template <bool is_delta, typename Coder>
struct GroupCoder {
  // Runs each step for every node of the group before the next step, so that their latencies
  // overlap. Nodes of one group do not see each other's occupancy.
  template <std::size_t size>
  HWY_INLINE void code_group(const std::uint16_t* indices, std::int16_t** coded_starts) {
    NodeContext contexts[size];
    unsigned mismatch_counts[size] = {}, values[size] = {};
    HWY_UNROLL(4)
    for (std::size_t member = 0; member < size; ++member) {
      const std::size_t index = indices[member];
      contexts[member] =
          compute_node_context(occupancy, wavefront, index, wavefront.upper_terms[index]);
      if (is_delta)
        mismatch_counts[member] = count_neighbor_mismatches(predictions, wavefront, index);
    }
    HWY_UNROLL(2)
    for (int half = 0; half < 2; ++half) {
      SpatialDistribution spatial[size];
      for (std::size_t member = 0; member < size; ++member) {
        const unsigned context = half == 0 ? contexts[member].get_first_context()
                                           : contexts[member].get_second_context(values[member]);
        spatial[member] =
            SpatialDistribution(&model.distributions[model.get_distribution_index(half, context)]);
      }
      std::size_t nibbles[size];
      code_nibbles(indices, half, spatial, mismatch_counts, nibbles);
      for (std::size_t member = 0; member < size; ++member) {
        *coded_starts++ = spatial[member].get_starts() + nibbles[member];
        values[member] |= nibbles[member] << (4 * half);
      }
    }
    for (std::size_t member = 0; member < size; ++member) {
      const std::size_t node = first_node + indices[member];
      occupancy[node] = std::max(values[member], 1U);
      if (is_delta)
        predictions[node].mismatch_count = bit_counts[values[member] ^ predictions[node].occupancy];
    }
  }

  template <std::size_t size>
  HWY_INLINE void code_nibbles(const std::uint16_t* indices, int half,
                               const SpatialDistribution (&spatial)[size],
                               unsigned* mismatch_counts, std::size_t* nibbles) {
    if constexpr (is_delta) {
      const std::uint16_t *starts[size], *weights[size];
      unsigned predicted[size];
      for (std::size_t member = 0; member < size; ++member) {
        const NodePrediction& prediction = predictions[first_node + indices[member]];
        predicted[member] = prediction.occupancy >> (4 * half) & 15;
        starts[member] = reinterpret_cast<const std::uint16_t*>(spatial[member].get_starts());
        weights[member] = models
                              .temporal[get_confidence(prediction.match_class,
                                                       mismatch_counts[member])][predicted[member]]
                              .weights.data();
      }
      const WeightedGroup<size> weighted(starts, weights);
      HWY_UNROLL(4)
      for (std::size_t member = 0; member < size; ++member) {
        nibbles[member] = coder.code_nibble(first_node + indices[member], half, spatial[member],
                                            weighted.get_distribution(member));
        mismatch_counts[member] +=
            own_mismatch_weight * bit_counts[nibbles[member] ^ predicted[member]];
      }
    } else {
      HWY_UNROLL(4)
      for (std::size_t member = 0; member < size; ++member) {
        nibbles[member] =
            coder.code_nibble(first_node + indices[member], half, spatial[member], spatial[member]);
      }
    }
  }

  Coder coder;
  const Wavefront& wavefront;
  std::size_t first_node;
  const OccupancyModels& models;
  OccupancyModel& model;
  std::uint8_t* occupancy;
  NodePrediction* predictions;
};

template <bool is_delta, typename Coder>
HWY_NOINLINE Coder code_wavefront(const OccupancySegment& segment, NodeRange nodes, Coder coder) {
  const Wavefront wavefront(segment, nodes);
  GroupCoder<is_delta, Coder> group_coder{coder,
                                          wavefront,
                                          nodes.begin,
                                          get_occupancy_models(),
                                          segment.model.tables,
                                          segment.level.occupancy.data(),
                                          is_delta ? segment.prediction->nodes.data() : nullptr};
  for (std::size_t begin = 0; begin < nodes.size(); begin += adaptation_interval) {
    const std::size_t count = std::min<std::size_t>(nodes.size() - begin, adaptation_interval);
    std::int16_t* coded_starts[2 * adaptation_interval];
    std::size_t offset = 0;
    for (; offset + occupancy_lane_count <= count; offset += occupancy_lane_count) {
      group_coder.template code_group<occupancy_lane_count>(&wavefront.order[begin + offset],
                                                            &coded_starts[2 * offset]);
    }
    for (; offset < count; ++offset) {
      group_coder.template code_group<1>(&wavefront.order[begin + offset],
                                         &coded_starts[2 * offset]);
    }
    for (std::int16_t* start : std::span(coded_starts, 2 * count))
      SpatialDistribution::adapt_to_nibble(start);
  }
  return group_coder.coder;
}

template <typename Coder>
HWY_INLINE Coder code_segment(const OccupancySegment& segment, Coder coder) {
  for (std::uint32_t begin = segment.nodes.begin; begin < segment.nodes.end;
       begin += wavefront_size) {
    const NodeRange nodes{begin, std::min(begin + wavefront_size, segment.nodes.end)};
    coder = segment.prediction ? code_wavefront<true>(segment, nodes, coder)
                               : code_wavefront<false>(segment, nodes, coder);
    coder.finish_wavefront();
  }
  return coder;
}

struct NibbleDecoder {
  HWY_INLINE std::size_t code_nibble(std::size_t, int, SpatialDistribution,
                                     const auto& distribution) {
    std::uint32_t state = states[0];
    const std::uint32_t offset = state & probability_mask;
    const std::size_t nibble = distribution.find_nibble(static_cast<std::int16_t>(offset));
    const SymbolInterval interval = distribution.get_interval(nibble);
    state = interval.frequency * (state >> nibble_probability_bits) + (offset - interval.start);
    const std::uint32_t refill_mask = state < min_occupancy_state ? ~0U : 0;
    states = {states[1], states[2], states[3],
              state << (refill_mask & 16) | (*cursor & refill_mask)};
    cursor += refill_mask & 1;
    return nibble;
  }
  // The padding of the stream holds what one wavefront can read.
  void finish_wavefront() { cursor = std::min(cursor, end + 1); }

  const std::uint16_t *cursor, *end;
  std::array<std::uint32_t, occupancy_lane_count> states;
};

}  // namespace

void decode_occupancy(const OccupancySegment& segment, OccupancyStream& stream) {
  const std::uint16_t* words = stream.words.data();
  const NibbleDecoder decoder = code_segment(
      segment, NibbleDecoder{words + stream.position, words + stream.word_count, stream.states});
  stream.position = decoder.cursor - words;
  stream.states = decoder.states;
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(decode_occupancy);

void OccupancyReader::reset(ByteSpan input) {
  stream_.word_count = (input.size() + 1) / 2;
  stream_.words.reserve(stream_.word_count + 2 * wavefront_size);
  auto* bytes = reinterpret_cast<std::uint8_t*>(stream_.words.data());
  std::fill_n(std::ranges::copy(input, bytes).out, sizeof(stream_.states), 0);
  std::memcpy(stream_.states.data(), bytes, sizeof(stream_.states));
  stream_.position = 2 * occupancy_lane_count;
}

void OccupancyReader::read_segment(const OccupancySegment& segment) {
  HWY_DYNAMIC_DISPATCH(decode_occupancy)(segment, stream_);
}

bool OccupancyReader::is_complete() const {
  return stream_.position == stream_.word_count &&
         std::ranges::count(stream_.states, min_occupancy_state) == occupancy_lane_count;
}

}  // namespace voxcast::codec::version1
#endif
