#include "calibration/rig_calibrator.h"

#include <algorithm>
#include <cmath>

#include "calibration/median.h"
#include "calibration/pairwise_estimator.h"
#include "calibration/surface_matches.h"

namespace voxcast {
namespace {

using Parameters = PairwiseEstimator::Parameters;
using Geometry = decltype(RigCorrection::geometry);
using Measurement = PairwiseEstimator::Measurement;

constexpr int converging_frame_count = 15;
// In the order of RigCorrection::geometry.
constexpr std::array<float, geometry_parameter_count> geometry_prior_deviations = {
    0.005F, 0.005F, 0.005F, 0.002F, 0.002F, 0.002F, 0.008F,
    0.02F,  0.02F,  0.03F,  0.03F,  0.03F,  0.001F};
constexpr double distance_deviation_m = 0.003;
constexpr double log_gain_prior_deviation = 0.1;
constexpr double log_color_deviation = 0.1;
// Outside this range, noise and saturation bias the ratio of two colors.
constexpr float min_color_value = 20, max_color_value = 215;
// A larger log gain may itself have moved the colors out of that range.
constexpr float max_harmless_log_gain = 0.25F;

// A rig is misaligned above this median distance, if that is also a multiple of the other rigs'.
constexpr float min_misaligned_distance_m = 0.007F;
constexpr float min_misaligned_distance_ratio = 3;
constexpr float free_space_distance_m = 0.1F;
constexpr int min_misaligned_frame_count = 2;
constexpr std::size_t min_match_count = 40;
// Smaller changes are not applied, so that a surface at rest keeps its voxels and colors.
constexpr double min_applied_shift_m = 0.0004;
// A correction from one tile's samples is extrapolated to the whole stage, where its error is about
// 1 mm. So it must be larger, unless the rig is misaligned.
constexpr double min_applied_cropped_shift_m = 0.0012;
constexpr double min_applied_log_gain = 0.008;
// With larger pixels, a patch spans a limb's curvature, which biases the estimate. The smallest
// applied shift of an aligned rig therefore grows by the excess.
constexpr double max_unbiased_pixel_size_m = 0.009;
// Matches at a large error are false, and lead anywhere. The search for such a rig's geometry
// therefore starts anew unless its distance falls by min_progress_ratio every few frames.
constexpr int max_stalled_frame_count = 4;
constexpr float min_progress_ratio = 0.9F;
constexpr float min_diverged_distance_m = 0.03F;  // Of a rig that no majority shows misaligned.

Parameters to_parameters(std::span<const float> values) {
  return Eigen::VectorXf::Map(values.data(), std::ssize(values)).cast<double>();
}

void copy_parameters(const Parameters& parameters, std::span<float> output) {
  const Parameters clamped =
      parameters.cwiseMax(-max_parameter_magnitude).cwiseMin(max_parameter_magnitude);
  std::ranges::copy(clamped, output.begin());
}

// A value that the rig's own gain has pushed out of range still shows which way to correct that.
bool is_usable_color(float value, float log_gain) {
  return (value >= min_color_value || (value >= 1 && log_gain < -max_harmless_log_gain)) &&
         (value <= max_color_value || log_gain > max_harmless_log_gain);
}

// Returns each image's median distance to the images that are neither outlying nor suspect.
std::vector<std::optional<float>> compute_median_distances(std::span<const SurfaceMatch> matches,
                                                           const std::vector<bool>& is_outlying,
                                                           const std::vector<bool>& is_suspect) {
  std::vector<std::vector<float>> distances(is_outlying.size());
  for (const SurfaceMatch& match : matches) {
    const float distance_m =
        match.patches ? std::abs(match.get_distance_m()) : free_space_distance_m;
    for (const int side : {0, 1}) {
      if (const int other = match.image_indices[1 - side];
          !is_outlying[other] && !is_suspect[other])
        distances[match.image_indices[side]].push_back(distance_m);
    }
  }
  std::vector<std::optional<float>> medians;
  for (std::vector<float>& values : distances) {
    medians.push_back(values.size() < min_match_count ? std::nullopt
                                                      : std::optional(select_median(values)));
  }
  return medians;
}

// A misaligned image also raises the distances of its neighbors. So the worst is taken first, and
// those in is_suspect are no reference. A majority of the images must agree with each other.
std::vector<bool> find_outlying_images(std::span<const SurfaceMatch> matches,
                                       const std::vector<bool>& is_suspect) {
  const std::size_t image_count = is_suspect.size();
  std::vector<bool> is_outlying(image_count);
  std::vector<std::optional<float>> medians =
      compute_median_distances(matches, is_outlying, is_suspect);
  while (image_count > 0) {
    const auto worst_index = std::ranges::max_element(medians) - medians.begin();
    const float worst_distance_m = medians[worst_index].value_or(0);
    if (worst_distance_m < min_misaligned_distance_m) break;
    is_outlying[worst_index] = true;
    medians = compute_median_distances(matches, is_outlying, is_suspect);
    std::size_t agreeing_count = 0;
    for (std::size_t index = 0; index < image_count; ++index) {
      if (is_outlying[index]) medians[index].reset();
      agreeing_count +=
          medians[index] && min_misaligned_distance_ratio * *medians[index] <= worst_distance_m;
    }
    if (2 * agreeing_count > image_count) continue;
    is_outlying[worst_index] = false;
    break;
  }
  return is_outlying;
}

}  // namespace

class RigCalibrator::Implementation {
 public:
  std::map<NodeName, RigCalibration> add_frame(std::span<const CalibrationView> all_views) {
    std::vector<View> views;
    std::vector<const RigImage*> images;
    for (const CalibrationView& view : all_views) {
      if (view.image->calibration.model != CameraModel::Pinhole) continue;
      views.push_back({view, &find_or_add_rig(view)});
      images.push_back(view.image);
    }
    const bool are_cropped = std::ranges::any_of(all_views, &CalibrationView::is_cropped);
    const std::vector<SurfaceMatch> matches = find_surface_matches(images, are_cropped, random_);
    std::vector<bool> is_suspect;
    for (const View& view : views) is_suspect.push_back(view.rig->outlying_frame_count > 0);
    if (2 * std::ranges::count(is_suspect, true) >= std::ssize(views))
      is_suspect.assign(views.size(), false);
    const std::vector<bool> is_outlying = find_outlying_images(matches, is_suspect);
    const auto distances_m = compute_median_distances(matches, is_outlying, is_suspect);
    // A tile may hold almost no surface for a while, which says nothing about the rigs.
    const auto overlap_count =
        std::ranges::count_if(distances_m, [](auto distance_m) { return !!distance_m; });
    if (!are_cropped || 2 * overlap_count > std::ssize(views))
      remaining_converging_count_ = std::max(remaining_converging_count_ - 1, 0);
    for (std::size_t index = 0; index < views.size(); ++index) {
      views[index].has_overlap = distances_m[index].has_value();
      if (views[index].has_overlap) update_alignment(views[index], is_outlying[index]);
    }
    add_matches(views, matches);

    // 0 disables the check for empty images, since a working camera may see nothing of one tile.
    const std::size_t median_sample_count = are_cropped ? 0 : compute_median_sample_count(images);
    std::map<NodeName, RigCalibration> calibrations;
    for (int index = 0; index < std::ssize(views); ++index) {
      const View& view = views[index];
      RigCorrection correction = propose_correction(view, index, matches);
      if (has_search_stalled(view, distances_m[index])) restart_search(*view.rig, correction);
      correction.version += correction != view.correction;
      std::optional<float>& distance_m = last_distances_m_[view.rig_name];
      if (!are_cropped || distances_m[index]) distance_m = distances_m[index];
      calibrations[view.rig_name] = {correction, distance_m,
                                     defect_detectors_[view.rig_name].add_frame(
                                         *view.image, distances_m[index], median_sample_count)};
    }
    return calibrations;
  }

