#include "harness/scenario/metrics/view_scorer.h"

#include <numeric>

#include "harness/scenario/quality/view/view_reference.h"

namespace voxcast {
namespace {

// Choosing the reference's levels costs many times more than scoring them, so a choice is kept
// while the gaze and the budget stay within these limits.
constexpr double max_gaze_change_rad = 0.05;
constexpr double max_budget_change = 0.01;

bool is_similar_gaze(const Gaze& gaze, const Gaze& other) {
  const std::array<float, 3>& forward = gaze.pose.forward;
  return gaze.performer_index == other.performer_index &&
         gaze.pose.position == other.pose.position &&
         std::inner_product(forward.begin(), forward.end(), other.pose.forward.begin(), 0.0) >=
             std::cos(max_gaze_change_rad);
}

bool is_similar_budget(const ViewerBudget& budget, const ViewerBudget& other) {
  return std::abs(budget.rate_mbps - other.rate_mbps) <= max_budget_change * other.rate_mbps &&
         abs(budget.decode_duration - other.decode_duration) <=
             max_budget_change * other.decode_duration;
}

}  // namespace

ViewScore ViewScorer::score_frame(const CaptureRecord& capture, const DisplayRecord& frame,
                                  const ViewerBudget& budget) {
  const Gaze gaze = path_.advance_to(frame.display_time);
  const auto get_quality = [&](const DisplayedErrors& errors) {
    return errors.get_quality(get_weights(errors.get_measurement(), gaze.pose));
  };
  const Choice& choice =
      update_choice(quality_.get_view_reference(frame.stage_index, capture), gaze, budget);
  const DisplayedErrors errors = quality_.get_displayed_errors(capture, frame);
  ViewScore score{.best_quality = get_quality(choice.errors)};
  score.quality = get_quality(errors);
  score.previous_error_px = get_quality(previous_errors_.value_or(errors)).error_px;
  previous_errors_ = errors;
  if (const auto psnr_db = errors.get_face_psnr_db(gaze.performer_index))
    score.face = {*psnr_db, std::max(choice.best_face_psnr_db.value_or(0) - *psnr_db, 0.0)};
  return score;
}

const ViewScorer::Choice& ViewScorer::update_choice(const ViewReference& reference,
                                                    const Gaze& gaze, const ViewerBudget& budget) {
  const ViewMeasurement& measurement = reference.get_measurement();
  if (choice_ && &choice_->errors.get_measurement() == &measurement &&
      is_similar_gaze(gaze, choice_->gaze) && is_similar_budget(budget, choice_->budget))
    return *choice_;
  return choice_.emplace(
      Choice{reference.choose_levels(get_weights(measurement, gaze.pose), budget), gaze, budget,
             measurement.get_best_face_psnr_db(gaze.performer_index)});
}

std::span<const PatchWeight> ViewScorer::get_weights(const ViewMeasurement& measurement,
                                                     const HeadPose& pose) {
  if (const std::pair key(&measurement, pose); std::exchange(weights_key_, key) != key)
    measurement.compute_weights(pose, weights_);
  return weights_;
}

}  // namespace voxcast
