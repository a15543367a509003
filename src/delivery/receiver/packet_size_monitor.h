#pragma once

#include <optional>
#include <utility>

#include "core/time.h"
#include "delivery/wire/media_packet.h"

namespace voxcast {

// Detects a path that passes short media packets and drops those of full size, as one with a small
// MTU does. The last fragment of a longer block proves that a packet of full size was sent.
class PacketSizeMonitor {
 public:
  void add_packet(TimePoint now, const MediaPacket& packet) {
    if (packet.fragment.size() == fragment_size) {
      block_count_ = 0;
    } else if (packet.fragment_count > 1 &&
               std::exchange(block_id_, packet.block_id) != packet.block_id &&
               block_count_++ == 0) {
      start_time_ = now;
    }
  }

  // Returns since when all packets of full size have been lost, unless that may be chance.
  std::optional<TimePoint> get_loss_start_time(TimePoint now) const {
    if (block_count_ < min_block_count || now < start_time_ + min_duration) return std::nullopt;
    return start_time_;
  }

 private:
  static constexpr std::uint64_t min_block_count = 16;
  // A full buffer also drops long packets first, but senders drain it within this time.
  static constexpr Duration min_duration = 1500ms;

  std::optional<std::uint16_t> block_id_;  // Of the last block that was counted.
  std::uint64_t block_count_ = 0;          // Since the last packet of full size.
  TimePoint start_time_;
};

}  // namespace voxcast
