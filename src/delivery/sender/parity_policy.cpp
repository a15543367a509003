#include "delivery/sender/parity_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "delivery/wire/media_feedback.h"

// journal/parity.md has the effect of each number.
namespace voxcast {
namespace {

// That a block is incomplete at its deadline.
constexpr double max_failure_probability = 0.001;
// The weight of a packet falls by a factor of e over this many later ones.
constexpr double loss_window_packet_count = 2000;
// A rare loss is expected again until this many times its mean distance has passed without one.
constexpr double rare_loss_distance_factor = 8;
constexpr double max_gap_distance = 30'000, gap_distance_gain = 0.25;

// Returns the fewest losses that are exceeded with at most the given probability, up to max_count.
// Bursts are a Poisson process, and each continues after a packet with continuation_probability,
// so the total has the Polya-Aeppli distribution, whose terms obey this recurrence.
std::uint32_t compute_loss_quantile(double mean_burst_count, double continuation_probability,
                                    double probability, std::uint32_t max_count) {
  double previous_term = 0;
  double term = std::exp(-mean_burst_count);
  std::uint32_t count = 0;
  for (double tail = 1 - term; tail > probability && count < max_count; ++count) {
    const double factor =
        mean_burst_count * (1 - continuation_probability) + 2 * continuation_probability * count;
    const double previous_factor =
        continuation_probability * continuation_probability * (count - 1.0);
    previous_term =
        std::exchange(term, (factor * term - previous_factor * previous_term) / (count + 1));
    tail -= term;
  }
  return count;
}

}  // namespace

void ParityPolicy::add_packets(std::uint64_t packet_count) {
  const double weight = std::exp(-static_cast<double>(packet_count) / loss_window_packet_count);
  packet_count_ = weight * packet_count_ + static_cast<double>(packet_count);
  packet_count_since_gap_ += static_cast<double>(packet_count);
  lost_packet_count_ *= weight;
  gap_count_ *= weight;
  parity_packet_count_ *= weight;
}

void ParityPolicy::add_gap(std::uint64_t packet_count, const LinkState& link) {
  // Parity cannot cover an outage, and would only add to a buffer that overflows.
  if (packet_count > max_parity_row_count ||
      compute_queue_congestion(link.standing_delay - link.jitter, min_forecast_rate) == 1)
    return;
  lost_packet_count_ += static_cast<double>(packet_count);
  ++gap_count_;
  mean_gap_distance_ = std::lerp(
      mean_gap_distance_, std::min(std::exchange(packet_count_since_gap_, 0), max_gap_distance),
      mean_gap_distance_ == 0 ? 1 : gap_distance_gain);
}

double ParityPolicy::get_loss_fraction() const {
  return lost_packet_count_ / std::max(packet_count_, 1.0);
}

double ParityPolicy::get_parity_fraction() const {
  return parity_packet_count_ / std::max({packet_count_, parity_packet_count_, 1.0});
}

int ParityPolicy::get_max_burst_length() const {
  const double loss = get_loss_fraction();
  if (loss <= max_failure_probability || compute_loss_congestion(loss) == 1) return 0;
  return static_cast<int>(std::log(max_failure_probability / loss) /
                          std::log1p(-gap_count_ / lost_packet_count_));
}

std::uint32_t ParityPolicy::choose_row_count(std::uint32_t fragment_count, Duration lifetime,
                                             const LinkState& link) const {
  const bool expects_rare_loss =
      options_.covers_rare_loss && link.min_round_trip_time > options_.max_repair_delay &&
      packet_count_since_gap_ < rare_loss_distance_factor * mean_gap_distance_ &&
      compute_loss_congestion(get_loss_fraction()) < 1;
  return std::max(compute_row_count(fragment_count, lifetime, link), expects_rare_loss ? 1U : 0U);
}

std::uint32_t ParityPolicy::compute_row_count(std::uint32_t fragment_count, Duration lifetime,
                                              const LinkState& link) const {
  const double loss = get_loss_fraction();
  if (loss * fragment_count <= max_failure_probability || compute_loss_congestion(loss) == 1)
    return 0;

  // A loss may show only when the next frame arrives, and a retransmission fails if it or the
  // feedback is lost.
  const Duration repair_time = std::min(
      lifetime - link.min_round_trip_time / 2 - link.standing_delay - link.get_jitter_peak(),
      options_.max_repair_delay);
  const auto round_count =
      std::max(repair_time, Duration{}) / (link.min_round_trip_time + max_feedback_delay);
  const auto group_count = static_cast<double>(count_parity_groups(fragment_count));
  const double tolerated_probability =
      max_failure_probability / group_count /
      std::max(std::pow(2 * loss, round_count), max_failure_probability / group_count);

  const double mean_burst_length = lost_packet_count_ / gap_count_;
  // A burst may also be in progress at the first packet.
  const double mean_burst_count = loss * (1 + fragment_count / group_count / mean_burst_length);
  const double max_row_count =
      std::min({options_.max_packet_count / group_count,
                fragment_count + options_.max_excess_row_count, double{max_parity_row_count}});
  return compute_loss_quantile(mean_burst_count, 1 - 1 / mean_burst_length, tolerated_probability,
                               static_cast<std::uint32_t>(max_row_count));
}

}  // namespace voxcast
