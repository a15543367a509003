#include "codec/version1/color_transform.h"

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/version1/color_transform.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/simd_operations-inl.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::version1::HWY_NAMESPACE {
using namespace codec::HWY_NAMESPACE;
namespace {

constexpr ScalableTag<std::int16_t> i16;
constexpr ScalableTag<std::uint16_t> u16;
constexpr ScalableTag<std::uint8_t> u8;
using Vector = Vec<ScalableTag<std::int16_t>>;

// The halves of a node form a binary tree: split S divides group S into groups 2S + 1 and 2S + 2,
// and the last eight groups are the slots.
constexpr int group_count = split_count + slot_count;

// Opposite neighbors are four child edges apart; 9/32 also makes up for missing ones.
constexpr int gradient_weight = 32768 * 9 / 32;

// Sixteen 16-bit entries, of which the first is 0.
class LookupTable {
 public:
  HWY_INLINE explicit LookupTable(const auto& compute_entry) {
    HWY_ALIGN std::uint8_t low_bytes[16]{}, high_bytes[16]{};
    for (int index = 1; index < 16; ++index) {
      const int entry = compute_entry(index);
      low_bytes[index] = entry & 0xff;
      high_bytes[index] = entry >> 8;
    }
    low_bytes_ = LoadDup128(u8, low_bytes);
    high_bytes_ = LoadDup128(u8, high_bytes);
  }

  HWY_INLINE Vector get_entries(Vector indices) const {
    return Or(shuffle_bytes(low_bytes_, indices),
              ShiftLeft<8>(shuffle_bytes(high_bytes_, indices)));
  }

 private:
  Vec<ScalableTag<std::uint8_t>> low_bytes_, high_bytes_;
};

// Scales step by sqrt(1 / a + 1 / b) for halves of a and b children, which gives every coefficient
// the same effect on the squared error, as in an orthonormal transform.
int get_split_step(int step, int shape) {
  constexpr int factors[16] = {0,   362, 314, 296, 264, 256, 234, 256,
                               222, 209, 256, 256, 196, 256, 256, 181};
  return (step * factors[shape] + 128) >> 8;
}

// Returns the lanes whose color is 0, which stands for no node.
HWY_INLINE auto load_colors(const PackedColor* colors, Vector (&channels)[channel_count]) {
  Vec<ScalableTag<std::uint16_t>> low, high;
  LoadInterleaved2(u16, reinterpret_cast<const std::uint16_t*>(colors), low, high);
  channels[0] = BitCast(i16, And(ShiftRight<4>(high), Set(u16, 0xffe)));
  channels[1] = BitCast(i16, And(Or(ShiftLeft<7>(high), ShiftRight<9>(low)), Set(u16, 0xffc)));
  channels[2] = BitCast(i16, And(ShiftLeft<1>(low), Set(u16, 0xffc)));
  return Eq(BitCast(i16, Or(low, high)), Zero(i16));
}

HWY_INLINE void store_colors(Vector luma, Vector cb, Vector cr, Vector flag, PackedColor* colors) {
  const auto round_channel = [](Vector value, int half_unit) HWY_ATTR {
    const Vector clamped = Min(Max(value, Zero(i16)), Set(i16, max_channel_value));
    return BitCast(u16, And(Add(clamped, Set(i16, half_unit)), Set(i16, -2 * half_unit)));
  };
  const auto cb_bits = round_channel(cb, 2);
  StoreInterleaved2(
      Or(Or(ShiftLeft<9>(cb_bits), ShiftRight<1>(round_channel(cr, 2))), BitCast(u16, flag)),
      Or(ShiftLeft<4>(round_channel(luma, 1)), ShiftRight<7>(cb_bits)), u16,
      reinterpret_cast<std::uint16_t*>(colors));
}

HWY_INLINE Vector load_plane(const Plane& plane, std::size_t lane) {
  return Load(i16, plane.lanes + lane);
}

HWY_INLINE void store_plane(Vector vector, Plane& plane, std::size_t lane) {
  Store(vector, i16, plane.lanes + lane);
}

HWY_INLINE Vector load_occupancy(const std::uint8_t* occupancy) {
  return PromoteTo(i16, LoadU(Rebind<std::uint8_t, ScalableTag<std::int16_t>>(), occupancy));
}

// Sets the shapes and weights.
HWY_INLINE void prepare_splits(Vector occupancy, std::size_t lane, const LookupTable& reciprocals,
                               ColorBatch& batch) {
  Vector counts[group_count];
  for (int slot = 0; slot < slot_count; ++slot, occupancy = ShiftRight<1>(occupancy)) {
    counts[split_count + slot] = And(occupancy, Set(i16, 1));
  }
  for (int split = split_count; split-- > 0;) {
    const Vector lower = counts[2 * split + 1], upper = counts[2 * split + 2];
    counts[split] = Add(lower, upper);
    store_plane(Min(Mul(lower, upper), Set(i16, 15)), batch.shapes[split], lane);
    store_plane(Mul(upper, reciprocals.get_entries(counts[split])), batch.weights[split], lane);
  }
}

// Predicts each difference as gradients[channel] times the offset between the halves' centroids.
HWY_INLINE void predict_splits(const Vector (&gradients)[channel_count][3], std::size_t lane,
                               ColorBatch& batch) {
  // A split's weight is also the coordinate of its group's centroid along the split's axis.
  Vector z_offsets[2], z_centroids[2], y_centroids[2];
  for (int half = 0; half < 2; ++half) {
    const Vector lower_z = load_plane(batch.weights[3 + 2 * half], lane);
    z_offsets[half] = Sub(load_plane(batch.weights[4 + 2 * half], lane), lower_z);
    y_centroids[half] = load_plane(batch.weights[1 + half], lane);
    z_centroids[half] = Add(lower_z, MulFixedPoint15(z_offsets[half], y_centroids[half]));
  }
  for (int channel = 0; channel < channel_count; ++channel) {
    const auto [x, y, z] = gradients[channel];
    SplitPlanes& predictions = batch.predictions[channel];
    store_plane(Add(x, Add(MulFixedPoint15(y, Sub(y_centroids[1], y_centroids[0])),
                           MulFixedPoint15(z, Sub(z_centroids[1], z_centroids[0])))),
                predictions[0], lane);
    for (int half = 0; half < 2; ++half) {
      store_plane(Add(y, MulFixedPoint15(z, z_offsets[half])), predictions[1 + half], lane);
    }
    for (int split = 3; split < split_count; ++split) store_plane(z, predictions[split], lane);
  }
}

}  // namespace

void prepare_color_batch(const Level& level, const Neighbors& neighbors, NodeRange nodes,
                         ColorSteps steps, ColorBatch& batch) {
  batch.lane_count = round_up_to_tile(nodes.size());
  batch.steps = steps;
  const LookupTable reciprocals([](int count) { return 32767 / count; });
  const Vector activity_scales[] = {Set(i16, (16 << 15) / std::max(steps[0], 17)),
                                    Set(i16, (16 << 15) / std::max(steps[1], 17))};
  for (std::size_t lane = 0; lane < batch.lane_count; lane += Lanes(i16)) {
    const std::size_t node = nodes.begin + lane;
    prepare_splits(load_occupancy(&level.occupancy[node]), lane, reciprocals, batch);

    Vector center[channel_count], gradients[channel_count][3];
    Vector contrasts[channel_count] = {Zero(i16), Zero(i16), Zero(i16)};
    load_colors(&level.colors[node], center);
    for (int axis = 0; axis < 3; ++axis) {
      Vector lower[channel_count], upper[channel_count];
      const auto lacks_lower = load_colors(&neighbors.lower_colors[axis][node], lower);
      const auto lacks_upper = load_colors(&neighbors.upper_colors[axis][node], upper);
      for (int channel = 0; channel < channel_count; ++channel) {
        const Vector before = IfThenZeroElse(lacks_lower, Sub(center[channel], lower[channel]));
        const Vector after = IfThenZeroElse(lacks_upper, Sub(upper[channel], center[channel]));
        gradients[channel][axis] = MulFixedPoint15(Add(before, after), Set(i16, gradient_weight));
        contrasts[channel] = Add(contrasts[channel], Add(Abs(before), Abs(after)));
      }
    }
    predict_splits(gradients, lane, batch);
    for (int channel = 0; channel < channel_count; ++channel) {
      store_plane(center[channel], batch.node_colors[channel], lane);
    }
    contrasts[1] = SaturatedAdd(contrasts[1], contrasts[2]);
    for (int group = 0; group < context_group_count; ++group) {
      const Vector activity =
          Min(MulFixedPoint15(contrasts[group], activity_scales[group]), Set(i16, max_activity));
      store_plane(Add(activity, Set(i16, min_activity)), batch.activities[group], lane);
    }
  }
}

void analyze_colors(const ColorBatch& batch, const PackedColor* child_colors,
                    CoefficientPlanes& errors) {
  const auto make_table = [](int step) HWY_ATTR {
    return LookupTable([step](int shape) { return (1 << 17) / get_split_step(step, shape); });
  };
  const LookupTable inverse_steps[] = {make_table(batch.steps[0]), make_table(batch.steps[1])};
  for (std::size_t lane = 0; lane < batch.lane_count; lane += Lanes(i16)) {
    Vector means[group_count][channel_count];
    for (int slot = 0; slot < slot_count; ++slot) {
      auto& colors = means[split_count + slot];
      const auto is_missing = load_colors(child_colors + get_child_color_index(lane, slot), colors);
      for (int channel = 0; channel < channel_count; ++channel) {
        colors[channel] =
            IfThenElse(is_missing, load_plane(batch.node_colors[channel], lane), colors[channel]);
      }
    }
    for (int split = split_count; split-- > 0;) {
      const Vector shape = load_plane(batch.shapes[split], lane);
      const Vector weight = load_plane(batch.weights[split], lane);
      for (int channel = 0; channel < channel_count; ++channel) {
        const Vector lower = means[2 * split + 1][channel];
        const Vector difference = Sub(means[2 * split + 2][channel], lower);
        means[split][channel] = Add(lower, MulFixedPoint15(difference, weight));
        const Vector error = Sub(difference, load_plane(batch.predictions[channel][split], lane));
        const Vector inverse_step = inverse_steps[get_context_group(channel)].get_entries(shape);
        store_plane(MulFixedPoint15(ShiftLeft<2>(error), inverse_step), errors[channel][split],
                    lane);
      }
    }
  }
}

void reconstruct_colors(const ColorBatch& batch, const CoefficientPlanes& coefficients,
                        const std::uint8_t* occupancy, PackedColor* child_colors) {
  const auto make_table = [](int step) HWY_ATTR {
    return LookupTable([step](int shape) { return get_split_step(step, shape); });
  };
  const LookupTable steps[] = {make_table(batch.steps[0]), make_table(batch.steps[1])};
  for (std::size_t lane = 0; lane < batch.lane_count; lane += Lanes(i16)) {
    Vector means[group_count][channel_count];
    for (int channel = 0; channel < channel_count; ++channel) {
      means[0][channel] = load_plane(batch.node_colors[channel], lane);
    }
    for (int split = 0; split < split_count; ++split) {
      const Vector shape = load_plane(batch.shapes[split], lane);
      const Vector weight = load_plane(batch.weights[split], lane);
      for (int channel = 0; channel < channel_count; ++channel) {
        const Vector step = steps[get_context_group(channel)].get_entries(shape);
        const Vector difference = Add(load_plane(batch.predictions[channel][split], lane),
                                      Mul(load_plane(coefficients[channel][split], lane), step));
        const Vector lower = Sub(means[split][channel], MulFixedPoint15(difference, weight));
        means[2 * split + 1][channel] = lower;
        means[2 * split + 2][channel] = Add(lower, difference);
      }
    }
    Vector flags = load_occupancy(occupancy + lane);
    for (int slot = 0; slot < slot_count; ++slot, flags = ShiftRight<1>(flags)) {
      const auto& colors = means[split_count + slot];
      store_colors(colors[0], colors[1], colors[2], And(flags, Set(i16, occupied_flag)),
                   child_colors + get_child_color_index(lane, slot));
    }
  }
}

}  // namespace voxcast::codec::version1::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec::version1 {

HWY_EXPORT(prepare_color_batch);
HWY_EXPORT(analyze_colors);
HWY_EXPORT(reconstruct_colors);

void prepare_color_batch(const Level& level, const Neighbors& neighbors, NodeRange nodes,
                         ColorSteps steps, ColorBatch& batch) {
  HWY_DYNAMIC_DISPATCH(prepare_color_batch)(level, neighbors, nodes, steps, batch);
}

void analyze_colors(const ColorBatch& batch, const PackedColor* child_colors,
                    CoefficientPlanes& errors) {
  HWY_DYNAMIC_DISPATCH(analyze_colors)(batch, child_colors, errors);
}

void reconstruct_colors(const ColorBatch& batch, const CoefficientPlanes& coefficients,
                        const std::uint8_t* occupancy, PackedColor* child_colors) {
  HWY_DYNAMIC_DISPATCH(reconstruct_colors)(batch, coefficients, occupancy, child_colors);
}

}  // namespace voxcast::codec::version1
#endif
