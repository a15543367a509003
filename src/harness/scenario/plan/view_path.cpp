#include "harness/scenario/plan/view_path.h"

#include <algorithm>
#include <numeric>

#include "harness/scenario/plan/allocation.h"

namespace voxcast {
namespace {

using Vector = std::array<float, 3>;

constexpr double performer_zipf_exponent = 1.2;
constexpr double max_azimuth_rad = std::numbers::pi / 3;  // From +z.
constexpr float eye_height_m = 1.6F;

// Returns the direction of left + factor * right, or fallback if that sum is zero.
Vector normalize_sum(Vector left, double factor, const Vector& right, const Vector& fallback) {
  for (int axis = 0; axis < 3; ++axis) left[axis] += static_cast<float>(factor * right[axis]);
  const float length = std::hypot(left[0], left[1], left[2]);
  if (length < 1e-6F) return fallback;
  for (float& coordinate : left) coordinate /= length;
  return left;
}

// Both vectors have length 1.
Vector turn_toward(Vector start, const Vector& target, double max_angle_rad) {
  const double cosine = std::inner_product(start.begin(), start.end(), target.begin(), 0.0);
  if (max_angle_rad >= std::acos(std::clamp(cosine, -1.0, 1.0))) return target;
  const Vector tangent = normalize_sum(target, -cosine, start, {start[2], 0, -start[0]});
  for (float& coordinate : start) coordinate *= static_cast<float>(std::cos(max_angle_rad));
  return normalize_sum(start, std::sin(max_angle_rad), tangent, target);
}

}  // namespace

ViewPath::ViewPath(const Plan& plan, const ViewerPlan& viewer, std::size_t session_index)
    : plan_(plan),
      viewer_(viewer),
      view_(viewer.view.value()),
      random_(Random(viewer.seed).derive_stream("view_path").derive_stream(session_index)) {
  const RunTime join_time = viewer.sessions.at(session_index).interval.begin;
  choose_position(join_time);
  schedule_scene_change(join_time);
}

Gaze ViewPath::advance_to(RunTime time) {
  for (RunTime now; (now = std::min(dwell_end_time_, scene_change_time_)) <= time;) {
    const bool is_scene_change = now == scene_change_time_;
    if (is_scene_change && is_scene_change_cut_) {
      choose_position(now);
    } else if (!is_scene_change || performer_index_ >= heads_->count_performers(to_seconds(now))) {
      turn_start_direction_ = get_direction(now - 1us);
      turn_start_time_ = now;
      choose_performer(now);
    }
    if (is_scene_change) schedule_scene_change(now);
  }
  return {{position_, get_direction(time), view_.field_of_view_rad, view_.pixels_per_radian},
          performer_index_};
}

// A stage switch and the return to the start of the timeline are cuts too.
void ViewPath::schedule_scene_change(RunTime time) {
  const RunTime cycle_start_time = time - time % plan_.cycle_duration;
  scene_change_time_ = infinite_run_time;
  const auto add_change = [&](RunTime change_time, bool is_cut) {
    if (change_time <= time || change_time > scene_change_time_ || change_time >= plan_.duration)
      return;
    is_scene_change_cut_ = is_cut || (change_time == scene_change_time_ && is_scene_change_cut_);
    scene_change_time_ = change_time;
  };
  // The extra microsecond keeps the change inside its segment in spite of rounding.
  add_change(cycle_start_time + plan_.cycle_duration + 1us, true);
  for (const SceneSegment& segment : plan_.scenario.scene) {
    if (segment.at_s > 0)
      add_change(cycle_start_time + from_seconds(segment.at_s) + 1us, segment.scene_cut);
  }
  for (const ViewerEvent& event : viewer_.events) {
    if (event.kind == EventKind::StageSwitch) add_change(event.ramp.interval.begin, true);
  }
}

void ViewPath::choose_performer(RunTime time) {
  const int performer_count = std::max(heads_->count_performers(to_seconds(time)), 1);
  performer_index_ = draw_zipf_index(random_, performer_count, performer_zipf_exponent);
  dwell_end_time_ = view_.mean_dwell_s
                        ? time + 1us + from_seconds(random_.draw_exponential(*view_.mean_dwell_s))
                        : infinite_run_time;
}

void ViewPath::choose_position(RunTime time) {
  heads_ = &plan_.stages[viewer_.get_stage_index(time)].heads;
  choose_performer(time);
  const Vector head = locate_watched_head(time);
  const double rise_m = head[1] - eye_height_m;
  const double radius_m =
      std::sqrt(std::max(view_.distance_m * view_.distance_m - rise_m * rise_m, 0.0));
  const double azimuth_rad = random_.draw_uniform(-max_azimuth_rad, max_azimuth_rad);
  position_ = {static_cast<float>(head[0] + radius_m * std::sin(azimuth_rad)), eye_height_m,
               static_cast<float>(head[2] + radius_m * std::cos(azimuth_rad))};
  turn_start_direction_.reset();
}

Vector ViewPath::locate_watched_head(RunTime time) const {
  // The scene does not restart after the last cycle.
  return heads_->locate_head(performer_index_,
                             to_seconds(std::clamp<RunTime>(time, 0us, plan_.duration - 1us)));
}

Vector ViewPath::get_direction(RunTime time) const {
  const Vector target = normalize_sum(locate_watched_head(time), -1, position_, {0, 0, -1});
  if (!turn_start_direction_) return target;
  return turn_toward(*turn_start_direction_, target,
                     view_.turn_rate_rad_s * to_seconds(time - turn_start_time_));
}

}  // namespace voxcast
