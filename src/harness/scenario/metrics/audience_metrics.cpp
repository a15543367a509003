#include "harness/scenario/metrics/audience_metrics.h"

#include <numeric>

namespace voxcast {
namespace {

using enum Metric;

constexpr double min_quality_switch_db = 3;
constexpr Duration age_drift_window = 2s;
// A request that its viewer cancels sooner than this, by leaving, says nothing about the cluster.
constexpr Duration min_cancelled_request_duration = 1s;

constexpr std::optional<double> get_reported_percentile(Metric metric) {
  switch (metric) {
    case GoodSecondFractionP5:
      return 5;
    case GeometryErrorP50Mm:
    case LumaPsnrP50Db:
    case QualityDeficitP50Db:
    case ViewErrorP50Px:
    case ViewLumaPsnrP50Db:
    case FaceLumaPsnrP50Db:
    case FaceLumaDeficitP50Db:
    case PeakAgeP50Ms:
      return 50;
    case ExcessJoinP95Ms:
    case StageSwitchP95Ms:
    case QualitySwitchesPerMinuteP95:
    case ViewErrorP95Px:
      return 95;
    case FrameAgeP99Ms:
    case ExcessAgeP99Ms:
    case AudioOffsetP99Ms:
    case SeekP99Ms:
      return 99;
    default:
      return std::nullopt;
  }
}

double reduce_values(Metric metric, double left, double right) {
  switch (metric) {
    case InvalidFrameCount:
    case OrderViolationCount:
    case LateFrameCount:
    case HeldFrameCount:
    case EvictedViewerCount:
      return left + right;
    case BaseLayerFpsMin:
      return std::min(left, right);
    default:
      return std::max(left, right);
  }
}

int count_quality_switches(const ViewerTimeline& timeline, Interval interval) {
  const std::span<const ScoredFrame> frames = timeline.get_frames(interval);
  int switch_count = 0;
  for (std::size_t index = 1; index < frames.size(); ++index) {
    const ScoredFrame& previous = frames[index - 1];
    const std::optional<ViewScore>& view = frames[index].view;
    const double change_db =
        view ? get_geometry_loss_db(view->quality.error_px, view->previous_error_px)
             : get_geometry_loss_db(frames[index].quality.geometry_error_mm,
                                    previous.quality.geometry_error_mm);
    switch_count +=
        std::abs(change_db) > min_quality_switch_db &&
        !timeline.context.has_scene_cut(previous.frame_index, frames[index].frame_index);
  }
  return switch_count;
}

std::optional<double> get_median_age_ms(const ViewerTimeline& timeline, RunTime begin) {
  std::vector<double> ages_ms;
  timeline.visit_display_ticks(
      {begin, begin + age_drift_window},
      [&](const ScoredFrame&, Duration age) { ages_ms.push_back(to_milliseconds(age)); });
  if (ages_ms.empty()) return std::nullopt;
  return compute_median(std::move(ages_ms));
}

std::optional<double> get_age_drift_ms(const ViewerTimeline& timeline, IntervalSet intervals) {
  std::erase_if(intervals,
                [](Interval interval) { return interval.get_length() < age_drift_window; });
  if (intervals.empty()) return std::nullopt;
  const std::optional<double> first_ms = get_median_age_ms(timeline, intervals.front().begin);
  const std::optional<double> last_ms =
      get_median_age_ms(timeline, intervals.back().end - age_drift_window);
  if (!first_ms || !last_ms) return std::nullopt;
  return *last_ms - *first_ms;
}

// Returns the time from a join or switch request to the first frame of the requested stage or, if
// none came, to the viewer's next leave, pause or switch.
std::optional<Duration> get_first_frame_delay(const ViewerTimeline& timeline, Interval interval) {
  for (const ViewerEvent& event : timeline.plan.events) {
    const Interval effect = event.ramp.interval;
    if ((event.kind == EventKind::StageSwitch && effect.begin > interval.begin) ||
        (event.kind == EventKind::ViewerPause && effect.end > interval.begin)) {
      interval.end = std::clamp(effect.begin, interval.begin, interval.end);
    }
  }
  const std::span<const ScoredFrame> frames = timeline.get_frames(interval);
  const auto frame = std::ranges::find(frames, timeline.plan.get_stage_index(interval.begin),
                                       &ScoredFrame::stage_index);
  if (frame != frames.end()) return frame->display_time - interval.begin;
  if (interval.get_length() < min_cancelled_request_duration) return std::nullopt;
  return interval.get_length();
}

}  // namespace

void AudienceMetrics::add_viewer(const ViewerTimeline& timeline, const IntervalSet& windows) {
  add_seconds(timeline, windows);
  add_sessions(timeline, windows);
  int switch_count = 0;
  Duration playback_duration{};
  for (const Interval& window : windows) {
    add_frame_counts(timeline.get_frames(window), !timeline.plan.rewind);
    for (const Interval& seek : timeline.record.seeks) {
      // The end of the run, or a leave, may have cut the wait short.
      const bool has_frame = !timeline.get_frames({seek.end, seek.end + 1us}).empty();
      if (window.contains(seek.begin) &&
          (has_frame || seek.get_length() >= min_cancelled_request_duration))
        add_sample(SeekP99Ms, to_milliseconds(seek.get_length()));
    }
    for (const HoldRecord& hold : timeline.context.record.holds) {
      add_sample(HoldDurationMaxMs,
                 to_milliseconds(std::min(hold.interval.end, timeline.context.plan.duration) -
                                 hold.interval.begin));
      if (hold.confirmed.begin == infinite_run_time) continue;
      add_sample(HeldFrameCount,
                 std::ranges::count_if(timeline.get_frames(window), [&](const ScoredFrame& frame) {
                   return frame.stage_index == 0 && hold.confirmed.contains(frame.capture_time);
                 }));
    }
    const IntervalSet intervals = intersect_intervals(timeline.playback_intervals, window);
    for (const Interval& interval : intervals) {
      add_playback(timeline, interval);
      switch_count += count_quality_switches(timeline, interval);
      playback_duration += interval.get_length();
    }
    if (const auto drift_ms = get_age_drift_ms(timeline, intervals);
        drift_ms && !timeline.plan.rewind) {
      add_sample(AgeDriftMaxMs, *drift_ms);
    }
  }
  if (playback_duration == 0us) return;
  add_sample(QualitySwitchesPerMinuteP95, 60 * switch_count / to_seconds(playback_duration));
  add_fault_metrics(timeline, windows);
}

void AudienceMetrics::add_seconds(const ViewerTimeline& timeline, const IntervalSet& windows) {
  double good_count = 0, second_count = 0;
  for (const Interval& window : windows) {
    for (const ViewerSecond& second : classify_seconds(timeline, window)) {
      ++verdict_counts_[static_cast<int>(second.verdict)];
      good_count += second.verdict == SecondVerdict::Good;
      ++second_count;
      if (second.max_age > 0us) add_sample(PeakAgeP50Ms, to_milliseconds(second.max_age));
    }
  }
  if (second_count > 0) add_sample(GoodSecondFractionP5, good_count / second_count);
}

void AudienceMetrics::add_frame_counts(std::span<const ScoredFrame> frames, bool is_live) {
  add_sample(InvalidFrameCount, std::ranges::count(frames, false, &ScoredFrame::is_valid));
  add_sample(OrderViolationCount, std::ranges::count(frames, false, &ScoredFrame::is_in_order));
  add_sample(LateFrameCount, std::ranges::count_if(frames, [&](const ScoredFrame& frame) {
               return is_live && frame.display_time - frame.capture_time > max_frame_age;
             }));
}

void AudienceMetrics::add_sessions(const ViewerTimeline& timeline, const IntervalSet& windows) {
  bool was_offered = false, was_admitted = false, was_evicted = false;
  for (const SessionRecord& session : timeline.record.sessions) {
    const Duration length = session.interval.get_length();
    if (!session.response_time && length < min_cancelled_request_duration) continue;
    const IntervalSet overlaps = intersect_intervals(windows, session.interval);
    if (overlaps.empty()) continue;
    was_offered = true;
    was_admitted |= session.admission_time && *session.admission_time <= overlaps.back().end;
    was_evicted |= session.eviction_time && contains_time(windows, *session.eviction_time);
    if (overlaps.front().begin <= session.admission_time.value_or(infinite_run_time)) {
      add_sample(AdmissionResponseMaxMs,
                 to_milliseconds(session.response_time ? session.max_response_delay : length));
    }
    if (session.admission_time) add_first_frame_delays(timeline, session, windows);
  }
  offered_viewer_count_ += was_offered;
  admitted_viewer_count_ += was_admitted;
  add_sample(EvictedViewerCount, was_evicted);
}

void AudienceMetrics::add_first_frame_delays(const ViewerTimeline& timeline,
                                             const SessionRecord& session,
                                             const IntervalSet& windows) {
  const auto add_delay = [&](Metric metric, RunTime request_time, Duration allowance) {
    if (!contains_time(windows, request_time)) return;
    if (const auto delay = get_first_frame_delay(timeline, {request_time, session.interval.end})) {
      add_sample(metric, to_milliseconds(*delay - allowance));
    }
  };
  add_delay(ExcessJoinP95Ms, session.accepted_request_time,
            3 * timeline.get_round_trip_time(session.accepted_request_time));
  for (const ViewerEvent& event : timeline.plan.events) {
    const RunTime time = event.ramp.interval.begin;
    if (event.kind == EventKind::StageSwitch &&
        Interval{*session.admission_time, session.interval.end}.contains(time)) {
      add_delay(StageSwitchP95Ms, time, 0us);
    }
  }
}

void AudienceMetrics::add_fault_metrics(const ViewerTimeline& timeline,
                                        const IntervalSet& windows) {
  for (const Recovery& recovery : measure_recoveries(timeline)) {
    if (contains_time(windows, recovery.fault_time)) {
      add_sample(RecoveryMaxMs, to_milliseconds(recovery.duration));
    }
  }
  for (const Interval& steady_interval : get_steady_intervals(timeline)) {
    for (const Interval& interval : intersect_intervals(windows, steady_interval)) {
      if (const auto rate = get_min_base_frame_rate(timeline, interval)) {
        add_sample(BaseLayerFpsMin, *rate);
      }
    }
  }
}

void AudienceMetrics::add_playback(const ViewerTimeline& timeline, Interval interval) {
  for (const Interval& gap : timeline.get_gaps(interval)) {
    const double length_ms = get_gap_length_ms(gap);
    add_sample(FreezeMaxMs, length_ms);
    if (length_ms > max_good_gap_ms) freezes_ms_.add_value(length_ms);
  }
  timeline.visit_display_ticks(interval, [&](const ScoredFrame& frame, Duration age) {
    if (!timeline.plan.rewind) {
      add_sample(FrameAgeP99Ms, to_milliseconds(age));
      add_sample(ExcessAgeP99Ms, to_milliseconds(age - frame.unavoidable_age));
    }
    add_sample(GeometryErrorP50Mm, frame.quality.geometry_error_mm);
    add_sample(LumaPsnrP50Db, frame.quality.luma_psnr_db);
    add_sample(QualityDeficitP50Db, frame.deficit_db);
    if (frame.view) add_view_score(*frame.view);
  });
  add_sample(AudioGapMaxMs, 0);
  for (const Interval& gap : intersect_intervals(timeline.record.audio_gaps, interval)) {
    add_sample(AudioGapMaxMs, get_gap_length_ms(gap));
  }
  for (const ScoredFrame& frame : timeline.get_frames(interval)) {
    if (frame.audio_offset) add_sample(AudioOffsetP99Ms, to_milliseconds(abs(*frame.audio_offset)));
  }
}

void AudienceMetrics::add_view_score(const ViewScore& score) {
  add_sample(ViewErrorP50Px, score.quality.error_px);
  add_sample(ViewErrorP95Px, score.quality.error_px);
  add_sample(ViewLumaPsnrP50Db, score.quality.luma_psnr_db);
  if (!score.face) return;
  add_sample(FaceLumaPsnrP50Db, score.face->luma_psnr_db);
  add_sample(FaceLumaDeficitP50Db, score.face->deficit_db);
}

void AudienceMetrics::add_sample(Metric metric, double value) {
  if (get_reported_percentile(metric)) {
    return histograms_[static_cast<int>(metric)].add_value(value);
  }
  std::optional<double>& reduced_value = reduced_values_[metric];
  reduced_value = reduced_value ? reduce_values(metric, *reduced_value, value) : value;
}

void AudienceMetrics::merge_from(const AudienceMetrics& other) {
  for (std::size_t index = 0; index < histograms_.size(); ++index) {
    const auto metric = static_cast<Metric>(index);
    if (const auto value = other.reduced_values_[metric]) add_sample(metric, *value);
    histograms_[index].merge_from(other.histograms_[index]);
  }
  std::ranges::transform(verdict_counts_, other.verdict_counts_, verdict_counts_.begin(),
                         std::plus());
  freezes_ms_.merge_from(other.freezes_ms_);
  offered_viewer_count_ += other.offered_viewer_count_;
  admitted_viewer_count_ += other.admitted_viewer_count_;
}

void AudienceMetrics::write_values(MetricValues& values) const {
  for (std::size_t index = 0; index < histograms_.size(); ++index) {
    const auto metric = static_cast<Metric>(index);
    if (const auto percent = get_reported_percentile(metric)) {
      values[metric] = histograms_[index].get_percentile(*percent);
    }
    if (reduced_values_[metric]) values[metric] = reduced_values_[metric];
  }
  const double second_count = std::reduce(verdict_counts_.begin(), verdict_counts_.end());
  const double good_count = verdict_counts_[static_cast<int>(SecondVerdict::Good)];
  const double admitted_count =
      second_count - verdict_counts_[static_cast<int>(SecondVerdict::Refused)];
  if (second_count > 0) values[GoodSecondFraction] = good_count / second_count;
  if (admitted_count > 0) values[AdmittedGoodSecondFraction] = good_count / admitted_count;
  if (offered_viewer_count_ > 0) {
    values[AdmittedFraction] = static_cast<double>(admitted_viewer_count_) / offered_viewer_count_;
  }
}

}  // namespace voxcast
