#include "codec/version1/color_quantizer.h"

#include <numeric>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/color_quantizer.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
namespace {

using namespace hwy::HWY_NAMESPACE;

constexpr ScalableTag<std::int16_t> i16;
using Vector = Vec<ScalableTag<std::int16_t>>;

// In sixteenths, for moving and for static nodes.
struct NodeWeights {
  int moving, stationary;
};
using ModeWeights = std::array<NodeWeights, temporal_mode_count>;
constexpr ModeWeights reference_weights = {{{0, 0}, {9, 9}, {13, 16}, {16, 16}}};
constexpr ModeWeights activity_weights = {{{16, 16}, {14, 14}, {12, 3}, {9, 1}}};

HWY_INLINE Vector select_weights(const ColorBatch& batch, std::size_t lane, NodeWeights weights,
                                 int factor) {
  return IfThenElse(MaskFromVec(Load(i16, batch.static_masks.lanes + lane)),
                    Set(i16, weights.stationary * factor), Set(i16, weights.moving * factor));
}

// The smaller magnitude takes fewer bits, above all where low activity makes it the expected one,
// so the rounding offset grows with the activity.
HWY_INLINE Vector quantize_error(Vector error, const ColorBatch& batch, int channel,
                                 std::size_t lane) {
  const Vector activity = Load(i16, batch.activities[get_context_group(channel)].lanes + lane);
  const Vector min_offset = Set(i16, channel == 0 ? 3 : 2), max_offset = Set(i16, 7);
  const Vector offset =
      Min(Add(MulFixedPoint15(activity, Set(i16, 32768 / 64)), min_offset), max_offset);
  return ShiftRight<4>(Add(error, Xor(offset, And(BroadcastSignBit(error), Set(i16, 15)))));
}

HWY_INLINE Vector predict_coefficient(const ColorBatch& batch, const Plane& reference_errors,
                                      std::size_t lane, int mode) {
  return MulFixedPoint15(Load(i16, reference_errors.lanes + lane),
                         select_weights(batch, lane, reference_weights[mode], 1 << 7));
}

// Calls visit(channel, split, lane) for each vector of coefficients in a tile.
template <typename Visit>
HWY_INLINE void for_each_vector(std::size_t tile, const Visit& visit) {
  for (std::size_t offset = 0; offset < tile_size; offset += Lanes(i16)) {
    for (int channel = 0; channel < channel_count; ++channel) {
      for (int split = 0; split < split_count; ++split) {
        visit(channel, split, tile * tile_size + offset);
      }
    }
  }
}

int choose_temporal_mode(const ColorBatch& batch, int previous_mode,
                         const CoefficientPlanes& errors, const CoefficientPlanes& reference_errors,
                         std::size_t tile) {
  Vector lane_costs[temporal_mode_count];
  for (Vector& cost : lane_costs) cost = Zero(i16);
  for_each_vector(tile, [&](int channel, int split, std::size_t lane) HWY_ATTR {
    const Vector error = Load(i16, errors[channel][split].lanes + lane);
    for (int mode = 0; mode < temporal_mode_count; ++mode) {
      const Vector prediction =
          predict_coefficient(batch, reference_errors[channel][split], lane, mode);
      const Vector magnitude = Min(Abs(Sub(error, ShiftLeft<4>(prediction))), Set(i16, 511));
      // Rate plus distortion: linear up to one step, and flatter from there.
      const Vector cost = Min(magnitude, Add(ShiftRight<2>(magnitude), Set(i16, 12)));
      lane_costs[mode] = Add(lane_costs[mode], cost);
    }
  });
  std::array<int, temporal_mode_count> costs;
  for (int mode = 0; mode < temporal_mode_count; ++mode) {
    HWY_ALIGN std::int16_t lanes[MaxLanes(i16)];
    Store(lane_costs[mode], i16, lanes);
    costs[mode] = std::accumulate(std::begin(lanes), std::end(lanes), 0);
  }
  costs[0] -= costs[0] / 64;   // Quantizing toward a prediction enlarges the key form.
  costs[previous_mode] -= 16;  // A change of mode takes about as many bits as one coefficient.
  return static_cast<int>(std::ranges::min_element(costs) - costs.begin());
}

}  // namespace

