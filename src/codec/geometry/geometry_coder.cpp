#include "codec/geometry/geometry_coder.h"

#include <algorithm>
#include <array>
#include <type_traits>
#include <utility>

#include "codec/cache_warming.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/geometry/geometry_coder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/geometry/lane_range_coder-inl.h"
#include "codec/geometry/network_layers-inl.h"
#include "codec/packed_lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

constexpr RebindToSigned<decltype(lane_tag)> i32;
constexpr Repartition<std::int16_t, decltype(lane_tag)> i16;
constexpr Repartition<std::uint8_t, decltype(lane_tag)> u8;
using Products = Vec<decltype(i16)>;

// What the network expects of one slot, for the nodes of one part of the lanes.
struct Prediction {
  LaneMask is_likely_empty;
  LaneVector error_probabilities;
};

// Quantizes logits to halves. Each is in the upper 16 bits of its lane.
HWY_INLINE Prediction apply_logistic_function(Vec<decltype(i32)> logits) {
  constexpr int logit_fraction_bits = activation_fraction_bits + prefix_weight_fraction_bits;
  // The square roots of 2^17 / (1 + exp(index / 2 + 1 / 4)), which fit into a shuffle's bytes.
  alignas(16) static constexpr std::uint8_t roots[] = {240, 205, 171, 139, 112, 89, 70, 55,
                                                       43,  34,  26,  21,  16,  13, 10, 6};
  const auto steps = ShiftRight<16 + logit_fraction_bits - 1>(logits);
  const auto indices = Min(Xor(steps, BroadcastSignBit(steps)), Set(i32, 15));
  const auto root = BitCast(i16, And(shuffle_bytes(LoadDup128(u8, roots), indices), Set(i32, 255)));
  return {RebindMask(lane_tag, Lt(steps, Zero(i32))),
          ShiftRight<17 - flag_probability_bits>(BitCast(lane_tag, Mul(root, root)))};
}

// Halves the number of partial sums in each 128-bit block of both, and interleaves them.
HWY_INLINE Products merge_sums(Products first, Products second) {
  return Add(BitCast(i16, InterleaveLower(i32, BitCast(i32, first), BitCast(i32, second))),
             BitCast(i16, InterleaveUpper(i32, BitCast(i32, first), BitCast(i32, second))));
}

// Nodes of one plane, in groups of one node for each lane. They are coded slot by slot, so that the
// network evaluates one group while the range coder works on another.
class NodeBatch {
 public:
  NodeBatch(const CoderNetwork& network, std::size_t lane_count)
      : network_(network), capacity_(max_group_count * lane_count) {
    for (std::size_t node = 0; node < capacity_; ++node)
      indices_[node] = node / lane_count * coder_lane_count + node % lane_count;
    std::fill_n(nodes_, size, size);
    for (std::size_t node = 0; node < capacity_; ++node) nodes_[indices_[node]] = node;
  }

  std::size_t get_capacity() const { return capacity_; }

  HWY_INLINE void set_context(std::size_t node, const CoderInputs::Context& context) {
    using Activation = std::conditional_t<has_byte_product_instruction, std::int8_t, std::int16_t>;
    evaluate_layer(network_.input, context,
                   reinterpret_cast<Activation*>(activations_[indices_[node]]));
  }
  // For encoding.
  void set_occupancy(std::size_t node, std::uint8_t occupancy) {
    occupancy_[indices_[node]] = occupancy;
  }
  std::uint8_t get_occupancy(std::size_t node) const {
    return row_offsets_[indices_[node]] / row_size;
  }

