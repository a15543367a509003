#include "harness/scenario/metrics/cluster_metrics.h"

#include "harness/scenario/metrics/histogram.h"

namespace voxcast {
namespace {

using enum Metric;

void write_archive_metrics(const RunRecord& record, const IntervalSet& windows,
                           MetricValues& values) {
  double captured_count = 0, reported_count = 0, complete_count = 0, mismatch_count = 0;
  for (const ArchivedFrameRecord& frame : record.archived_frames) {
    if (!contains_time(windows, frame.capture_time)) continue;
    ++captured_count;
    reported_count += frame.is_reported;
    complete_count += frame.is_reported && frame.is_complete;
    mismatch_count += frame.is_mismatched;
  }
  if (captured_count == 0) return;
  values[ArchiveMismatchCount] = mismatch_count;
  values[ArchivedFrameFraction] = reported_count / captured_count;
  if (reported_count > 0) values[ArchivedCompleteFraction] = complete_count / reported_count;
}

void write_export_metrics(const RunRecord& record, const IntervalSet& windows,
                          MetricValues& values) {
  // A recorder that has missed a command to go live keeps its marks up to the end of the next
  // second.
  constexpr Duration max_live_delay = 2s;
  for (const ArchivedFrameRecord& frame : record.archived_frames) {
    const RunTime time = frame.capture_time;
    if (!frame.is_exported || !contains_time(windows, time)) continue;
    bool is_held = false, is_live = true;
    for (const HoldRecord& hold : record.holds) {
      is_held |= hold.issued.contains(time);
      // A frame that is in flight at a hold does not reach the audience.
      is_live &=
          time < hold.interval.begin - max_frame_age || time - max_live_delay >= hold.live_time;
    }
    values[ExportedHeldFrameCount] =
        values[ExportedHeldFrameCount].value_or(0) + (is_held && *frame.is_exported);
    values[OmittedLiveFrameCount] =
        values[OmittedLiveFrameCount].value_or(0) + (is_live && !*frame.is_exported);
  }
}

void write_encoder_metrics(const RunContext& context, const IntervalSet& windows,
                           MetricValues& values) {
  std::vector<double> egress_sizes;
  std::optional<std::uint64_t> peak_request_count;
  RunTime midpoint = 500ms;
  for (const EncoderTrafficRecord& traffic : context.record.encoder_traffic) {
    if (midpoint < context.plan.duration && contains_time(windows, midpoint)) {
      egress_sizes.push_back(traffic.egress_size);
      peak_request_count = std::max(peak_request_count, traffic.keyframe_request_count);
    }
    midpoint += 1s;
  }
  if (egress_sizes.empty()) return;
  const ScaleSpec& scale = context.plan.scale;
  if (peak_request_count) {
    values[EncoderRequestRatio] =
        static_cast<double>(*peak_request_count) / (scale.relay_count * scale.stage_count);
  }
  const double median_size = compute_median(egress_sizes);
  if (median_size > 0) {
    values[EncoderEgressPeakRatio] = std::ranges::max(egress_sizes) / median_size;
  }
}

std::optional<double> get_memory_growth_ratio(const RunRecord& record) {
  std::optional<double> max_ratio;
  for (const auto& [name, sizes] : record.peak_memory_sizes) {
    if (sizes.size() < 2 || sizes.front() <= 0) continue;
    max_ratio = std::max(max_ratio.value_or(0), sizes.back() / sizes.front());
  }
  return max_ratio;
}

}  // namespace

MetricValues compute_cluster_metrics(const RunContext& context, const IntervalSet& windows) {
  MetricValues values;
  write_archive_metrics(context.record, windows, values);
  write_export_metrics(context.record, windows, values);
  write_encoder_metrics(context, windows, values);
  values[ParticleRecall] = context.quality.get_particle_recall(
      intersect_intervals(windows, {0us, context.plan.duration}));
  values[MemoryGrowthRatio] = get_memory_growth_ratio(context.record);
  return values;
}

}  // namespace voxcast
