#include "harness/scenario/quality/view/view_measurement.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>

#include "harness/scenario/quality/capture_reference.h"

namespace voxcast {
namespace {

constexpr float min_cube_distance_m = 0.5F;
constexpr float view_margin_rad = 0.25F;
constexpr float unseen_cube_weight = 0.01F;

}  // namespace

LevelErrors ViewMeasurement::get_level_errors(LayerMask layers, int upsampling_depth) const {
  const auto get_errors = [](const Rung& rung, int depth) {
    return rung.errors[std::clamp<int>(depth, 0, std::ssize(rung.errors) - 1)].data();
  };
  const auto get_highest_rung = [&](unsigned mask) { return &rungs[std::bit_width(mask) - 1]; };
  const unsigned color_layers = ~unsigned{geometry_layers};
  const Rung* rung = get_highest_rung(layers);
  const PatchError* errors = get_errors(*rung, upsampling_depth);
  // After a loss, geometry may have the colors of a lower track than that of its rung.
  const Rung* color_rung = get_highest_rung(layers & color_layers);
  if (color_rung == get_highest_rung(rung->layers & color_layers)) return {errors, errors};
  return {errors, get_errors(*color_rung, color_rung->role.node_level - rung->role.node_level +
                                              upsampling_depth)};
}

std::vector<std::uint8_t> ViewMeasurement::assign_slices(const SliceLayout& layout) const {
  std::vector<std::uint8_t> slices;
  slices.reserve(patches.size());
  for (const ViewPatch& patch : patches) slices.push_back(layout.find_slice(patch.centroid));
  return slices;
}

void ViewMeasurement::compute_weights(const HeadPose& pose,
                                      std::vector<PatchWeight>& weights) const {
  const float half_angle_rad = pose.field_of_view_rad / 2 + view_margin_rad;
  const float min_projection = (half_angle_rad < std::numbers::pi ? std::cos(half_angle_rad) : -2) *
                               std::hypot(pose.forward[0], pose.forward[1], pose.forward[2]);
  weights.resize(patches.size());
  double weight_sum = 0;
  for (std::size_t index = 0; index < patches.size(); ++index) {
    float squared_distance = 0, projection = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const float offset = patches[index].cube_center[axis] - pose.position[axis];
      squared_distance += offset * offset;
      projection += offset * pose.forward[axis];
    }
    const bool is_seen = projection * std::abs(projection) >=
                         min_projection * std::abs(min_projection) * squared_distance;
    const float inverse_square =
        1 / std::max(squared_distance, min_cube_distance_m * min_cube_distance_m);
    const float weight = (is_seen ? 1 : unseen_cube_weight) * inverse_square;
    weights[index] = {weight * inverse_square, weight};
    weight_sum += weight * patches[index].sample_count;
  }
  if (patches.empty()) return;
  const auto luma_scale = static_cast<float>(1 / weight_sum);
  const float distance_scale = luma_scale * pose.pixels_per_radian * pose.pixels_per_radian;
  for (PatchWeight& weight : weights)
    weight = {weight.distance * distance_scale, weight.luma * luma_scale};
}

std::optional<double> ViewMeasurement::get_best_face_psnr_db(int performer_index) const {
  std::optional<double> best_db;
  DisplayedErrors errors(*this);
  for (const Rung& rung : rungs) {
    for (int depth = 0; depth < std::ssize(rung.errors); ++depth) {
      errors.set_slice(0, rung.layers, depth);
      best_db = std::max(best_db, errors.get_face_psnr_db(performer_index));
    }
  }
  return best_db;
}

DisplayedErrors::DisplayedErrors(const ViewMeasurement& measurement,
                                 std::span<const std::uint8_t> patch_slices)
    : measurement_(&measurement), patch_slices_(patch_slices) {
  slices_.fill({measurement.omitted_errors.data(), measurement.omitted_errors.data()});
}

void DisplayedErrors::set_slice(int slice_index, LayerMask layers, int upsampling_depth) {
  slices_[slice_index] = measurement_->get_level_errors(layers, upsampling_depth);
}

void DisplayedErrors::set_slices(const DisplayRecord& frame, const SliceLayout& layout) {
  if (frame.slices[0] == 0) return;
  for (int index = 0; index < layout.slice_count; ++index) {
    set_slice(index, layout.get_slice_layers(frame.slices, index, measurement_->rungs.size()),
              frame.upsampling_depths[index]);
  }
}

ViewQuality DisplayedErrors::get_quality(std::span<const PatchWeight> weights) const {
  float squared_error_px2 = 0, squared_luma = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    const LevelErrors& errors = get_slice_errors(index);
    squared_error_px2 += weights[index].distance * errors.geometry[index].squared_distance_m2;
    squared_luma += weights[index].luma * errors.luma[index].squared_luma;
  }
  return {std::sqrt(squared_error_px2), to_luma_psnr_db(squared_luma)};
}

std::optional<double> DisplayedErrors::get_face_psnr_db(int performer_index) const {
  if (performer_index >= std::ssize(measurement_->face_patch_indices)) return std::nullopt;
  double squared_luma = 0, sample_count = 0;
  for (const int index : measurement_->face_patch_indices[performer_index]) {
    squared_luma += get_slice_errors(index).luma[index].squared_luma;
    sample_count += measurement_->patches[index].sample_count;
  }
  if (sample_count == 0) return std::nullopt;
  return to_luma_psnr_db(squared_luma / sample_count);
}

}  // namespace voxcast
