#include "codec/geometry/geometry_coder.h"

#include "codec/entropy/range_coder.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/geometry/geometry_coder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/geometry/network_layers-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

constexpr int logit_fraction_bits = 4;
constexpr int max_logit = 10 << logit_fraction_bits;

// The logistic function, at the center of each step from -max_logit to max_logit.
constexpr auto probabilities = [] {
  constexpr std::uint64_t one = 1 << 30;
  constexpr std::uint64_t half_step_factor = 1'040'706'261;  // exp(-1 / 32)
  std::array<std::uint16_t, std::size_t{2} * max_logit> table{};
  std::uint64_t odds = half_step_factor;
  for (int step = 0; step < max_logit; ++step) {
    const unsigned probability = (odds << bit_probability_bits) / (one + odds);
    table[max_logit - 1 - step] = probability;
    table[max_logit + step] = (1 << bit_probability_bits) - probability;
    odds = odds * half_step_factor / one * half_step_factor / one;
  }
  return table;
}();

constexpr CappedTag<std::int32_t, 16> i32;
constexpr Repartition<std::int16_t, decltype(i32)> i16;

template <typename Tag>
HWY_INLINE Vec128<std::int32_t> add_blocks(Tag, Vec<Tag> lanes) {
  if constexpr (MaxLanes(Tag()) == 4) {
    return lanes;
  } else {
    constexpr Half<Tag> half;
    return add_blocks(half, Add(LowerHalf(half, lanes), UpperHalf(half, lanes)));
  }
}

// Returns the sum of the lanes of each of four vectors.
HWY_INLINE Vec128<std::int32_t> add_lanes(const Vec<decltype(i32)> (&vectors)[4]) {
  const auto even = Add(InterleaveLower(i32, vectors[0], vectors[2]),
                        InterleaveUpper(i32, vectors[0], vectors[2]));
  const auto odd = Add(InterleaveLower(i32, vectors[1], vectors[3]),
                       InterleaveUpper(i32, vectors[1], vectors[3]));
  return add_blocks(i32, Add(InterleaveLower(i32, even, odd), InterleaveUpper(i32, even, odd)));
}

// Nodes of one plane. They are coded slot by slot, so the network never waits for the range coder.
class NodeBatch {
 public:
  static constexpr std::size_t capacity = 32;

  explicit NodeBatch(const CoderNetwork& network) : network_(network) {}

  HWY_INLINE void set_context(std::size_t node, const CoderInputs::Context& context) {
    evaluate_layer(network_.input, context, activations_[node]);
  }

  // coder.code_bit(node, slot, probability) returns the slot's bit.
  template <typename Coder>
  HWY_INLINE void code_nodes(std::size_t node_count, Coder& coder) {
    HWY_ALIGN std::int32_t logits[capacity];
    const auto code_bit = [&](std::size_t node, int slot) __attribute__((always_inline)) HWY_ATTR {
      const unsigned probability = (probabilities.data() + max_logit)[logits[node]];
      prefixes_[node] = 2 * prefixes_[node] + coder.code_bit(node, slot, probability);
    };
    std::fill_n(prefixes_, capacity, 1);
    for (std::size_t node = 0; node < node_count; node += 4) compute_logits(node, logits + node);
    for (int slot = slot_count - 1; slot > 0; --slot) {
      // The vector units work on the next slot while the scalar units code further nodes.
      std::size_t first = 0;
      for (; first + 4 <= node_count; first += 4) {
        HWY_UNROLL(4)
        for (std::size_t index = 0; index < 4; ++index) code_bit(first + index, slot);
        compute_logits(first, logits + first);
      }
      if (first == node_count) continue;
      for (std::size_t node = first; node < node_count; ++node) code_bit(node, slot);
      compute_logits(first, logits + first);
    }
    for (std::size_t node = 0; node < node_count; ++node) code_bit(node, 0);
  }

  std::uint8_t get_occupancy(std::size_t node) const { return prefixes_[node] - prefix_count; }

