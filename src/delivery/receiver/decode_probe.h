#pragma once

#include <algorithm>

namespace voxcast {

// Frames without a sliced layer take up to 1.4 times as long for their decode cost as sliced ones,
// so the rate that a slow decoder measures on them may rule out a sliced layer that would fit.
// While such a decoder keeps up, this overstates its rate. After a failed probe it waits, twice as
// long each time. See journal/shorter-delay.md.
class DecodeProbe {
 public:
  // load is the predicted decode time of the frame's units, without upsampling, as a fraction of
  // the frame interval.
  void add_frame(double load, bool has_sliced_layer) {
    if (has_sliced_layer) {
      trial_frame_count_ =
          is_probing() ? max_trial_frame_count : std::max(trial_frame_count_ - 1, 0);
      frame_count_ = 0;
      excess_factor_ *= measurement_weight;
      return;
    }
    slow_frame_count_ = is_probing() && load >= max_load ? slow_frame_count_ + 1 : 0;
    const bool is_overloaded =
        slow_frame_count_ > (load > max_brief_load ? 0 : max_slow_frame_count);
    if (trial_frame_count_ > 0 || is_overloaded) {
      required_frame_count_ =
          std::clamp(2 * required_frame_count_, min_backoff_frame_count, max_backoff_frame_count);
    }
    trial_frame_count_ = 0;
    const bool needs_probe =
        load > min_load && (load < max_load || (slow_frame_count_ > 0 && !is_overloaded));
    frame_count_ = needs_probe ? std::min(frame_count_ + 1, required_frame_count_) : 0;
    excess_factor_ = is_probing() ? probe_factor - 1 : 0;
  }

  double get_rate_factor() const { return 1 + excess_factor_; }

 private:
  // Below min_load, the link or the relay limits the frames, and not the decoder.
  static constexpr double min_load = 0.15;
  static constexpr double max_load = 0.9;
  // While the relay's rate rises to that of the sliced layers, it may send slower unsliced forms.
  static constexpr double max_brief_load = 1.15;
  static constexpr int max_slow_frame_count = 30;
  static constexpr double probe_factor = 1.45;
  // The factor decays as fast as DecodeTimeModel follows the sliced frames.
  static constexpr double measurement_weight = 0.9;
  // A probe has failed if the sliced layers last for fewer frames.
  static constexpr int max_trial_frame_count = 45;
  static constexpr int min_backoff_frame_count = 300;
  static constexpr int max_backoff_frame_count = 2400;

  bool is_probing() const { return frame_count_ == required_frame_count_; }

  int frame_count_ = 0;
  int required_frame_count_ = 5;
  int slow_frame_count_ = 0;  // In a row, during a probe.
  int trial_frame_count_ = 0;
  double excess_factor_ = 0;
};

}  // namespace voxcast
