#include "delivery/sender/byte_budget.h"

#include <cmath>
#include <utility>

#include "delivery/wire/media_feedback.h"

// journal/byte-budget.md has the effect of each number.
namespace voxcast {
namespace {

// The time in which a congested stream approaches its target.
constexpr Duration response_time = 130ms;
// Lower limit of drain_factor, the fraction of achieved_rate that a congested stream keeps.
// drain_factor is max_link_share less 0.01 for each 10 ms of queue delay.
constexpr double min_drain_factor = 0.68;
// Added to delivered_rate in lower_rate(), so that slower streams decrease less.
constexpr double fairness_rate = to_bytes_per_second(0.3);
// Additive increase per second, scaled by 1 + (uncongested_seconds_ / acceleration_time)^2.
constexpr double rate_increase = to_bytes_per_second(0.8);
constexpr Duration acceleration_time = 3s;
// share_ grows only up to this multiple of what the stream uses. A light scene causes no
// congestion, so the streams on one link would otherwise each claim all of it at the next heavy
// scene.
constexpr double max_untested_share_factor = 1.25;

// The persistent_delay at which the limit on share_ is half of
// max_link_share. Beside a bulk TCP flow, whose queue never drains, share_ regains mean_share_
// within a second, up to that limit.
constexpr Duration half_share_delay = 130ms;

// Fifty new streams fit 100 Mbit/s. The rate then grows by a factor of e in each rise_time.
constexpr double initial_rate = to_bytes_per_second(1.5);
constexpr Duration rise_time = 400ms;
// The same for a stream with the whole share of its link, after this long without congestion.
constexpr Duration unshared_rise_time = 240ms, min_unshared_duration = 6s;
// A resumed stream takes at most this share at first, since its neighbors may be resuming too.
constexpr double resumed_share = 0.35;
// Scales the slowdown of its growth.
constexpr double resumed_slowdown = 2.5;
// rate_ stops growing at this multiple of send_rate, because a more complex scene raises the demand
// of every viewer on a link at once.
constexpr double max_unused_factor = 2;
// A cut to a more complex scene can quadruple the content's rate, and with it the time that relays,
// links and decoders need for a frame. So rate_ falls to this multiple of what the content uses,
// though not below min_forecast_rate, and the frames after a cut grow only as fast as rate_ does.
constexpr double max_cut_factor = 1.5;
constexpr Duration unused_decay_time = 500ms;

// A frame may wait for this long, or until it would be late. It shrinks by a factor of e for each
// further wait of this length.
constexpr Duration max_queue_delay = 60ms;
// Withholds detail for about six frames after a stall, until feedback covers its backlog.
constexpr Duration stall_excess_delay = 8 * max_queue_delay;
// Detail lengthens a download's queue. It fades out as that queue grows by fade_duration, and ends
// deadline_margin before the deadline.
constexpr Duration deadline_margin = 20ms;
constexpr Duration fade_duration = 70ms;

// After congestive loss, as at a policer or a shallow buffer, packets leave at min_burst_gain times
// the rate, in bursts of burst_duration. The gain then grows by a factor of e in burst_growth_time.
constexpr double min_burst_gain = 1.3;
constexpr double max_burst_gain = 50;
constexpr Duration burst_duration = 4ms;
constexpr Duration burst_growth_time = 15s;
// Maximum pacing rate as a multiple of the capacity. A packet train measures the capacity only if
// it is sent faster than the bottleneck forwards it.
constexpr double train_gain = 2;

constexpr Duration excess_smoothing_time = 1s;
// Only the allowance or the capacity lowers frame_fraction_ below protected_frame_fraction (P5).
// Below min_frame_fraction, the gaps between frames would count as freezes.
constexpr double protected_frame_fraction = 0.85;
constexpr double min_frame_fraction = 1.0 / 3;

double divide_durations(Duration left, Duration right) {
  return to_seconds(left) / to_seconds(right);
}

// Returns the longest standing queue that detail may enter.
Duration get_max_detail_delay(Duration max_delay) {
  return std::max(max_delay - deadline_margin, max_queue_delay);
}

double get_max_useful_rate(const Demand& demand) {
  return std::max(max_cut_factor * demand.usable_rate, min_forecast_rate);
}

// Moves value down toward target, by the fraction weight of their logarithmic distance.
void lower_value(double& value, double target, double weight) {
  if (target < value) value *= std::pow(target / value, std::min(weight, 1.0));
}

}  // namespace

ByteBudget::ByteBudget(double skip_phase)
    : share_(max_link_share),
      rate_(initial_rate),
      burst_gain_(max_burst_gain),
      frame_credit_(skip_phase),
      min_excess_delay_(-max_queue_delay) {}

void ByteBudget::resume_rate(double rate) {
  rate_ = std::max(rate_, rate);
  rate_capacity_ = rate_ / resumed_share;
  is_resuming_ = true;
}

void ByteBudget::update_rate(TimePoint now, const LinkState& link, const Demand& demand) {
  link_ = link;
  // elapsed is capped, so that one sample after a feedback outage does not cause a large step.
  const Duration elapsed = std::min(now - update_time_.value_or(now), max_sparse_feedback_delay);
  update_time_ = now;
  follow_capacity();
  if (link.send_rate == 0) return;

  const Duration queue_delay = link.standing_delay - link.persistent_delay - link.jitter;
  const double loss_congestion = compute_loss_congestion(link.standing_loss);
  congestion_ = std::max(compute_queue_congestion(queue_delay, std::max(rate_, initial_rate)),
                         loss_congestion);
  if (congestion_ > 0) {
    lower_rate(demand, congestion_ * divide_durations(elapsed, response_time));
    lower_value(burst_gain_, min_burst_gain,
                loss_congestion * divide_durations(elapsed, max_queue_delay));
  }
  const double mean_weight = divide_durations(elapsed, acceleration_time);
  mean_share_ =
      std::lerp(mean_share_, std::min(rate_ / get_capacity(), max_link_share), mean_weight);
  if (link.capacity < max_link_capacity)
    mean_capacity_ =
        std::lerp(mean_capacity_.value_or(get_capacity()), get_capacity(), mean_weight);
  raise_rate(demand, (1 - congestion_) * to_seconds(elapsed));
  lower_value(rate_, get_max_useful_rate(demand), divide_durations(elapsed, unused_decay_time));
  rate_ = std::max(std::min(rate_, get_share_rate()), fixed_overhead_rate);
}

// Scales rate_ down in proportion to a capacity that falls below its mean: an uncongested link may
// still be shared.
void ByteBudget::follow_capacity() {
  if (link_.capacity == max_link_capacity) return;
  const double previous_capacity = std::exchange(
      rate_capacity_, std::min(get_capacity(), mean_capacity_.value_or(max_measurable_capacity)));
  if (rate_capacity_ >= previous_capacity) return;
  rate_ = std::max(rate_ * rate_capacity_ / previous_capacity, std::min(rate_, initial_rate));
}

void ByteBudget::lower_rate(const Demand& demand, double weight) {
  const double line_rate = std::min(link_.train_rate, get_capacity());
  // If detail was dropped, send_rate is below usable_rate; the delivery ratio is applied to the
  // latter.
  const double delivered_rate =
      link_.receive_rate * std::max(demand.usable_rate / link_.send_rate, 1.0);
  const double achieved_rate = delivered_rate + fairness_rate;
  const double drain_factor = std::max(
      max_link_share - to_seconds(link_.standing_delay - link_.persistent_delay), min_drain_factor);
  // On an unshared link achieved_share is near 1, so share_ does not decrease.
  const double achieved_share = std::min(achieved_rate / line_rate, 1.0);
  lower_value(share_, achieved_share * std::max(drain_factor, achieved_share), weight);
  lower_value(rate_, drain_factor * achieved_rate, weight);
  uncongested_seconds_ *= std::max(1 - weight, 0.0);
}

void ByteBudget::raise_rate(const Demand& demand, double seconds) {
  uncongested_seconds_ += seconds;
  burst_gain_ =
      std::min(burst_gain_ * (1 + seconds / to_seconds(burst_growth_time)), max_burst_gain);
  const double age = uncongested_seconds_ / to_seconds(acceleration_time);
  // A low burst_gain_ indicates a shallow buffer, where an overshoot causes loss, so it slows the
  // increase.
  double increase =
      rate_increase * (1 + age * age) * std::cbrt(burst_gain_ / max_burst_gain) / get_capacity();
  // A receive_rate well above send_rate means that the queue is draining, so persistent_delay is
  // not caused by a competing flow.
  if (max_link_share * link_.receive_rate < link_.send_rate) {
    increase += mean_share_ *
                compute_queue_congestion(link_.persistent_delay, std::max(rate_, initial_rate));
  }
  const double max_share = std::clamp(
      max_untested_share_factor * demand.usable_rate / get_capacity(), share_, max_link_share);
  share_ = std::min(share_ + increase * seconds, max_share);
  const double max_rate = std::max({max_unused_factor * link_.send_rate,
                                    demand.next_layer_rate / min_drain_factor, initial_rate});
  if (rate_ < std::min(max_rate, get_max_useful_rate(demand))) {
    // Streams that resume together overshoot together, until feedback shows the queue. That queue
    // grows with the square of the feedback's delay, and must not exceed max_delay_.
    const double lag_ratio = divide_durations(link_.min_round_trip_time + response_time,
                                              std::max(max_delay_, response_time));
    const double slowdown =
        is_resuming_ ? std::max(resumed_slowdown * lag_ratio * lag_ratio, 1.0) : 1;
    const bool is_unshared =
        share_ == max_link_share && uncongested_seconds_ > to_seconds(min_unshared_duration);
    rate_ += std::min(get_share_rate() - rate_, rate_ / slowdown) * seconds /
             to_seconds(is_unshared ? unshared_rise_time : rise_time);
  }
  is_resuming_ &= uncongested_seconds_ < to_seconds(acceleration_time);
}

void ByteBudget::start_frame(Duration frame_interval, double base_size, std::uint64_t sent_size,
                             const RateLimits& limits) {
  frame_interval_ = frame_interval;
  base_size_ = std::max(base_size, 1.0);
  const double sent_rate = static_cast<double>(sent_size - std::exchange(sent_size_, sent_size)) /
                           to_seconds(frame_interval);
  const double budgeted_rate = to_wire_rate(std::exchange(budgeted_size_, 0), frame_interval);
  excess_rate_ = std::lerp(excess_rate_, sent_rate - budgeted_rate,
                           divide_durations(frame_interval, excess_smoothing_time));

  const double charged_rate = std::max(excess_rate_, 0.0);
  const double link_rate =
      rate_ - limits.other_stream_count * to_wire_rate(base_size, frame_interval);
  const double detail_rate =
      std::min({link_rate, limits.allowance, limits.detail_limit, get_deadline_rate(),
                max_link_share * link_.sustainable_rate});
  mean_size_ = to_frame_size(detail_rate - charged_rate, frame_interval);
  deadline_window_.update_limit(link_, frame_interval, max_delay_, base_size_,
                                to_frame_size(rate_, frame_interval));
  mean_size_ = std::min(mean_size_, deadline_window_.get_size_limit());

  const auto to_fraction = [&](double rate) {
    return to_frame_size(rate, frame_interval) / base_size_;
  };
  // Base layers may use more of a link than detail does, and what the headers and audio leave.
  const double base_layer_rate = std::sqrt(max_link_share) * get_capacity();
  const double unused_rate = charged_rate - excess_rate_;
  const double max_rate = std::min(limits.allowance, base_layer_rate + unused_rate);
  const double link_fraction = std::max(to_fraction(link_rate - charged_rate), 1 - congestion_);
  // A stream with little audio uses less than fixed_overhead_rate of its allowance.
  const double promised_fraction =
      std::min(to_fraction(std::min(limits.allowance, base_layer_rate) + unused_rate),
               promised_frame_fraction);
  frame_fraction_ = std::max({std::min({to_fraction(max_rate - charged_rate), link_fraction, 1.0}),
                              std::min(to_fraction(max_rate), protected_frame_fraction),
                              promised_fraction, min_frame_fraction});
}

bool ByteBudget::admit_frame(const Backlog& backlog) {
  max_delay_ = backlog.max_delay;
  // min_excess_delay_ falls by max_queue_delay per frame, which spreads the key forms of returning
  // detail over several frames.
  min_excess_delay_ =
      std::min(compute_excess_delay(backlog), std::max(max_queue_delay, min_excess_delay_)) -
      max_queue_delay;
  // The first feedback after a stall of both directions predates it, and shows no queue.
  if (backlog.feedback_lateness > max_frame_age) min_excess_delay_ = stall_excess_delay;
  // Above max_frame_age, the frame rate is at most inversely proportional to standing_delay.
  frame_credit_ += std::min(
      frame_fraction_ / std::max(divide_durations(link_.standing_delay, max_frame_age), 1.0),
      deadline_window_.get_size_limit() / base_size_);
  if (frame_credit_ < 1) return false;
  frame_credit_ -= 1;
  budgeted_size_ += base_size_;
  return true;
}

void ByteBudget::charge_detail(double size, double previous_size) {
  budgeted_size_ += std::clamp(mean_size_ / max_link_share - base_size_ - previous_size, 0.0, size);
}

double ByteBudget::get_detail_limit(const Backlog& backlog) const {
  // Any detail would keep such a queue standing, and the base layers would be late too.
  if (link_.standing_delay > get_max_detail_delay(backlog.max_delay)) return 0;
  const double factor = std::exp(-divide_durations(compute_excess_delay(backlog), max_queue_delay));
  return to_frame_size(factor * max_link_share * get_drain_rate(), frame_interval_) - base_size_;
}

double ByteBudget::get_share_rate() const {
  return std::min(share_, get_max_share()) * get_capacity();
}

double ByteBudget::get_max_share() const {
  return max_link_share / (1 + divide_durations(link_.persistent_delay, half_share_delay));
}

// Scaled by safe_capacity / capacity, since a falling capacity slows all flows in proportion.
double ByteBudget::get_drain_rate() const {
  const double safe_fraction = std::min(link_.safe_capacity / get_capacity(), 1.0);
  return std::max(std::min(safe_fraction * rate_ / max_link_share, link_.low_rate),
                  fixed_overhead_rate);
}

bool ByteBudget::is_burst_limited() const { return burst_gain_ < max_burst_gain; }

Pacing ByteBudget::get_pacing() const {
  const double rate = burst_gain_ * std::max(rate_, initial_rate);
  const double packet_count = std::ceil(rate * to_seconds(burst_duration) / full_packet_size);
  return {.rate = std::min(rate, train_gain * std::max(link_.capacity, initial_rate)),
          .burst_packet_count =
              static_cast<std::uint32_t>(std::min<double>(packet_count, max_burst_packet_count)),
          .forms_trains = rate > get_capacity()};
}

double ByteBudget::get_capacity() const {
  return std::clamp(link_.capacity, fixed_overhead_rate, max_measurable_capacity);
}

// Returns the limit on the rate behind a persistent queue that approaches the deadline.
double ByteBudget::get_deadline_rate() const {
  const Duration limit = get_max_detail_delay(max_delay_);
  const double fraction =
      divide_durations(limit - link_.persistent_delay, std::min(limit, fade_duration));
  return fraction >= 1 ? unlimited_rate
                       : std::max(fraction, 0.0) * get_max_share() * get_capacity();
}

// Returns by how much the backlog exceeds the wait that a frame may have.
Duration ByteBudget::compute_excess_delay(const Backlog& backlog) const {
  const Duration delay = backlog.queue_delay + backlog.feedback_lateness;
  const Duration allowed_delay =
      std::min(link_.persistent_delay + from_milliseconds(60), backlog.max_delay);
  return std::max(delay - allowed_delay, min_excess_delay_);
}

}  // namespace voxcast
