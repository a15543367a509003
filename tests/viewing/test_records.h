#pragma once

#include <string>

#include "viewing/viewing_record.h"

namespace voxcast {

inline constexpr ClusterTime show_time{1'800'000'000s};  // 2027-01-15T08:00:00Z.

// A faultless record on relay-1, from start to end after show_time.
inline ViewingRecord make_record(std::uint64_t sequence_number, std::string ticket_id,
                                 Duration start = 0s, Duration end = 10s) {
  const auto second_count = static_cast<std::uint64_t>((end - start) / 1s);
  return {.source_id = 0xfedc'ba98'7654'3210,
          .sequence_number = sequence_number,
          .version = 1,
          .show = {"main", show_time},
          .ticket_id = std::move(ticket_id),
          .viewer_id = 0xffff'0000'0000'0001,
          .relay = "relay-1",
          .region = "east",
          .start_time = show_time + start,
          .end_time = show_time + end,
          .sent_size = 1'000'000 * second_count,
          .playback = {.watched_second_count = second_count,
                       .good_second_count = second_count,
                       .frame_count = 30 * second_count,
                       .layer_sum = 150 * second_count,
                       .full_layer_sum = 180 * second_count,
                       .age_sum_ms = 3600 * second_count}};
}

}  // namespace voxcast
