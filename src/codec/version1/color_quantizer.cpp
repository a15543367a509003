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

}  // namespace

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

HWY_EXPORT(add_temporal_prediction);
HWY_EXPORT(attenuate_activities);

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
