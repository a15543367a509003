#include "protocol/capture_clock.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr std::size_t max_request_count = 64;  // Exceeds a round trip of requests on any link.

}  // namespace

void RecentRises::add_change(TimePoint now, Duration change) {
  while (!rises_.empty() && rises_.front().first <= now) rises_.pop_front();
  if (change > 0us) rises_.emplace_back(now + capture_offset_lifetime, change);
}

Duration RecentRises::compute_sum(TimePoint now) const {
  Duration sum{};
  for (const auto& [expiry_time, rise] : rises_) {
    if (now < expiry_time) sum += rise;
  }
  return sum;
}

CaptureClockResponse CaptureClockReporter::answer_request(
    TimePoint now, std::uint32_t sequence_number, std::optional<Duration> max_capture_offset) {
  return response_.emplace(sequence_number, now, max_capture_offset);
}

std::optional<CaptureClockResponse> CaptureClockReporter::update_offset(
    std::optional<Duration> max_capture_offset) {
  if (!response_ || !max_capture_offset ||
      response_->max_capture_offset >= *max_capture_offset - capture_offset_tolerance) {
    return std::nullopt;
  }
  response_->max_capture_offset = max_capture_offset;
  return response_;
}

void CaptureClockTracker::record_request(TimePoint now, std::uint32_t sequence_number) {
  if (requests_.size() == max_request_count) requests_.pop_front();
  requests_.push_back({sequence_number, now});
}

void CaptureClockTracker::add_response(TimePoint now, const CaptureClockResponse& response) {
  const auto request =
      std::ranges::find(requests_, response.request_sequence_number, &SentRequest::sequence_number);
  if (request == requests_.end()) return;
  sender_clock_.add_sample(
      now, {request->time, ClusterTime(response.request_receive_time.time_since_epoch())});
  if (sender_offset_ && response.max_capture_offset)
    sender_rises_.add_change(now, *response.max_capture_offset - *sender_offset_);
  sender_offset_ = response.max_capture_offset;
  requests_.erase(requests_.begin(), request);
}

std::optional<Duration> CaptureClockTracker::get_max_offset(TimePoint now) const {
  if (!sender_offset_) return std::nullopt;
  return sender_clock_.get_cluster_time(now).time_since_epoch() - now.time_since_epoch() +
         sender_clock_.get_error_bound(now) + *sender_offset_;
}

void CaptureOffsetBound::add_frame(TimePoint now, ClusterTime capture_time, ConnectionId connection,
                                   const CaptureClockTracker& tracker) {
  std::optional<Duration> offset = tracker.get_max_offset(now);
  if (!offset) return;
  const Duration sender_offset = tracker.get_sender_offset().value();
  if (max_offset_ && now - frame_time_ < capture_offset_lifetime) {
    // A rise at the sender may be a step of a rig's clock, or another rig.
    const Duration rise = connection == connection_ ? std::max(sender_offset - sender_offset_, 0us)
                                                    : tracker.get_sender_rises().compute_sum(now);
    const Duration previous_offset =
        *max_offset_ + rise + ClockEstimator::compute_max_drift(now - frame_time_);
    if (capture_time.time_since_epoch() <= now.time_since_epoch() + previous_offset)
      offset = std::min(*offset, previous_offset);
  }
  max_offset_ = offset;
  frame_time_ = now;
  connection_ = connection;
  sender_offset_ = sender_offset;
}

}  // namespace voxcast