  bool is_converging() const { return remaining_converging_count_ > 0; }

 private:
  struct RigState {
    int index = 0;  // In the estimators.
    int outlying_frame_count = 0;
    Geometry aligned_geometry{};  // When the rig last agreed with the others.
    int restart_count = 0;        // Since then.
    // Of the search since the last restart.
    float best_distance_m = INFINITY;
    int stalled_frame_count = 0;
  };

  struct View : CalibrationView {
    RigState* rig;
    bool has_overlap = false;
  };

  RigState& find_or_add_rig(const CalibrationView& view) {
    const auto [entry, is_new] =
        rigs_.try_emplace(view.rig_name, RigState{static_cast<int>(rigs_.size())});
    if (is_new) {
      if (view.correction.is_misaligned)
        entry->second.outlying_frame_count = min_misaligned_frame_count;
      geometry_.add_rig(to_parameters(view.correction.geometry));
      color_.add_rig(to_parameters(view.correction.log_color_gains));
    }
    return entry->second;
  }

  void update_alignment(const View& view, bool is_outlying) {
    int& frame_count = view.rig->outlying_frame_count;
    if (is_outlying != (frame_count > 0)) remaining_converging_count_ = converging_frame_count;
    // Earlier frames show the camera's old pose, or were matched with too large an error.
    if (is_outlying || frame_count > 0)
      geometry_.reset_rig(view.rig->index, to_parameters(view.correction.geometry));
    frame_count = is_outlying ? std::min(frame_count + 1, min_misaligned_frame_count) : 0;
  }

