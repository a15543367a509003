#include "relay/viewers/frame_rate_limiter.h"

#include <algorithm>
#include <utility>

#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr double min_frame_fraction = 1.0 / 3;  // A longer gap than 100 ms is a freeze.

}  // namespace

void FrameRateLimiter::add_sender(MediaSender& sender) {
  senders_.insert(senders_.begin(), &sender);
  sent_size_offset_ -= sender.get_sent_size();
}

void FrameRateLimiter::remove_sender(const MediaSender& sender) {
  std::erase(senders_, &sender);
  sent_size_offset_ += sender.get_sent_size();
}

void FrameRateLimiter::limit_frame(std::uint64_t frame_index, double base_layer_size,
                                   Duration frame_interval, const BaseLayerLimits& limits) {
  const auto sender_count = static_cast<double>(senders_.size());
  const double wire_size = std::max(base_layer_size / payload_fraction, 1.0);
  const double rate_limit = to_bytes_per_second(limits.rate_mbps);
  double frame_count = limits.frame_fraction * sender_count;
  if (rate_limit < to_wire_rate(base_layer_size, frame_interval)) {
    // Audio, headers and repairs count too. Repairs beyond the limit would sustain their own cause.
    const auto sent_size = static_cast<double>(sum_sent_sizes());
    const double other_size =
        sent_size - std::exchange(charged_size_, sent_size).value_or(sent_size);
    const double budget = sender_count * rate_limit * to_seconds(frame_interval) - other_size;
    frame_count =
        std::min(std::max(budget / wire_size, min_frame_fraction * sender_count), frame_count);
  } else {
    charged_size_.reset();
  }
  frame_credit_ += frame_count;
  const auto served_count =
      std::min(static_cast<std::ptrdiff_t>(frame_credit_), std::ssize(senders_));
  frame_credit_ -= static_cast<double>(served_count);
  if (charged_size_) *charged_size_ += static_cast<double>(served_count) * wire_size;

  const auto first_skipped = senders_.begin() + served_count;
  std::for_each(first_skipped, senders_.end(),
                [&](MediaSender* sender) { sender->skip_frame(frame_index); });
  std::ranges::rotate(senders_, first_skipped);
}

std::uint64_t FrameRateLimiter::sum_sent_sizes() const {
  std::uint64_t size = sent_size_offset_;
  for (const MediaSender* sender : senders_) size += sender->get_sent_size();
  return size;
}

}  // namespace voxcast
