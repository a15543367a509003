#include "client/audio_delay.h"

#include "audio/playout/audio_player.h"
#include "delivery/media_sender.h"

namespace voxcast {
namespace {

// Audio travels with the next base layer, so its age varies by a frame interval. The margin covers
// the ages above the quantile.
constexpr double age_quantile = 0.9;
constexpr Duration age_margin = 15ms;
// Sound that is not in sync with a picture leaves time for jitter and a repair.
constexpr Duration own_delay_margin = 40ms;

}  // namespace

void AudioDelay::add_packet(Duration arrival_age, std::optional<Duration> picture_delay) {
  arrival_ages_.add_sample(arrival_age);
  // Unlike a high quantile, this ignores the burst of old packets after a stall of the link.
  const Duration steady_delay = std::min(compute_required_delay(age_quantile),
                                         compute_required_delay(0) + max_viewer_audio_wait);
  const Duration target_delay = steady_delay + own_delay_margin;
  if (picture_delay >= steady_delay - sound_lag + (own_delay_ ? age_margin / 2 : 0us)) {
    own_delay_.reset();
  } else if (!own_delay_ || std::chrono::abs(target_delay - *own_delay_) > age_margin) {
    own_delay_ = target_delay;  // Each change is a cross-fade, so small ones are ignored.
  }
}

Duration AudioDelay::get_min_picture_delay() const {
  return output_delay_ ? compute_target_delay() - sound_lag : 0us;
}

Duration AudioDelay::get_max_arrival_age(std::optional<Duration> picture_delay) const {
  return get_delay(picture_delay).value_or(0us) - audio_lookahead - output_delay_.value_or(0us);
}

Duration AudioDelay::compute_required_delay(double quantile) const {
  return arrival_ages_.get_quantile(quantile) + audio_lookahead + output_delay_.value_or(0us);
}

Duration AudioDelay::compute_target_delay() const {
  return compute_required_delay(age_quantile) + age_margin;
}

}  // namespace voxcast