  // coder.code_flags(part, errors, probabilities) returns the lanes whose prediction is wrong. A
  // decoder ignores errors.
  template <typename Coder>
  HWY_INLINE void code_nodes(std::size_t node_count, Coder& coder) {
    const std::size_t end = indices_[node_count - 1] + 1;
    std::fill_n(row_offsets_, size, row_size);
    // The network runs half a slot ahead, so neither it nor the range coder waits for the other.
    const std::size_t lead = ((end - 1) / coder_lane_count / 2 + 1) * coder_lane_count;
    std::size_t lead_group = lead;
    for (std::size_t first = 0; first < lead; first += part_size) compute_logits(i32, first);
    for (std::uint32_t slot_bit = 1 << (slot_count - 1); slot_bit != 0; slot_bit /= 2) {
      for (std::size_t group = 0; group < end; group += coder_lane_count) {
        lead_group = lead_group < end ? lead_group : 0;
        HWY_UNROLL(2)
        for (std::size_t part = 0; part < part_count; ++part) {
          code_slot(part, group + part * part_size, node_count, slot_bit, coder);
          if (slot_bit > 1 || lead_group > group)
            compute_logits(i32, lead_group + part * part_size);
        }
        lead_group += coder_lane_count;
      }
    }
  }

 private:
  static constexpr std::size_t max_group_count = 16, size = max_group_count * coder_lane_count;
  // In 16-bit lanes. Activations and weights are bytes where an instruction multiplies those.
  static constexpr std::size_t row_size = coder_unit_count / (has_byte_product_instruction ? 2 : 1);

  template <typename Coder>
  HWY_INLINE void code_slot(std::size_t part, std::size_t first, std::size_t node_count,
                            std::uint32_t slot_bit, Coder& coder) {
    const auto [is_likely_empty, probabilities] =
        apply_logistic_function(Load(i32, logits_ + first));
    const LaneMask is_used =
        RebindMask(lane_tag, Lt(Load(i32, nodes_ + first), Set(i32, static_cast<int>(node_count))));
    const LaneMask is_empty =
        Eq(And(Load(lane_tag, occupancy_ + first), Set(lane_tag, slot_bit)), Zero(lane_tag));
    const LaneMask errors = coder.code_flags(part, And(is_used, Xor(is_empty, is_likely_empty)),
                                             IfThenElseZero(is_used, probabilities));
    const LaneVector offsets = Load(lane_tag, row_offsets_ + first);
    Store(Add(Add(offsets, offsets),
              IfThenZeroElse(Xor(errors, is_likely_empty), Set(lane_tag, row_size))),
          lane_tag, row_offsets_ + first);
  }

  // A logit is the sum of the lanes. It counts modulo 2^16, so the order of additions is free.
  HWY_INLINE Products multiply_row(std::size_t index) const {
    const auto& layer = network_.output;
    const std::int16_t* weights =
        (has_byte_product_instruction ? reinterpret_cast<const std::int16_t*>(layer.byte_weights)
                                      : reinterpret_cast<const std::int16_t*>(layer.weights)) +
        row_offsets_[index];
    Products sums = Zero(i16);
    for (std::size_t lane = 0; lane < row_size; lane += Lanes(i16)) {
      const Products values = Load(i16, activations_[index] + lane),
                     row = Load(i16, weights + lane);
      sums = Add(
          sums, has_byte_product_instruction ? multiply_byte_pairs(values, row) : Mul(values, row));
    }
    return sums;
  }

  HWY_INLINE Products multiply_four_rows(std::size_t first) const {
    return merge_sums(merge_sums(multiply_row(first), multiply_row(first + 2)),
                      merge_sums(multiply_row(first + 1), multiply_row(first + 3)));
  }

  template <typename Tag>
  HWY_INLINE void compute_logits(Tag tag, std::size_t first) {
    constexpr Repartition<std::int16_t, Tag> halves;
    Products sums = multiply_four_rows(first);
    if constexpr (MaxLanes(Tag()) == 8) {
      const Products upper = multiply_four_rows(first + 4);
      sums = Add(ConcatUpperLower(halves, upper, sums), ConcatLowerUpper(halves, upper, sums));
    }
    Store(Add(BitCast(tag, sums), ShiftLeft<16>(BitCast(tag, sums))), tag, logits_ + first);
  }

