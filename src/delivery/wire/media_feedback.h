#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "delivery/viewer_report.h"
#include "delivery/wire/media_packet.h"

// A MessageType::MediaFeedback message. Every 32-bit counter in it wraps.
namespace voxcast {

// A receiver reports a gap at once. Otherwise it reports at the end of a frame, or within
// max_feedback_delay, once min_feedback_size wire bytes are unreported. Fewer bytes add little to
// any queue, so they may wait for max_sparse_feedback_delay: a slow stream has one message for
// several frames.
inline constexpr std::size_t min_feedback_size = 20'000;
inline constexpr Duration max_feedback_delay = 40ms;
inline constexpr Duration max_sparse_feedback_delay = 130ms;
// Together these keep the largest message within one datagram.
inline constexpr std::size_t max_feedback_arrival_count = 28;
inline constexpr std::size_t max_feedback_gap_count = 64;

struct PacketArrival {
  std::uint32_t sequence_number = 0;
  std::uint32_t receive_time_us = 0;  // On the receiver's clock.
  std::uint32_t received_size = 0;    // Wire bytes of the channel so far, with this packet.
  bool operator==(const PacketArrival&) const = default;
};

struct SequenceGap {
  std::uint32_t first_sequence_number = 0;
  std::uint32_t packet_count = 0;
  bool operator==(const SequenceGap&) const = default;
};

struct MediaFeedback {
  MediaChannel channel = 0;
  std::uint32_t delay_us = 0;  // From the last of arrivals to this message.

  // The mean time between the last few adjacent packets, without the two longest; 0 if too few have
  // arrived. Jitter and pacing lengthen single intervals, while a slower bottleneck lengthens all.
  std::uint32_t packet_interval_ns = 0;
  // The first and last packet of each run of one block's packets, in sequence order. The last one
  // acknowledges every earlier packet that no gap lists.
  std::vector<PacketArrival> arrivals;
  std::vector<SequenceGap> gaps;  // In sequence order. Repeated, since feedback can be lost.
  std::optional<ViewerReport> viewer_report;
  // The last of arrivals may have waited this long for a busy receiver to read it. Only a node
  // measures that.
  std::uint32_t max_read_delay_us = 0;
  bool operator==(const MediaFeedback&) const = default;
};

// Replaces the contents of output.
void serialize_media_feedback(const MediaFeedback& feedback, Bytes& output);
// Returns false, leaving feedback unspecified, if message is malformed.
bool parse_media_feedback(ByteSpan message, MediaFeedback& feedback);

// Returns left - right for counters that wrap and are less than 2^31 apart.
constexpr std::int32_t subtract_wrapped(std::uint32_t left, std::uint32_t right) {
  return static_cast<std::int32_t>(left - right);
}

}  // namespace voxcast