 private:
  // Writes the logits of four nodes.
  HWY_INLINE void compute_logits(std::size_t first_node, std::int32_t* logits) const {
    Vec<decltype(i32)> sums[4];
    for (std::size_t index = 0; index < 4; ++index) {
      const std::int16_t* weights = network_.output.weights[prefixes_[first_node + index]];
      const std::int16_t* activations = activations_[first_node + index];
      sums[index] = Zero(i32);
      for (std::size_t unit = 0; unit < coder_unit_count; unit += Lanes(i16)) {
        sums[index] = Add(sums[index], multiply_pairs(i32, Load(i16, activations + unit),
                                                      Load(i16, weights + unit)));
      }
    }
    constexpr Full128<std::int32_t> tag;
    constexpr int shift =
        activation_fraction_bits + prefix_weight_fraction_bits - logit_fraction_bits;
    Store(Clamp(ShiftRight<shift>(add_lanes(sums)), Set(tag, -max_logit), Set(tag, max_logit - 1)),
          tag, logits);
  }

  HWY_ALIGN std::int16_t activations_[capacity][coder_unit_count]{};
  std::uint32_t prefixes_[capacity]{};
  const CoderNetwork& network_;
};

struct BitEncoder {
  HWY_INLINE unsigned code_bit(std::size_t node, int slot, unsigned probability) {
    const unsigned bit = occupancy[node] >> slot & 1;
    encoder.encode_bit(bit, probability);
    return bit;
  }
  RangeEncoder encoder;
  const std::uint8_t* occupancy;
};

struct LikelihoodAccumulator {
  HWY_INLINE unsigned code_bit(std::size_t node, int slot, unsigned probability) {
    const unsigned bit = occupancy[node] >> slot & 1;
    const int likelihood =
        std::abs(static_cast<int>(probability + ((bit - 1) << bit_probability_bits)));
    // The bits of a float are a piecewise linear logarithm.
    log_likelihood += std::bit_cast<std::int32_t>(static_cast<float>(likelihood));
    return bit;
  }
  std::int64_t log_likelihood;
  const std::uint8_t* occupancy;
};

struct BitDecoder {
  HWY_INLINE unsigned code_bit(std::size_t, int, unsigned probability) {
    return decoder.decode_bit(probability);
  }
  RangeDecoder decoder;
};

template <typename Coder>
HWY_INLINE Coder code_known_planes(const CoderNetwork& network,
                                   std::span<const std::size_t> plane_sizes,
                                   const CoderInputs::Context* contexts, Coder coder) {
  NodeBatch batch(network);
  for (const std::size_t plane_size : plane_sizes) {
    for (std::size_t first = 0; first < plane_size; first += NodeBatch::capacity) {
      const std::size_t node_count = std::min(NodeBatch::capacity, plane_size - first);
      for (std::size_t node = 0; node < node_count; ++node) batch.set_context(node, *contexts++);
      batch.code_nodes(node_count, coder);
      coder.occupancy += node_count;
    }
  }
  return coder;
}

}  // namespace

std::int64_t compute_log_likelihood(const CoderNetwork& network,
                                    std::span<const CoderInputs::Context> contexts,
                                    const std::uint8_t* occupancy) {
  return code_known_planes(network, std::array{contexts.size()}, contexts.data(),
                           LikelihoodAccumulator{0, occupancy})
      .log_likelihood;
}

void encode_planes(const CoderNetwork& network, std::span<const std::size_t> plane_sizes,
                   const CoderInputs::Context* contexts, const std::uint8_t* occupancy,
                   RangeEncoder& encoder) {
  encoder =
      code_known_planes(network, plane_sizes, contexts, BitEncoder{encoder, occupancy}).encoder;
}

