#include "harness/scenario/metrics/viewer_timeline.h"

#include "harness/scenario/quality/codec_cost_model.h"
#include "harness/scenario/quality/frame_measurement.h"
#include "harness/scenario/record/prior_frames.h"

namespace voxcast {
namespace {

// The definition of quality deficit.
constexpr double usable_share_fraction = 0.6;
constexpr Duration fair_share_window = 2s;
constexpr Duration decode_budget = 25ms;
constexpr double min_view_error_px = 1;

constexpr Duration conditions_update_interval = 100ms;
constexpr double min_geometry_error_mm = 0.01;  // Keeps ratios with an empty frame's error finite.
constexpr double min_decoder_slowdown = 1e-3;

int count_link_users(const Plan& plan, int link_index, Interval interval) {
  const auto first =
      std::ranges::lower_bound(plan.viewers, link_index, {}, &ViewerPlan::link_index);
  return std::count_if(
      first, first + plan.links[link_index].viewer_count, [&](const ViewerPlan& viewer) {
        return std::ranges::any_of(viewer.sessions, [&](const SessionPlan& session) {
          return session.interval.overlaps(interval);
        });
      });
}

double get_view_deficit_db(const ViewScore& score) {
  return std::max({0.0, score.best_quality.luma_psnr_db - score.quality.luma_psnr_db,
                   get_geometry_loss_db(std::max(score.quality.error_px, min_view_error_px),
                                        std::max(score.best_quality.error_px, min_view_error_px))});
}

}  // namespace

double get_geometry_loss_db(double error_mm, double reference_error_mm) {
  return 20 * std::log10(std::max(error_mm, min_geometry_error_mm) /
                         std::max(reference_error_mm, min_geometry_error_mm));
}

double get_gap_length_ms(Interval gap) {
  return std::round(to_milliseconds(gap.get_length()) * 10) / 10;
}

ViewerTimeline::ViewerTimeline(const RunContext& context, const ViewerRecord& record)
    : context(context),
      plan(context.plan.viewers.at(record.viewer_index)),
      record(record),
      link_(context.plan.links[plan.link_index]) {
  for (const SessionRecord& session : record.sessions) {
    if (session.admission_time) {
      playback_intervals.push_back(
          {*session.admission_time + settling_duration, session.interval.end});
    }
  }
  playback_intervals = intersect_intervals(playback_intervals, {0us, context.plan.duration});
  for (const ViewerEvent& event : plan.events) {
    const Interval interval = event.ramp.interval;
    if (event.kind == EventKind::ViewerPause) remove_interval(playback_intervals, interval);
    if (event.kind == EventKind::StageSwitch) {
      remove_interval(playback_intervals, {interval.begin, interval.begin + settling_duration});
    }
  }
  for (const Interval& seek : record.seeks)
    remove_interval(playback_intervals, {seek.begin, seek.begin + settling_duration});
  for (const HoldRecord& hold : context.record.holds) {
    const RunTime end = std::min(hold.interval.end, context.plan.duration) + settling_duration;
    // Stage switches have split the intervals, so each is of one stage.
    for (const Interval& part :
         intersect_intervals(playback_intervals, {hold.interval.begin, end})) {
      if (plan.get_stage_index(part.begin) == 0) remove_interval(playback_intervals, part);
    }
  }
  add_frames();
}

void ViewerTimeline::add_frames() {
  const std::vector<DisplayRecord> displayed_frames = record.frames.decode_records();
  frames_.reserve(displayed_frames.size());
  Conditions conditions;
  RunTime next_update_time = -infinite_run_time;
  auto next_session = record.sessions.begin();
  const DisplayRecord* previous = nullptr;  // In the same session.
  std::optional<ViewScorer> view_scorer;
  for (const DisplayRecord& displayed : displayed_frames) {
    if (displayed.display_time >= next_update_time) {
      conditions = get_conditions(displayed.display_time);
      next_update_time = displayed.display_time + conditions_update_interval;
    }
    for (; next_session != record.sessions.end() &&
           next_session->interval.begin <= displayed.display_time;
         ++next_session) {
      previous = nullptr;
      if (!plan.view) continue;
      view_scorer.emplace(context.quality,
                          ViewPath(context.plan, plan, next_session - record.sessions.begin()));
    }
    if (std::ranges::binary_search(record.seeks, displayed.display_time, {}, &Interval::end) ||
        (plan.rewind && previous && previous->stage_index != displayed.stage_index))
      previous = nullptr;
    ScoredFrame frame = score_frame(displayed, conditions, view_scorer);
    // Two streams may stamp one capture differently, so the true capture must advance as well.
    frame.is_in_order =
        !previous ||
        (displayed.frame_id.capture_time > previous->frame_id.capture_time &&
         (frame.stage_index != previous->stage_index || is_prior_frame(previous->frame_id) ||
          frame.capture_time > frames_.back().capture_time));
    frames_.push_back(frame);
    previous = &displayed;
  }
}

RunTime ViewerTimeline::get_next_tick(const ScoredFrame& frame, RunTime time) const {
  if (!plan.is_browser) return plan.get_next_display_tick(time);
  const Duration phase_offset = frame.display_time - plan.get_next_display_tick(frame.display_time);
  return plan.get_next_display_tick(time - phase_offset) + phase_offset;
}

ViewerTimeline::Conditions ViewerTimeline::get_conditions(RunTime time) const {
  const Interval window{time - fair_share_window, time + 1us};
  const int user_count = link_.viewer_count > 1
                             ? std::max(1, count_link_users(context.plan, plan.link_index, window))
                             : 1;
  const double slowdown = std::max(plan.get_decoder_slowdown(time), min_decoder_slowdown);
  return {
      .fair_share_mbps = get_min_fair_share_mbps(link_, window, user_count),
      .decode_budget = from_seconds(to_seconds(decode_budget) / slowdown),
      .propagation_delay =
          get_round_trip_time(time) / 2 +
          from_milliseconds(context.plan.scenario.regions[plan.region_index].backbone_delay_ms)};
}

ScoredFrame ViewerTimeline::score_frame(const DisplayRecord& frame, const Conditions& conditions,
                                        std::optional<ViewScorer>& view_scorer) const {
  ScoredFrame scored{.display_time = frame.display_time,
                     .capture_time = frame.display_time,
                     .stage_index = frame.stage_index,
                     .relay_node_index = frame.relay_node_index,
                     .layer_count = count_decoded_layers(frame),
                     .audio_offset = frame.audio_offset};
  const CaptureRecord* capture = context.find_capture(frame);
  if (!capture) return scored;

  scored.capture_time = capture->time;
  scored.frame_index = capture->frame_index;
  scored.unavoidable_age =
      context.plan.stages[frame.stage_index].sensor_latency + conditions.propagation_delay;
  scored.is_valid =
      frame.has_complete_references &&
      (!plan.rewind || is_prior_frame(frame.frame_id) || context.is_archived(*capture)) &&
      (!frame.checksum || context.quality.is_checksum_correct(frame));
  scored.quality = context.quality.score_frame(*capture, frame);
  scored.has_base_quality =
      scored.is_valid && scored.quality.geometry_error_mm <= max_base_quality_error_mm;
  scored.fair_share_mbps = std::min(
      conditions.fair_share_mbps,
      context.get_min_relay_share_mbps(
          frame.relay_node_index, {frame.display_time - fair_share_window, frame.display_time}));
  const ViewerBudget budget{usable_share_fraction * scored.fair_share_mbps,
                            conditions.decode_budget, plan.max_point_count,
                            count_decode_threads(plan.decoder_thread_count)};
  if (view_scorer) {
    scored.view = view_scorer->score_frame(*capture, frame, budget);
    scored.deficit_db = get_view_deficit_db(*scored.view);
    return scored;
  }
  const FrameQuality best = context.quality.get_best_quality(frame.stage_index, *capture, budget);
  scored.deficit_db =
      std::max({0.0, best.luma_psnr_db - scored.quality.luma_psnr_db,
                get_geometry_loss_db(scored.quality.geometry_error_mm, best.geometry_error_mm)});
  return scored;
}

std::span<const ScoredFrame> ViewerTimeline::get_frames(Interval interval) const {
  const auto begin =
      std::ranges::lower_bound(frames_, interval.begin, {}, &ScoredFrame::display_time);
  return {begin, std::ranges::lower_bound(begin, frames_.end(), interval.end, {},
                                          &ScoredFrame::display_time)};
}

std::vector<Interval> ViewerTimeline::get_gaps(Interval interval) const {
  std::vector<Interval> gaps = {interval};
  for (const ScoredFrame& frame : get_frames(interval)) {
    gaps.back().end = frame.display_time;
    gaps.push_back({frame.display_time, interval.end});
  }
  return gaps;
}

Duration ViewerTimeline::get_round_trip_time(RunTime time) const {
  return from_milliseconds(get_link_state(link_, false, time).parameters.rtt_ms);
}

}  // namespace voxcast
