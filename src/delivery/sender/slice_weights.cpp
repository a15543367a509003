#include "delivery/sender/slice_weights.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace voxcast {
namespace {

// The view error's own margin of 0.25 rad, and the turn of a head before the choice is displayed.
constexpr float view_margin_rad = 0.35F;
constexpr float unseen_weight = 0.01F;
constexpr float unseen_pixel_count = 10;  // Its square root's inverse.
constexpr float min_squared_distance_m2 = 0.25F;
constexpr float default_distance_m = 3;
// The scorer's reference uses 0.01, which loses over 0.3 dB of luma against one level for all.
constexpr float luma_loss_factor = 0.08F;
constexpr float max_distance_scale = 1e20F;  // Keeps every loss finite.

Float4 broadcast_value(float value) { return Float4{} + value; }

Float4 compute_square_roots(Float4 values) {
  return Float4{std::sqrt(values[0]), std::sqrt(values[1]), std::sqrt(values[2]),
                std::sqrt(values[3])};
}

float sum_lanes(Float4 values) { return values[0] + values[1] + values[2] + values[3]; }

// Writes weights that lack their scale, and returns their sum without the priorities.
float weigh_by_pose(const SliceOffer::Layout& layout, const HeadPose& pose, SliceWeights& weights) {
  const float half_angle_rad =
      std::clamp(pose.field_of_view_rad / 2, 0.0F, 3 - view_margin_rad) + view_margin_rad;
  const float cosine = std::cos(half_angle_rad), sine = std::sin(half_angle_rad);
  const float inverse_length = 1 / std::hypot(pose.forward[0], pose.forward[1], pose.forward[2]);
  const Float4 zero{}, one = broadcast_value(1);
  Float4 weight_sum{};
  for (int group = 0; group < layout.count_groups(); ++group) {
    Float4 squared_distance{}, depth{};
    for (int axis = 0; axis < 3; ++axis) {
      const Float4 offset = layout.centers[axis].get_group(group) - pose.position[axis];
      squared_distance += offset * offset;
      depth += offset * (pose.forward[axis] * inverse_length);
    }
    // How far the ball's center lies inside the view cone.
    const Float4 inside_m =
        depth * sine -
        compute_square_roots(max_lanes(squared_distance - depth * depth, zero)) * cosine;
    const Float4 radius = layout.radii.get_group(group) + 1e-3F;
    const Float4 seen_fraction = min_lanes(0.5F + inside_m / (2 * radius), one);
    const Float4 inverse_square =
        1 / max_lanes(squared_distance, broadcast_value(min_squared_distance_m2));
    const Float4 weight = layout.areas.get_group(group) * inverse_square *
                          max_lanes(seen_fraction, broadcast_value(unseen_weight));
    const Float4 luma_weight = layout.priorities.get_group(group) * weight;
    weights.luma_weights.set_group(group, luma_weight);
    weights.distance_weights.set_group(group, luma_weight * inverse_square);
    const Float4 pixel_size =
        max_lanes(compute_square_roots(squared_distance) - radius, zero) / pose.pixels_per_radian;
    weights.min_node_sizes.set_group(
        group, (seen_fraction > 0 ? pixel_size : unseen_pixel_count * pixel_size) / 2);
    weight_sum += weight + 0 * inside_m;  // Not finite if the direction is not.
  }
  return sum_lanes(weight_sum);
}

float weigh_by_area(const SliceOffer::Layout& layout, SliceWeights& weights) {
  Float4 weight_sum{};
  for (int group = 0; group < layout.count_groups(); ++group) {
    const Float4 weight = layout.priorities.get_group(group) * layout.areas.get_group(group);
    weights.luma_weights.set_group(group, weight);
    weights.distance_weights.set_group(group, weight / (default_distance_m * default_distance_m));
    weights.min_node_sizes.set_group(group, Float4{});
    weight_sum += layout.areas.get_group(group);
  }
  return sum_lanes(weight_sum);
}

// Returns log2(value) within 0.09, for a positive value.
float approximate_log2(float value) {
  return static_cast<float>(std::bit_cast<std::int32_t>(value)) / (1 << 23) - 127;
}

float compute_octave(const SliceOffer::Layout& layout, const SliceWeights& weights, int slice) {
  return approximate_log2(weights.distance_weights.get_value(slice) /
                          (layout.areas.get_value(slice) + 1e-9F));
}

}  // namespace

