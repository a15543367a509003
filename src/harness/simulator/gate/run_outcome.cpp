#include "harness/simulator/gate/run_outcome.h"

#include <numeric>

#include <fmt/format.h>
#include <tbb/task_arena.h>

#include "harness/scenario/report/descriptions.h"
#include "harness/simulator/simulation.h"

namespace voxcast {
namespace {

constexpr double min_luma_step_db = 1.5;

// The figures of a group of viewers that the scenario format has no metric for.
struct PlaybackTotals {
  void add_viewer(const ViewerTimeline& timeline) {
    for (const Interval& interval : timeline.playback_intervals) {
      const std::span<const ScoredFrame> frames = timeline.get_frames(interval);
      duration_s += to_seconds(interval.get_length());
      frame_count += frames.size();
      for (std::size_t index = 1; index < frames.size(); ++index) {
        const ScoredFrame &previous = frames[index - 1], &frame = frames[index];
        luma_step_count += std::abs(frame.quality.luma_psnr_db - previous.quality.luma_psnr_db) >
                               min_luma_step_db &&
                           !timeline.context.has_scene_cut(previous.frame_index, frame.frame_index);
      }
    }
  }

  double duration_s = 0;
  double frame_count = 0;
  double luma_step_count = 0;
};

MeasureValues collect_measures(const GroupEvaluation& group, const PlaybackTotals& playback) {
  MeasureValues values;
  const auto copy_metric = [&](const std::string& name, Metric metric) {
    if (const std::optional<double> value = group.metrics[metric]) values[name] = *value;
  };
  copy_metric("switches", Metric::QualitySwitchesPerMinuteP95);
  copy_metric("freeze_ms", Metric::FreezeMaxMs);
  copy_metric("audio_ms", Metric::AudioGapMaxMs);
  copy_metric("age_ms", Metric::ExcessAgeP99Ms);
  copy_metric("error_mm", Metric::GeometryErrorP50Mm);
  copy_metric("luma_db", Metric::LumaPsnrP50Db);
  if (const std::optional<double> good_fraction = group.metrics[Metric::GoodSecondFraction]) {
    const VerdictCounts& counts = group.verdict_counts;
    values["bad%"] = 100 * (1 - *good_fraction);
    values["coarse%"] = 100.0 * counts[static_cast<int>(SecondVerdict::DetailTooLow)] /
                        std::reduce(counts.begin(), counts.end());
  }
  if (const TimeSeriesBin total = group.time_series.get_total(); total.second_count > 0) {
    values["mbps"] = 8e-6 * total.received_size / total.second_count;
  }
  if (playback.duration_s > 0) {
    values["fps"] = playback.frame_count / playback.duration_s;
    values["luma_steps"] = 60 * playback.luma_step_count / playback.duration_s;
  }
  return values;
}

RunOutcome evaluate_outcome(const RunContext& context) {
  const Scenario& scenario = context.plan.scenario;
  const Evaluation evaluation = evaluate_run(context);
  std::vector<std::string> failures = context.record.invalid_reasons;
  for (const CriterionResult& result : evaluation.criteria) {
    // Concurrent runs share one heap, so their memory is not measured.
    if (!result.fails_run() || result.criterion.metric == Metric::MemoryGrowthRatio) continue;
    failures.push_back(fmt::format("{}, measured {}",
                                   describe_criterion(scenario, result.criterion),
                                   format_metric_value(result.value)));
  }
  PlaybackTotals audience_playback;
  std::vector<PlaybackTotals> cohort_playbacks(scenario.cohorts.size());
  for (const ViewerRecord& viewer : context.record.viewers) {
    const ViewerTimeline timeline(context, viewer);
    audience_playback.add_viewer(timeline);
    cohort_playbacks[timeline.plan.cohort_index].add_viewer(timeline);
  }
  RunOutcome outcome{.failure = fmt::format("{}", fmt::join(failures, "; "))};
  outcome.groups[""] = collect_measures(evaluation.audience, audience_playback);
  outcome.groups[""]["failed%"] = failures.empty() ? 0 : 100;
  for (std::size_t index = 0; index < scenario.cohorts.size(); ++index) {
    outcome.groups[scenario.cohorts[index].name] =
        collect_measures(evaluation.cohorts[index], cohort_playbacks[index]);
  }
  return outcome;
}

}  // namespace

const std::string& select_scale_name(const Scenario& scenario, const std::string& scale_name) {
  return scenario.scales.size() == 1 ? scenario.scales.begin()->first : scale_name;
}

Result<RunOutcome> simulate_outcome(const Scenario& scenario, const std::string& scale_name,
                                    ContentSampleCache& cache) {
  const Result<Plan> plan = make_plan(scenario, select_scale_name(scenario, scale_name));
  VOXCAST_RETURN_IF_ERROR(plan);
  return tbb::task_arena(1).execute([&]() -> Result<RunOutcome> {
    const Result<ContentCatalog> catalog =
        ContentCatalog::create(*plan, cache, CatalogSampling::SegmentKind);
    VOXCAST_RETURN_IF_ERROR(catalog);
    const RunRecord record = run_simulation(*plan, *catalog);
    return evaluate_outcome(RunContext(*plan, record, *catalog));
  });
}

}  // namespace voxcast