  static bool has_search_stalled(const View& view, std::optional<float> distance_m) {
    RigState& rig = *view.rig;
    if (rig.outlying_frame_count == 0 && distance_m.value_or(0) < min_diverged_distance_m) {
      if (distance_m && *distance_m < min_misaligned_distance_m)
        rig = {.index = rig.index, .aligned_geometry = view.correction.geometry};
      rig.stalled_frame_count = 0;
      return false;
    }
    if (!distance_m || *distance_m >= min_progress_ratio * rig.best_distance_m)
      return ++rig.stalled_frame_count >= max_stalled_frame_count;
    rig.best_distance_m = *distance_m;
    rig.stalled_frame_count = 0;
    return false;
  }

  // Starts in turn from where the camera was last aligned, and from the pose that it reports.
  void restart_search(RigState& rig, RigCorrection& correction) {
    correction.geometry = rig.restart_count++ % 2 == 0 ? rig.aligned_geometry : Geometry();
    geometry_.reset_rig(rig.index, to_parameters(correction.geometry));
    rig.best_distance_m = INFINITY;
    rig.stalled_frame_count = 0;
  }

  void add_matches(std::span<const View> views, std::span<const SurfaceMatch> matches) {
    std::vector<Measurement> distances, color_ratios;
    for (const SurfaceMatch& match : matches) {
      const std::array pair = {&views[match.image_indices[0]], &views[match.image_indices[1]]};
      if (!match.patches || !pair[0]->has_overlap || !pair[1]->has_overlap) continue;
      const std::array rig_indices = {pair[0]->rig->index, pair[1]->rig->index};
      Measurement& distance =
          distances.emplace_back(Measurement{rig_indices, {}, match.get_distance_m()});
      for (const int side : {0, 1}) {
        Parameters& gradient = distance.gradients[side];
        gradient =
            ((*match.patches)[side].jacobian.transpose() * match.get_normal()).cast<double>();
        // A match with an outlying rig corrects only that rig.
        if (pair[1 - side]->rig->outlying_frame_count > 0) gradient.setZero();
        // An outlying rig has a pose error, which the depth terms would partly absorb.
        if (pair[side]->rig->outlying_frame_count > 0) gradient.tail(depth_term_count).setZero();
        distance.offset -=
            (side == 0 ? 1 : -1) * gradient.dot(to_parameters(pair[side]->correction.geometry));
      }
      if (pair[0]->rig->outlying_frame_count + pair[1]->rig->outlying_frame_count > 0) continue;
      for (int channel = 0; channel < 3; ++channel) {
        const float first = (*match.patches)[0].color[channel],
                    second = (*match.patches)[1].color[channel];
        if (!is_usable_color(first, pair[0]->correction.log_color_gains[channel]) ||
            !is_usable_color(second, pair[1]->correction.log_color_gains[channel]))
          continue;
        const Parameters gradient = Eigen::Vector3d::Unit(channel);
        color_ratios.push_back({rig_indices,
                                {gradient, gradient},
                                std::log(first / second) -
                                    pair[0]->correction.log_color_gains[channel] +
                                    pair[1]->correction.log_color_gains[channel]});
      }
    }
    geometry_.add_measurements(distances);
    color_.add_measurements(color_ratios);
  }