float WeightScale::weigh_slices(const SliceOffer::Layout& layout, SliceWeights& weights) const {
  return pose_ ? weigh_by_pose(layout, *pose_, weights) : weigh_by_area(layout, weights);
}

bool WeightScale::set_factors(float weight_sum) {
  const float resolution = pose_.value_or(HeadPose()).pixels_per_radian;
  if (!pose_) {
    weight_sum = std::max(weight_sum, 1e-6F);
  } else if (!(resolution > 0 && resolution * resolution / weight_sum < max_distance_scale)) {
    pose_.reset();
    return false;
  }
  distance_factor_ = resolution * resolution / weight_sum;
  luma_factor_ = luma_loss_factor / weight_sum;
  return true;
}

void WeightScale::scale_weights(const SliceOffer::Layout& layout, SliceWeights& weights) const {
  for (int group = 0; group < layout.count_groups(); ++group) {
    weights.distance_weights.set_group(
        group, distance_factor_ * weights.distance_weights.get_group(group));
    weights.luma_weights.set_group(group, luma_factor_ * weights.luma_weights.get_group(group));
  }
}

float find_max_octave(const SliceOffer::Layout& layout, const SliceWeights& weights) {
  float max_octave = -HUGE_VALF;
  for (int slice = 0; slice < layout.slice_count; ++slice)
    max_octave = std::max(max_octave, compute_octave(layout, weights, slice));
  return max_octave;
}

float compute_min_node_size(const Bounds& bounds, const HeadPose& pose) {
  float squared_distance = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const float position = pose.position[axis];
    const float offset = std::max({bounds.min[axis] - position, position - bounds.max[axis], 0.0F});
    squared_distance += offset * offset;
  }
  return pose.pixels_per_radian > 0 ? std::sqrt(squared_distance) / pose.pixels_per_radian / 2 : 0;
}

// One level of upsampling removes an error in proportion to the squared edge of the nodes, and adds
// points in inverse proportion. So a weight of 16 times less is worth one level.
void compute_slice_hints(const SliceOffer& offer, const SliceWeights& weights, float max_octave,
                         SliceHints& hints) {
  constexpr float ranks_per_octave = SliceHint::ranks_per_level / 4.0F;
  const SliceOffer::Layout& layout = offer.get_layout();
  const SliceOffer::Rung& trunk = offer.get_rungs().front();
  const float voxel_size = std::ldexp(trunk.node_size, -trunk.role.node_level);
  float max_point_count = 1;
  for (int slice = 0; slice < layout.slice_count; ++slice)
    max_point_count = std::max(max_point_count, trunk.point_counts.get_value(slice));
  for (int slice = 0; slice < layout.slice_count; ++slice) {
    const float rank =
        ranks_per_octave * std::max(max_octave - compute_octave(layout, weights, slice), 0.0F);
    const float min_size = weights.min_node_sizes.get_value(slice);
    hints[slice].rank = static_cast<int>(std::min<float>(rank, SliceHint::max_rank));
    hints[slice].min_level =
        (min_size > voxel_size) + (min_size > 2 * voxel_size) + (min_size > 4 * voxel_size);
    hints[slice].area = static_cast<std::uint8_t>(
        std::ceil(UINT8_MAX * trunk.point_counts.get_value(slice) / max_point_count - 0.01F));
  }
}

}  // namespace voxcast