void decode_planes(const CoderNetwork& network, PlaneSweep& sweep, RangeDecoder& decoder,
                   std::uint8_t* occupancy) {
  NodeBatch batch(network);
  BitDecoder coder{decoder};
  for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
    const CoderInputs inputs(sweep);
    for (std::size_t first = 0; first < entries.size(); first += NodeBatch::capacity) {
      const std::size_t node_count = std::min(NodeBatch::capacity, entries.size() - first);
      for (std::size_t node = 0; node < node_count; ++node)
        batch.set_context(node, inputs.read_context(entries[first + node].column_index));
      batch.code_nodes(node_count, coder);
      for (std::size_t node = 0; node < node_count; ++node) {
        const auto [column_index, node_index] = entries[first + node];
        const std::uint8_t value = std::max<std::uint8_t>(batch.get_occupancy(node), 1);
        inputs.set_occupancy(column_index, value);
        occupancy[node_index] = value;
      }
    }
  }
  decoder = coder.decoder;
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(compute_log_likelihood);
HWY_EXPORT(encode_planes);
HWY_EXPORT(decode_planes);

int GeometryCoder::choose_model(std::size_t node_count) const {
  // Successive halving: each round adds samples, and drops the less likely half of the models.
  constexpr std::size_t max_sample_count = 256;
  struct Candidate {
    std::int64_t cost;
    int model_index;
    auto operator<=>(const Candidate&) const = default;
  };
  std::array<Candidate, coder_model_count> candidates{};
  for (int index = 0; index < coder_model_count; ++index) candidates[index].model_index = index;
  for (std::size_t count = coder_model_count; count > 1; count /= 2) {
    const std::size_t sample_count =
        std::min(node_count, std::min(max_sample_count, 64 + node_count / 16) * 2 / count);
    CoderInputs::Context contexts[max_sample_count];
    std::uint8_t occupancy[max_sample_count];
    for (std::size_t sample = 0; sample < sample_count; ++sample) {
      const std::size_t node = std::uint64_t{2 * sample + 1} * node_count / 2 / sample_count;
      contexts[sample] = contexts_[node];
      occupancy[sample] = occupancy_[node];
    }
    const std::span remaining(candidates.data(), count);
    for (auto& [cost, model_index] : remaining) {
      cost -= HWY_DYNAMIC_DISPATCH(compute_log_likelihood)(get_coder_network(model_index),
                                                           {contexts, sample_count}, occupancy);
    }
    std::ranges::sort(remaining);
  }
  return candidates[0].model_index;
}

void GeometryCoder::encode_occupancy(const LevelNodes& nodes, const std::uint8_t* occupancy,
                                     Bytes& output) {
  contexts_.reserve(nodes.positions.size());
  occupancy_.reserve(nodes.positions.size());
  plane_sizes_.clear();
  CoderInputs::Context* next_context = contexts_.data();
  std::uint8_t* next_occupancy = occupancy_.data();
  sweep_.start_sweep(nodes, CoderInputs::direction);
  for (auto entries = sweep_.advance_plane(); !entries.empty(); entries = sweep_.advance_plane()) {
    const CoderInputs inputs(sweep_);
    for (const auto [column_index, node_index] : entries) {
      *next_context++ = inputs.read_context(column_index);
      inputs.set_occupancy(column_index, *next_occupancy++ = occupancy[node_index]);
    }
    plane_sizes_.push_back(entries.size());
  }

  const int model_index = choose_model(nodes.positions.size());
  RangeEncoder encoder(output);
  for (int bit = 0; bit < coder_model_index_bits; ++bit)
    encoder.encode_bit(model_index >> bit & 1, even_probability);
  const auto encode = HWY_DYNAMIC_DISPATCH(encode_planes);
  encode(get_coder_network(model_index), plane_sizes_, contexts_.data(), occupancy_.data(),
         encoder);
  encoder.finish_stream();
}

bool GeometryCoder::decode_occupancy(const LevelNodes& nodes, ByteSpan input,
                                     std::uint8_t* occupancy) {
  RangeDecoder decoder(input);
  int model_index = 0;
  for (int bit = 0; bit < coder_model_index_bits; ++bit)
    model_index |= static_cast<int>(decoder.decode_bit(even_probability)) << bit;
  sweep_.start_sweep(nodes, CoderInputs::direction);
  HWY_DYNAMIC_DISPATCH(decode_planes)(get_coder_network(model_index), sweep_, decoder, occupancy);
  return decoder.is_complete();
}

}  // namespace voxcast::codec
#endif