  RigCorrection propose_correction(const View& view, int image_index,
                                   std::span<const SurfaceMatch> matches) const {
    RigCorrection correction = view.correction;
    correction.is_misaligned = view.rig->outlying_frame_count >= min_misaligned_frame_count;
    // Fewer than min_misaligned_frame_count outlying frames leave the correction unchanged.
    if (!view.has_overlap || (view.rig->outlying_frame_count > 0 && !correction.is_misaligned))
      return view.correction;

    const Parameters geometry = geometry_.get_parameters(view.rig->index);
    const Eigen::Matrix<float, geometry_parameter_count, 1> change =
        (geometry - to_parameters(correction.geometry)).cast<float>();
    double squared_shift_sum = 0, patch_count = 0, pixel_size_sum_m = 0;
    const CameraCalibration& camera = view.image->calibration;
    const auto& pose = camera.camera_to_stage;
    const Eigen::Vector3f camera_position(pose[3], pose[7], pose[11]);
    for (const SurfaceMatch& match : matches) {
      if (!match.patches || match.image_indices[0] != image_index) continue;
      const SurfacePatch& patch = match.patches->front();
      squared_shift_sum += std::pow(patch.normal.dot(patch.jacobian * change), 2);
      pixel_size_sum_m += (patch.center - camera_position).norm() / camera.focal_x;
      ++patch_count;
    }
    const double excess_m =
        correction.is_misaligned
            ? 0
            : pixel_size_sum_m / std::max(patch_count, 1.0) - max_unbiased_pixel_size_m;
    const double min_shift_m = view.is_cropped && !correction.is_misaligned
                                   ? min_applied_cropped_shift_m
                                   : min_applied_shift_m;
    if (squared_shift_sum > patch_count * std::pow(std::max(min_shift_m, excess_m), 2))
      copy_parameters(geometry, correction.geometry);
    const Parameters gains = color_.get_parameters(view.rig->index);
    if ((gains - to_parameters(correction.log_color_gains)).cwiseAbs().maxCoeff() >
        min_applied_log_gain) {
      copy_parameters(gains, correction.log_color_gains);
    }
    return correction;
  }

  std::map<NodeName, RigState> rigs_;
  std::map<NodeName, std::optional<float>> last_distances_m_;
  std::map<NodeName, RigDefectDetector> defect_detectors_;
  PairwiseEstimator geometry_{to_parameters(geometry_prior_deviations), distance_deviation_m};
  PairwiseEstimator color_{Eigen::Vector3d::Constant(log_gain_prior_deviation),
                           log_color_deviation};
  Random random_{1};
  int remaining_converging_count_ = converging_frame_count;
};

RigCalibrator::RigCalibrator() : implementation_(std::make_unique<Implementation>()) {}
RigCalibrator::~RigCalibrator() = default;

std::map<NodeName, RigCalibration> RigCalibrator::add_frame(
    std::span<const CalibrationView> views) {
  return implementation_->add_frame(views);
}

bool RigCalibrator::is_converging() const { return implementation_->is_converging(); }

}  // namespace voxcast