void quantize_colors(const ColorBatch& batch, const CoefficientPlanes& errors,
                     CoefficientPlanes& coefficients) {
  for (std::size_t tile = 0; tile < batch.lane_count / tile_size; ++tile) {
    for_each_vector(tile, [&](int channel, int split, std::size_t lane) HWY_ATTR {
      Store(quantize_error(Load(i16, errors[channel][split].lanes + lane), batch, channel, lane),
            i16, coefficients[channel][split].lanes + lane);
    });
  }
}

void quantize_color_residuals(const ColorBatch& batch, const CoefficientPlanes& errors,
                              const CoefficientPlanes& reference_errors,
                              CoefficientPlanes& residuals, int previous_mode,
                              TemporalModes& modes) {
  for (std::size_t tile = 0; tile < batch.lane_count / tile_size; ++tile) {
    const int mode = previous_mode = modes[tile] =
        choose_temporal_mode(batch, previous_mode, errors, reference_errors, tile);
    for_each_vector(tile, [&](int channel, int split, std::size_t lane) HWY_ATTR {
      const Vector prediction =
          predict_coefficient(batch, reference_errors[channel][split], lane, mode);
      const Vector error = Load(i16, errors[channel][split].lanes + lane);
      Store(quantize_error(Sub(error, ShiftLeft<4>(prediction)), batch, channel, lane), i16,
            residuals[channel][split].lanes + lane);
    });
  }
}

void add_temporal_prediction(const ColorBatch& batch, const CoefficientPlanes& reference_errors,
                             const TemporalModes& modes, const CoefficientPlanes& residuals,
                             CoefficientPlanes& coefficients) {
  for (std::size_t tile = 0; tile < batch.lane_count / tile_size; ++tile) {
    const int mode = modes[tile];
    for_each_vector(tile, [&](int channel, int split, std::size_t lane) HWY_ATTR {
      Store(Add(Load(i16, residuals[channel][split].lanes + lane),
                predict_coefficient(batch, reference_errors[channel][split], lane, mode)),
            i16, coefficients[channel][split].lanes + lane);
    });
  }
}

void attenuate_activities(const TemporalModes& modes, ColorBatch& batch) {
  for (Plane& plane : batch.activities) {
    for (std::size_t lane = 0; lane < batch.lane_count; lane += Lanes(i16)) {
      const Vector weight =
          select_weights(batch, lane, activity_weights[modes[lane / tile_size]], 2047);
      Store(MulFixedPoint15(Load(i16, plane.lanes + lane), weight), i16, plane.lanes + lane);
    }
  }
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(quantize_colors);
HWY_EXPORT(quantize_color_residuals);
HWY_EXPORT(add_temporal_prediction);
HWY_EXPORT(attenuate_activities);

void quantize_colors(const ColorBatch& batch, const CoefficientPlanes& errors,
                     CoefficientPlanes& coefficients) {
  HWY_DYNAMIC_DISPATCH(quantize_colors)(batch, errors, coefficients);
}

TemporalModes quantize_color_residuals(const ColorBatch& batch, const CoefficientPlanes& errors,
                                       const CoefficientPlanes& reference_errors,
                                       CoefficientPlanes& residuals, int previous_mode) {
  TemporalModes modes{};
  HWY_DYNAMIC_DISPATCH(quantize_color_residuals)(batch, errors, reference_errors, residuals,
                                                 previous_mode, modes);
  return modes;
}

void add_temporal_prediction(const ColorBatch& batch, const CoefficientPlanes& reference_errors,
                             const TemporalModes& modes, const CoefficientPlanes& residuals,
                             CoefficientPlanes& coefficients) {
  HWY_DYNAMIC_DISPATCH(add_temporal_prediction)(batch, reference_errors, modes, residuals,
                                                coefficients);
}

void attenuate_activities(const TemporalModes& modes, ColorBatch& batch) {
  HWY_DYNAMIC_DISPATCH(attenuate_activities)(modes, batch);
}

}  // namespace voxcast::codec::version1
#endif
