#include "codec/version1/color_contexts.h"

#include <cstring>

#include "codec/simd_targets.h"
#include "codec/version1/value_tables.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/color_contexts.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
using namespace codec::HWY_NAMESPACE;
namespace {

constexpr ScalableTag<std::int16_t> i16;
using Vector = Vec<ScalableTag<std::int16_t>>;

// The terms of a context.
struct ContextWeights {
  std::int16_t activity;     // In 1/64.
  std::int16_t own_node;     // The group's magnitudes in the node, relative to those in the window.
  std::int16_t window;       // In 1/16; the group's magnitudes in nearby nodes.
  std::int16_t other_group;  // In 1/4; the node's magnitudes in the other context group.
};

// By context group and by the split's axis. Tuned on generated scenes.
constexpr ContextWeights context_weights[context_group_count][3] = {
    {{25, 0, 0, 0}, {10, 4, 42, 14}, {5, 3, 26, 8}}, {{7, 0, 0, 19}, {5, 4, 28, 5}, {2, 3, 10, 3}}};

// These limits keep the weighted sum within 16 bits.
constexpr int max_magnitude = 31, max_window_sum = 1023;

HWY_INLINE Vector load_magnitudes(const Plane& plane, std::size_t lane) {
  const Vector limit = Set(i16, max_magnitude);
  return Abs(Max(Min(Load(i16, plane.lanes + lane), limit), Neg(limit)));
}

// Calls visit(lane) for each vector of the tiles in which context_group is coded.
HWY_INLINE void for_each_coded_vector(const ColorBatch& batch, const ColorContexts& state,
                                      int context_group, const auto& visit) {
  for (std::size_t tile = 0, end = batch.lane_count / tile_size; tile < end; ++tile) {
    if ((state.coded_tiles >> (8 * context_group + tile) & 1) == 0) continue;
    for (std::size_t offset = 0; offset < tile_size; offset += Lanes(i16))
      visit(tile * tile_size + offset);
  }
}

HWY_INLINE void add_magnitudes(const ColorBatch& batch, const CoefficientPlanes& values, int split,
                               int context_group, ColorContexts& state) {
  std::int16_t* sums = state.magnitude_sums[context_group] + ColorContexts::margin;
  for_each_coded_vector(batch, state, context_group, [&](std::size_t lane) HWY_ATTR {
    Vector sum = Add(Load(i16, sums + lane), load_magnitudes(values[context_group][split], lane));
    if (context_group == 1) sum = Add(sum, load_magnitudes(values[2][split], lane));
    Store(sum, i16, sums + lane);
  });
}

HWY_INLINE Vector compute_context(Vector activity, const std::int16_t* sums, Vector other_sum,
                                  ContextWeights weights) {
  const Vector window = Add(Add(Add(LoadU(i16, sums - 2), LoadU(i16, sums - 1)),
                                Add(LoadU(i16, sums + 1), LoadU(i16, sums + 2))),
                            Mul(Load(i16, sums), Set(i16, weights.own_node)));
  Vector context = MulFixedPoint15(activity, Set(i16, weights.activity << 9));
  context = Add(context, MulFixedPoint15(ShiftLeft<4>(Min(window, Set(i16, max_window_sum))),
                                         Set(i16, weights.window << 7)));
  context = Add(context, ShiftRight<2>(Mul(other_sum, Set(i16, weights.other_group))));
  return Min(context, Set(i16, max_context));
}

// Writes the lanes of one vector that have a coefficient, and returns their count. Highway would
// compress a wider vector of 16-bit lanes through memory, with a store-forwarding stall.
HWY_INLINE std::size_t list_present_lanes(const Plane& shapes, std::size_t first_lane,
                                          std::int16_t* output) {
  constexpr Full128<std::int16_t> tag;
  HWY_ALIGN static constexpr std::int16_t offsets[] = {0, 1, 2, 3, 4, 5, 6, 7};
  std::size_t count = 0;
  for (std::size_t part = 0; part < Lanes(i16); part += Lanes(tag)) {
    const std::size_t lane = first_lane + part;
    const auto is_present = Gt(Load(tag, shapes.lanes + lane), Zero(tag));
    StoreU(compress_lanes(Add(Load(tag, offsets), Set(tag, lane)), is_present), tag,
           output + count);
    count += count_true_lanes(tag, is_present);
  }
  return count;
}

}  // namespace

std::size_t prepare_color_run(const ColorBatch& batch, const CoefficientPlanes& values, int split,
                              int context_group, int gain, ColorContexts& state) {
  if (context_group == 1) {
    add_magnitudes(batch, values, split, 0, state);
  } else if (split > 0) {
    add_magnitudes(batch, values, split - 1, 1, state);
  } else {
    std::memset(state.magnitude_sums, 0, sizeof(state.magnitude_sums));
  }
  const ContextWeights weights = context_weights[context_group][std::min((split + 1) / 2, 2)];
  const std::int16_t* sums = state.magnitude_sums[context_group] + ColorContexts::margin;
  const std::int16_t* other_sums = state.magnitude_sums[1 - context_group] + ColorContexts::margin;
  std::size_t count = 0;
  for_each_coded_vector(batch, state, context_group, [&](std::size_t lane) HWY_ATTR {
    const Vector context = compute_context(Load(i16, batch.activities[context_group].lanes + lane),
                                           sums + lane, Load(i16, other_sums + lane), weights);
    const Vector scale = MulFixedPoint15(ShiftLeft<15 - gain_shift>(context), Set(i16, gain));
    Store(Min(scale, Set(i16, max_scale)), i16, state.contexts.lanes + lane);
    count += list_present_lanes(batch.shapes[split], lane, state.indices.lanes + count);
  });
  return count;
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(prepare_color_run);

std::span<const std::int16_t> prepare_color_run(const ColorBatch& batch,
                                                const CoefficientPlanes& values, int split,
                                                int context_group, int gain, ColorContexts& state) {
  return {state.indices.lanes, HWY_DYNAMIC_DISPATCH(prepare_color_run)(batch, values, split,
                                                                       context_group, gain, state)};
}

}  // namespace voxcast::codec::version1
#endif
