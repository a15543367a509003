#include "client/audio_fetcher.h"

#include <algorithm>

#include "core/audio_packet.h"

namespace voxcast {
namespace {

constexpr int mask_bit_count = 64;
// A packet is overdue this long after the age that nearly all others had.
constexpr double usual_age_quantile = 0.95;
constexpr Duration overdue_margin = 10ms;
constexpr Duration retry_interval = 25ms;
// Covers two lost requests or answers, or the jitter of one.
constexpr Duration request_lead_time = 2 * retry_interval + 10ms;
// Bounds what the answers add to a queue in the access link, and the requests after audio has
// ended.
constexpr int max_unanswered_count = 3;

}  // namespace

void AudioFetcher::add_packet(ClusterTime now, ClusterTime capture_time, bool is_fetched,
                              const Timing& timing) {
  const std::int64_t advance = newest_capture_time_
                                   ? (capture_time - *newest_capture_time_) / audio_packet_duration
                                   : mask_bit_count;
  if (advance > 0) {
    // The packets before an interruption of the mask's length are not requested.
    received_mask_ = advance < mask_bit_count ? received_mask_ << advance | 1 : ~std::uint64_t{0};
    newest_capture_time_ = capture_time;
  } else if (-advance < mask_bit_count && (received_mask_ >> -advance & 1) == 0) {
    received_mask_ |= std::uint64_t{1} << -advance;
  } else {
    return;
  }
  if (!is_fetched) arrival_ages_.add_sample(now - capture_time);
  unanswered_count_ = 0;
  schedule_request(now, timing);
}

std::optional<ClusterTime> AudioFetcher::poll_request(ClusterTime now, const Timing& timing) {
  if (now < request_time_) return std::nullopt;
  schedule_request(now, timing);  // The missing packet may have become too old.
  if (now < request_time_) return std::nullopt;
  last_request_time_ = now;
  ++unanswered_count_;
  schedule_request(now, timing);
  return find_missing_packet(now, timing);
}

// Returns the capture time of the first missing packet that an answer would still bring in time.
ClusterTime AudioFetcher::find_missing_packet(ClusterTime now, const Timing& timing) const {
  const ClusterTime min_time = now + timing.round_trip_time - timing.playout_delay;
  const Duration span = *newest_capture_time_ - min_time;
  if (span < 0us)
    return *newest_capture_time_ + (1 + -span / audio_packet_duration) * audio_packet_duration;
  std::int64_t index = std::min<std::int64_t>(span / audio_packet_duration, mask_bit_count - 1);
  while (index >= 0 && (received_mask_ >> index & 1) != 0) --index;
  return *newest_capture_time_ - index * audio_packet_duration;
}

void AudioFetcher::schedule_request(ClusterTime now, const Timing& timing) {
  const Duration overdue_age = arrival_ages_.get_quantile(usual_age_quantile) + overdue_margin;
  const Duration max_age = timing.playout_delay - timing.round_trip_time;
  request_time_ = unanswered_count_ >= max_unanswered_count || overdue_age >= max_age
                      ? ClusterTime::max()
                      : std::max(find_missing_packet(now, timing) +
                                     std::max(overdue_age, max_age - request_lead_time),
                                 last_request_time_ + retry_interval);
}

}  // namespace voxcast
