#include "protocol/capture_clock.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr std::size_t max_request_count = 64;  // Exceeds a round trip of requests on any link.
constexpr std::size_t max_entry_count = 16;

}  // namespace

OffsetRange narrow_offset(const OffsetRange& by_round_trips,
                          const std::optional<OffsetRange>& by_utc) {
  return intersect_ranges(by_round_trips, by_utc.value_or(by_round_trips)).value_or(by_round_trips);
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

bool CaptureClockTracker::add_response(TimePoint now, const CaptureClockResponse& response,
                                       const std::optional<OffsetRange>& utc_offset) {
  capture_offset_ = response.max_capture_offset;
  const auto request =
      std::ranges::find(requests_, response.request_sequence_number, &SentRequest::sequence_number);
  if (request == requests_.end()) return true;
  requests_.erase(requests_.begin(), request);
  const TimePoint send_time = requests_.front().time;
  const bool is_consistent =
      sender_clock_.add_monotonic_sample(now, send_time, response.request_receive_time);
  offset_by_utc_.reset();
  if (utc_offset && response.utc_offset)
    offset_by_utc_ = {*utc_offset - response.utc_offset->add_drift(now - send_time), now};
  // The lower bound of the round trips is the true offset minus the delay of the fastest response.
  const Duration hop_delay = get_sender_offset(now)->max - sender_clock_.get_offset_range(now).min;
  provable_frame_age_ = std::clamp<Duration>(response.provable_frame_age, 0us, 1h) + hop_delay;
  return is_consistent;
}

std::optional<OffsetRange> CaptureClockTracker::get_sender_offset(TimePoint now) const {
  if (!sender_clock_.has_estimate()) return std::nullopt;
  return narrow_offset(sender_clock_.get_offset_range(now), extrapolate_range(offset_by_utc_, now));
}

std::optional<Duration> CaptureClockTracker::get_max_offset(TimePoint now) const {
  if (!capture_offset_ || !sender_clock_.has_estimate()) return std::nullopt;
  return get_sender_offset(now)->max + *capture_offset_;
}

void EncoderOffsetTable::add_bound(TimePoint now, std::uint64_t stream_id, ConnectionId connection,
                                   const CaptureBound& bound, OffsetRange sender_offset) {
  std::optional<Entry> inherited = take_inherited_bound(now, stream_id, connection);
  // The round trips contradict it if a clock has stopped.
  if (inherited && inherited->get_max_offset(now) < sender_offset.min) inherited.reset();
  const Duration max_sender_offset =
      inherited ? std::min(sender_offset.max, inherited->get_max_offset(now)) : sender_offset.max;
  const Duration max_offset = bound.max_encoder_offset + max_sender_offset;
  // A bound below this dates the capture after its arrival, so the local clock has stopped since.
  const Duration min_offset = bound.earliest_capture_time - now;
  std::erase_if(entries_, [&](const Entry& entry) {
    const Duration offset = entry.get_max_offset(now);
    return entry.stream_id == stream_id &&
           (entry.connection == connection || offset >= max_offset || offset < min_offset);
  });
  if (entries_.size() == max_entry_count) entries_.erase(entries_.begin());
  entries_.push_back({stream_id, connection, now, max_offset});

  const Duration min_encoder_offset = bound.max_encoder_offset - bound.offset_uncertainty;
  if (senders_.size() == max_entry_count) senders_.erase(senders_.begin());
  senders_.push_back(
      {{stream_id, connection, now, *find_max_offset(now, stream_id) - min_encoder_offset},
       inherited});
}

std::optional<EncoderOffsetTable::Entry> EncoderOffsetTable::take_inherited_bound(
    TimePoint now, std::uint64_t stream_id, ConnectionId connection) {
  const auto match = std::ranges::find_if(
      senders_, [&](const Sender& sender) { return sender.current.connection == connection; });
  if (match == senders_.end()) return std::nullopt;
  const auto [last, inherited] = *match;
  senders_.erase(match);
  if (last.stream_id == stream_id ||
      (inherited && inherited->get_max_offset(now) < last.get_max_offset(now))) {
    return inherited;
  }
  return last;
}

std::optional<CaptureBound> EncoderOffsetTable::translate_bound(
    TimePoint now, std::uint64_t stream_id, const CaptureBound& bound,
    std::optional<OffsetRange> sender_offset) const {
  const std::optional<Duration> max_offset = find_max_offset(now, stream_id);
  if (!max_offset) return std::nullopt;
  Duration min_offset = std::min(bound.earliest_capture_time - now, *max_offset);
  if (sender_offset) {
    const Duration offset =
        bound.max_encoder_offset - bound.offset_uncertainty + sender_offset->min;
    // A higher one is from before a remote clock stopped.
    if (offset <= *max_offset) min_offset = std::max(min_offset, offset);
  }
  return CaptureBound{bound.earliest_capture_time, *max_offset, *max_offset - min_offset};
}

std::optional<Duration> EncoderOffsetTable::find_max_offset(TimePoint now,
                                                            std::uint64_t stream_id) const {
  const auto entry = std::ranges::find(entries_, stream_id, &Entry::stream_id);
  if (entry == entries_.end()) return std::nullopt;
  return entry->get_max_offset(now);
}

}  // namespace voxcast