  // By index, which is coder_lane_count * group + lane.
  HWY_ALIGN std::int16_t activations_[size][row_size]{};
  HWY_ALIGN std::uint32_t row_offsets_[size];  // The prefix times row_size.
  HWY_ALIGN std::uint32_t occupancy_[size]{};
  HWY_ALIGN std::int32_t logits_[size]{};
  HWY_ALIGN std::int32_t nodes_[size];  // The inverse of indices_; size in an unused lane.
  std::uint8_t indices_[size]{};        // By node.
  const CoderNetwork& network_;
  std::size_t capacity_;
};

struct LikelihoodAccumulator {
  void reserve_steps(std::size_t) {}
  HWY_INLINE LaneMask code_flags(std::size_t, LaneMask errors, LaneVector probabilities) {
    const LaneVector likelihoods = IfThenElse(
        errors, probabilities, Sub(Set(lane_tag, 1 << flag_probability_bits), probabilities));
    // The bits of a float are a piecewise linear logarithm.
    const auto floats = ConvertTo(RebindToFloat<decltype(i32)>(), BitCast(i32, likelihoods));
    log_likelihoods = Add(log_likelihoods, ShiftRight<15>(BitCast(lane_tag, floats)));
    return errors;
  }
  LaneVector log_likelihoods;
};

template <typename Coder>
HWY_INLINE void code_known_planes(NodeBatch& batch, std::span<const std::size_t> plane_sizes,
                                  const CoderInputs::Context* contexts,
                                  const std::uint8_t* occupancy, Coder& coder) {
  for (const std::size_t plane_size : plane_sizes) {
    for (std::size_t first = 0; first < plane_size; first += batch.get_capacity()) {
      const std::size_t node_count = std::min(batch.get_capacity(), plane_size - first);
      for (std::size_t node = 0; node < node_count; ++node) {
        batch.set_context(node, *contexts++);
        batch.set_occupancy(node, *occupancy++);
      }
      coder.reserve_steps(slot_count * node_count);
      batch.code_nodes(node_count, coder);
    }
  }
}

}  // namespace

// Lists the contexts and the occupancy of the nodes in the order of the sweep.
void read_planes(PlaneSweep& sweep, const std::uint8_t* occupancy,
                 std::vector<std::size_t>& plane_sizes, CoderInputs::Context* contexts,
                 std::uint8_t* ordered_occupancy) {
  for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
    const CoderInputs inputs(sweep);
    for (const auto [column_index, node_index] : entries)
      inputs.set_occupancy(column_index, *ordered_occupancy++ = occupancy[node_index]);
    for (const PlaneSweep::Entry entry : entries)
      inputs.read_context(entry.column_index, *contexts++);
    plane_sizes.push_back(entries.size());
  }
}

// The result has an offset that depends on the number of contexts.
std::uint32_t compute_log_likelihood(const CoderNetwork& network,
                                     std::span<const CoderInputs::Context> contexts,
                                     const std::uint8_t* occupancy) {
  NodeBatch batch(network, coder_lane_count);
  LikelihoodAccumulator accumulator{Zero(lane_tag)};
  code_known_planes(batch, std::array{contexts.size()}, contexts.data(), occupancy, accumulator);
  return GetLane(SumOfLanes(lane_tag, accumulator.log_likelihoods));
}

void encode_planes(const CoderNetwork& network, std::size_t lane_count,
                   std::span<const std::size_t> plane_sizes, const CoderInputs::Context* contexts,
                   const std::uint8_t* occupancy, std::vector<RangeShift>& shifts, Bytes& output) {
  NodeBatch batch(network, lane_count);
  LaneRangeEncoder encoder(shifts);
  code_known_planes(batch, plane_sizes, contexts, occupancy, encoder);
  encoder.finish_stream(lane_count, output);
}

