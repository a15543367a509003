#pragma once

#include <optional>

#include "core/time.h"
#include "delivery/sample_window.h"

namespace voxcast {

// Sound trails the playout time by this much. A frame appears up to a refresh after that time, or
// later after a repair, so the lag centers their offset, and gives audio packets more time.
inline constexpr Duration sound_lag = 14ms;

// Chooses the time from the capture of sound to the listener. Sound follows the picture's playout
// delay. While there is no picture, or packets would keep missing that delay, it has its own.
class AudioDelay {
 public:
  // output_delay is the time from pulling a sample to hearing it.
  void set_output_delay(Duration output_delay) { output_delay_ = output_delay; }
  // Call for each packet. picture_delay is absent before the first frame.
  void add_packet(Duration arrival_age, std::optional<Duration> picture_delay);

  // Returns the delay at which the picture is in sync with the sound; zero if none is played.
  Duration get_min_picture_delay() const;
  // Returns nothing before the first frame or packet.
  std::optional<Duration> get_delay(std::optional<Duration> picture_delay) const {
    if (picture_delay) *picture_delay += sound_lag;
    return std::max(picture_delay, own_delay_);
  }
  // Returns the age at which a missing packet is concealed.
  Duration get_max_arrival_age(std::optional<Duration> picture_delay) const;

 private:
  Duration compute_required_delay(double quantile) const;
  Duration compute_target_delay() const;

  SampleWindow<Duration, 64> arrival_ages_;
  std::optional<Duration> output_delay_;
  std::optional<Duration> own_delay_;
};

}  // namespace voxcast
