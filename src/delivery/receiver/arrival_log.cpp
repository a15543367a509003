#include "delivery/receiver/arrival_log.h"

#include <algorithm>
#include <numeric>

namespace voxcast {
namespace {

// For reordering_memory after a packet arrived out of order, a gap is reported this much later.
constexpr Duration reordering_tolerance = 12ms;
constexpr Duration reordering_memory = 5s;
// A gap is repeated for this long, which outlasts a burst of lost feedback.
constexpr Duration gap_repeat_duration = 250ms;
// A new gap is repeated sooner, since a frame has time for only one or two repairs.
constexpr Duration new_gap_duration = 20ms;
constexpr Duration new_gap_repeat_interval = 10ms;
// Feedback is deferred only for a steady stream. This many messages are prompt at the start, after
// a large block, and after frames have failed to trigger deferred feedback.
constexpr int prompt_feedback_count = 12;

constexpr int ignored_interval_count = 2;  // On a slow link, jitter can change twice in 12 packets.
// Packets that arrive this much further apart than lately are reported at once, unless they still
// arrive at over 100 Mbit/s, where timestamps are too noisy to tell.
constexpr double slowdown_factor = 1.12;
constexpr double min_slow_interval_ns = 100'000;

}  // namespace

TimePoint ArrivalLog::add_packet(TimePoint now, const MediaPacket& packet) {
  received_size_ += static_cast<std::uint32_t>(packet.fragment.size() + packet_overhead_size);
  const std::int32_t skipped_count =
      subtract_wrapped(packet.sequence_number, next_sequence_number_);
  if (skipped_count < 0) {
    reordering_expiry_time_ = now + reordering_memory;
    remove_from_gap(packet.sequence_number);
    return no_timeout;
  }

  if (packet.fragment_count > max_small_block_fragment_count) feedback_count_ = 0;
  if (arrivals_.empty()) first_arrival_time_ = now;
  TimePoint feedback_time =
      now + (is_feedback_deferred() ? max_sparse_feedback_delay : max_feedback_delay);
  if (skipped_count > 0) {
    feedback_time = now < reordering_expiry_time_ ? now + reordering_tolerance : now;
    if (gaps_.size() == max_feedback_gap_count) gaps_.erase(gaps_.begin());
    gaps_.push_back(
        {{next_sequence_number_, static_cast<std::uint32_t>(skipped_count)}, feedback_time});
  }
  next_sequence_number_ = packet.sequence_number + 1;
  const bool continues_run = packet.block_id == run_block_id_;
  if (continues_run && skipped_count == 0 && packet.fragment.size() == fragment_size) {
    packet_intervals_[packet_interval_count_++ % packet_intervals_.size()] =
        now - last_arrival_time_;
    if (packet_interval_count_ % packet_intervals_.size() == 0 && has_link_slowed())
      feedback_time = now;
  }
  last_arrival_time_ = now;
  if (!continues_run || !is_run_end_recorded_) arrivals_.emplace_back();
  arrivals_.back() = {packet.sequence_number,
                      static_cast<std::uint32_t>(now.time_since_epoch().count()), received_size_};
  is_run_end_recorded_ = continues_run;
  run_block_id_ = packet.block_id;
  return is_full() ? now : feedback_time;
}

TimePoint ArrivalLog::fill_feedback(TimePoint now, MediaFeedback& feedback) {
  feedback.delay_us =
      arrivals_.empty() ? 0 : static_cast<std::uint32_t>((now - last_arrival_time_).count());
  feedback.packet_interval_ns = 0;
  if (packet_interval_count_ >= packet_intervals_.size()) {
    feedback.packet_interval_ns = compute_packet_interval_ns();
    reported_intervals_ns_.add_sample(feedback.packet_interval_ns);
    packet_interval_count_ = 0;
  }
  reported_size_ = received_size_;
  feedback_count_ = now >= first_arrival_time_ + max_sparse_feedback_delay
                        ? 0
                        : std::min(feedback_count_ + 1, prompt_feedback_count);
  feedback.arrivals = arrivals_;
  arrivals_.clear();
  is_run_end_recorded_ = false;

  std::erase_if(gaps_, [&](const Gap& gap) { return now > gap.report_time + gap_repeat_duration; });
  feedback.gaps.clear();
  for (const Gap& gap : gaps_) {
    if (gap.report_time > now) return gap.report_time;
    feedback.gaps.push_back(gap.range);
  }
  if (gaps_.empty()) return no_timeout;
  return now + (now - gaps_.back().report_time < new_gap_duration ? new_gap_repeat_interval
                                                                  : max_feedback_delay);
}

bool ArrivalLog::is_feedback_deferred() const {
  return feedback_count_ == prompt_feedback_count &&
         received_size_ - reported_size_ < min_feedback_size;
}

bool ArrivalLog::has_link_slowed() const {
  return compute_packet_interval_ns() >
         std::max(slowdown_factor * reported_intervals_ns_.get_quantile(1), min_slow_interval_ns);
}

std::uint32_t ArrivalLog::compute_packet_interval_ns() const {
  auto intervals = packet_intervals_;
  const auto end = intervals.end() - ignored_interval_count;
  std::nth_element(intervals.begin(), end, intervals.end());
  const std::chrono::nanoseconds sum = std::accumulate(intervals.begin(), end, Duration{});
  return static_cast<std::uint32_t>(
      std::min<std::chrono::nanoseconds>(sum / (end - intervals.begin()), 1s).count());
}

void ArrivalLog::remove_from_gap(std::uint32_t sequence_number) {
  const auto gap = std::ranges::find_if(gaps_, [&](const Gap& candidate) {
    return sequence_number - candidate.range.first_sequence_number < candidate.range.packet_count;
  });
  if (gap == gaps_.end()) return;
  const std::uint32_t head_count = sequence_number - gap->range.first_sequence_number;
  const Gap tail{{sequence_number + 1, gap->range.packet_count - head_count - 1}, gap->report_time};
  gap->range.packet_count = head_count;
  gaps_.insert(gap + 1, tail);
  std::erase_if(gaps_, [](const Gap& candidate) { return candidate.range.packet_count == 0; });
  if (gaps_.size() > max_feedback_gap_count) gaps_.erase(gaps_.begin());
}

}  // namespace voxcast