bool decode_planes(const CoderNetwork& network, std::size_t lane_count, PlaneSweep& sweep,
                   ByteSpan input, std::uint8_t* occupancy) {
  NodeBatch batch(network, lane_count);
  LaneRangeDecoder decoder(input, lane_count);
  for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
    const CoderInputs inputs(sweep);
    for (std::size_t first = 0; first < entries.size(); first += batch.get_capacity()) {
      const std::size_t node_count = std::min(batch.get_capacity(), entries.size() - first);
      for (std::size_t node = 0; node < node_count; ++node) {
        CoderInputs::Context context;
        inputs.read_context(entries[first + node].column_index, context);
        batch.set_context(node, context);
      }
      batch.code_nodes(node_count, decoder);
      for (std::size_t node = 0; node < node_count; ++node) {
        const auto [column_index, node_index] = entries[first + node];
        const std::uint8_t value = std::max<std::uint8_t>(batch.get_occupancy(node), 1);
        inputs.set_occupancy(column_index, value);
        occupancy[node_index] = value;
      }
    }
  }
  return decoder.is_complete();
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(read_planes);
HWY_EXPORT(compute_log_likelihood);
HWY_EXPORT(encode_planes);
HWY_EXPORT(decode_planes);

int GeometryCoder::choose_model(std::size_t node_count) const {
  // Successive halving: each round adds samples, and drops the less likely half of the models.
  constexpr std::size_t max_sample_count = 128;
  struct Candidate {
    std::int64_t cost;
    int model_index;
    auto operator<=>(const Candidate&) const = default;
  };
  std::array<Candidate, coder_model_count> candidates{};
  for (int index = 0; index < coder_model_count; ++index) candidates[index].model_index = index;
  for (std::size_t count = coder_model_count; count > 1; count /= 2) {
    const std::size_t sample_count =
        std::min(node_count, std::min(max_sample_count, 64 + node_count / 64) * 2 / count);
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
  sweep_.start_sweep(nodes, CoderInputs::direction);
  HWY_DYNAMIC_DISPATCH(read_planes)(sweep_, occupancy, plane_sizes_, contexts_.data(),
                                    occupancy_.data());

  const int model_index = choose_model(nodes.positions.size());
  // With fewer nodes, a lane's overhead would exceed about 3% of its bytes.
  constexpr std::size_t min_nodes_per_lane = 384;
  const std::size_t lane_count =
      std::clamp<std::size_t>(nodes.positions.size() / min_nodes_per_lane, 1, coder_lane_count);
  output.push_back((lane_count - 1) * coder_model_count + model_index);
  const auto encode = HWY_DYNAMIC_DISPATCH(encode_planes);
  encode(get_coder_network(model_index), lane_count, plane_sizes_, contexts_.data(),
         occupancy_.data(), range_shifts_, output);
}

bool GeometryCoder::decode_occupancy(const LevelNodes& nodes, ByteSpan input,
                                     std::uint8_t* occupancy) {
  const std::size_t header = input.empty() ? 0 : input[0];
  const ByteSpan words = input.subspan(input.empty() ? 0 : 1);
  padded_input_.reserve(words.size());
  std::ranges::copy(words, padded_input_.data());
  sweep_.start_sweep(nodes, CoderInputs::direction);
  recent_models_ |= 1U << header % coder_model_count;
  const auto decode = HWY_DYNAMIC_DISPATCH(decode_planes);
  return decode(get_coder_network(static_cast<int>(header % coder_model_count)),
                header / coder_model_count % coder_lane_count + 1, sweep_,
                {padded_input_.data(), words.size()}, occupancy) &&
         header < coder_model_count * coder_lane_count;
}

bool GeometryCoder::load_recent_networks() {
  for (int index = 0; index < coder_model_count; ++index) {
    if ((recent_models_ >> index & 1) != 0)
      load_into_cache(&get_coder_network(index), sizeof(CoderNetwork));
  }
  return std::exchange(recent_models_, 0) != 0;
}

}  // namespace voxcast::codec
#endif
