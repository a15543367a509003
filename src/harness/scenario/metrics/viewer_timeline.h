#pragma once

#include <span>

#include "harness/scenario/metrics/run_context.h"
#include "harness/scenario/metrics/view_scorer.h"

namespace voxcast {

// Excluded from playback metrics after an admission or a stage switch, and from base_layer_fps_min
// after an event.
inline constexpr Duration settling_duration = 2s;
inline constexpr double max_base_quality_error_mm = 35;

// A displayed frame, joined with its capture and scored.
struct ScoredFrame {
  RunTime display_time{};
  RunTime capture_time{};
  std::int64_t frame_index = 0;
  int stage_index = 0;
  int relay_node_index = 0;
  int layer_count = 0;
  bool is_valid = false;
  bool is_in_order = true;
  bool has_base_quality = false;
  FrameQuality quality;
  std::optional<ViewScore> view;
  double deficit_db = 0;
  double fair_share_mbps = 0;
  Duration unavoidable_age{};  // Sensor latency and one-way propagation.
  std::optional<Duration> audio_offset;
};

// Returns how much larger error_mm is than reference_error_mm, in dB.
double get_geometry_loss_db(double error_mm, double reference_error_mm);

// Rounds to 0.1 ms, so that a display clock's drift does not push nine ticks at 90 Hz over 100 ms.
double get_gap_length_ms(Interval gap);

// What one viewer saw during the run.
class ViewerTimeline {
 public:
  ViewerTimeline(const RunContext& context, const ViewerRecord& record);

  std::span<const ScoredFrame> get_frames(Interval interval) const;
  // Splits interval at each new frame.
  std::vector<Interval> get_gaps(Interval interval) const;
  Duration get_round_trip_time(RunTime time) const;

  // Calls visit(frame, age) with the frame on screen at each display tick in interval.
  template <typename Visitor>
  void visit_display_ticks(Interval interval, Visitor visit) const {
    auto frame = std::ranges::upper_bound(frames_, interval.begin, {}, &ScoredFrame::display_time);
    if (frame != frames_.begin()) --frame;
    for (; frame != frames_.end() && frame->display_time < interval.end; ++frame) {
      const RunTime end =
          frame + 1 == frames_.end()
              ? interval.end
              : std::min(interval.end, frame[1].display_time - get_tick_tolerance());
      for (RunTime tick = get_next_tick(*frame, std::max(interval.begin, frame->display_time));
           tick < end; tick = get_next_tick(*frame, tick + 1us))
        visit(*frame, tick - frame->capture_time);
    }
  }

  const RunContext& context;
  const ViewerPlan& plan;
  const ViewerRecord& record;
  IntervalSet playback_intervals;  // The time that playback metrics cover.

 private:
  struct Conditions {
    double fair_share_mbps = 0;
    Duration decode_budget{};
    Duration propagation_delay{};
  };

  // A browser's display has a phase of its own, which the display time of each frame shows.
  RunTime get_next_tick(const ScoredFrame& frame, RunTime time) const;
  // A browser rounds its timestamps.
  Duration get_tick_tolerance() const { return plan.is_browser ? 1ms : 0ms; }
  Conditions get_conditions(RunTime time) const;
  ScoredFrame score_frame(const DisplayRecord& frame, const Conditions& conditions,
                          std::optional<ViewScorer>& view_scorer) const;
  void add_frames();

  const LinkPlan& link_;
  std::vector<ScoredFrame> frames_;
};

}  // namespace voxcast
