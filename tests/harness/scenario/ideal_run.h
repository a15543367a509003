#pragma once

#include "harness/scenario/metrics/evaluation.h"
#include "harness/scenario/plan_from_text.h"

namespace voxcast {

// Each layer halves the error and adds 2 dB: one layer is below base quality, and five are the
// best.
class LayerQualityModel : public QualityModel {
 public:
  static constexpr std::uint64_t correct_checksum = 7;

  FrameQuality score_frame(const CaptureRecord&, const DisplayRecord& frame) const override {
    return get_quality(std::ranges::count(frame.slices, 1));
  }
  // Each layer takes 4 Mbit/s and 2 ms.
  FrameQuality get_best_quality(int, const CaptureRecord&,
                                const ViewerBudget& budget) const override {
    return get_quality(static_cast<int>(
        std::min({5.0, budget.rate_mbps / 4, to_milliseconds(budget.decode_duration) / 2})));
  }
  DisplayedErrors get_displayed_errors(const CaptureRecord&, const DisplayRecord&) const override {
    throw std::logic_error("LayerQualityModel cannot score a viewer with a view");
  }
  const ViewReference& get_view_reference(int, const CaptureRecord&) const override {
    throw std::logic_error("LayerQualityModel cannot score a viewer with a view");
  }
  bool is_checksum_correct(const DisplayRecord& frame) const override {
    return frame.checksum == correct_checksum;
  }
  std::optional<double> get_particle_recall(std::span<const Interval>) const override {
    return 0.75;
  }

 private:
  static FrameQuality get_quality(int layer_count) {
    return {96.0 / (1 << layer_count), 30.0 + 2 * layer_count};
  }
};

// A 20 s run of two viewers who are admitted at time 0 and see every frame, at full detail, 100 ms
// after its capture. A test damages the frames of viewer 0 or the record, and evaluates the result.
struct IdealRun {
  explicit IdealRun(const std::string& text = "")
      : plan(make_plan_from_text("duration_s = 20\nscale.test.viewer_count = 2\n" + text)) {
    record.captures.emplace_back();
    for (int index = 0; get_capture_time(index) < plan.duration; ++index) {
      const RunTime time = get_capture_time(index);
      record.captures[0].push_back({ClusterTime(1000s + time), time, index});
      frames.push_back({.display_time = time + 100ms,
                        .frame_id = {1, ClusterTime(1000s + time)},
                        .slices = {1, 1, 1, 1, 1},
                        .relay_node_index = *plan.find_node_index("relay-1"),
                        .audio_offset = 5ms});
    }
    for (int index = 0; index < 2; ++index) {
      plan.viewers[index].display_phase = 0s;
      record.viewers.push_back(
          {index,
           {{.interval = {0s, plan.duration}, .response_time = 0s, .admission_time = 0s}},
           make_log()});
    }
  }

  static RunTime get_capture_time(int frame_index) { return from_seconds(frame_index / 30.0); }

  DisplayLog make_log() const {
    DisplayLog log;
    for (const DisplayRecord& frame : frames) log.append_record(frame);
    return log;
  }

  // Leaves a gap from begin to end, which are multiples of the frame interval.
  void freeze_between(RunTime begin, RunTime end) {
    std::erase_if(frames, [&](const DisplayRecord& frame) {
      return frame.display_time > begin && frame.display_time < end;
    });
  }

  void change_frames(Interval interval, auto change) {
    for (DisplayRecord& frame : frames) {
      if (interval.contains(frame.display_time)) change(frame);
    }
  }

  void add_fault(int event_index, std::initializer_list<const char*> node_names) {
    record.faults.push_back({event_index, plan.events[event_index].interval});
    for (const char* name : node_names) {
      record.faults.back().node_indices.push_back(*plan.find_node_index(name));
    }
  }

  Evaluation evaluate_record() {
    record.viewers[0].frames = make_log();
    return evaluate_run(RunContext(plan, record, quality));
  }
  std::optional<double> get_metric(Metric metric) {
    return evaluate_record().audience.metrics[metric];
  }
  std::int64_t count_seconds(SecondVerdict verdict) {
    return evaluate_record().audience.verdict_counts[static_cast<int>(verdict)];
  }

  Plan plan;
  RunRecord record;
  std::vector<DisplayRecord> frames;
  LayerQualityModel quality;
};

}  // namespace voxcast
