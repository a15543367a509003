#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "protocol/message_type.h"

namespace voxcast {

// What a viewer displayed while it was due to get frames. docs/reports.md defines the terms.
struct PlaybackTotals {
  std::uint64_t watched_second_count = 0;
  std::uint64_t good_second_count = 0;
  std::uint64_t freeze_count = 0;
  std::uint64_t frozen_ms = 0;
  std::uint64_t longest_freeze_ms = 0;
  std::uint64_t frame_count = 0;
  // Sums over those frames.
  std::uint64_t layer_sum = 0;
  std::uint64_t full_layer_sum = 0;
  std::uint64_t age_sum_ms = 0;
  bool operator==(const PlaybackTotals&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.watched_second_count, self.good_second_count, self.freeze_count,
                    self.frozen_ms, self.longest_freeze_ms, self.frame_count, self.layer_sum,
                    self.full_layer_sum, self.age_sum_ms);
  }

  // All members but longest_freeze_ms.
  static constexpr std::uint64_t PlaybackTotals::* additive_members[] = {
      &PlaybackTotals::watched_second_count, &PlaybackTotals::good_second_count,
      &PlaybackTotals::freeze_count,         &PlaybackTotals::frozen_ms,
      &PlaybackTotals::frame_count,          &PlaybackTotals::layer_sum,
      &PlaybackTotals::full_layer_sum,       &PlaybackTotals::age_sum_ms};

  void add_totals(const PlaybackTotals& other) {
    for (const auto member : additive_members) this->*member += other.*member;
    longest_freeze_ms = std::max(longest_freeze_ms, other.longest_freeze_ms);
  }
};

// Part of each PlaybackReport. While no frame is displayed, it also follows a ClockPong alone. It
// is cumulative, so a lost one costs nothing.
struct PlaybackSummary {
  static constexpr MessageType type = MessageType::PlaybackSummary;
  // Increases when totals start again from what no relay has been sent: after a change of relay or
  // stage, and after time off air.
  std::uint32_t epoch = 0;
  PlaybackTotals totals;
  static auto get_fields(auto& self) { return std::tie(self.epoch, self.totals); }
};

}  // namespace voxcast
