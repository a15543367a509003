#include "backbone/subscriber/frame_fetcher.h"

#include <algorithm>

namespace voxcast {
namespace {

// While the active path's packets arrive, a large frame may still be in transit.
constexpr Duration max_transfer_duration = 20ms;
// Covers max_frame_age of the base stream at 120 frames a second, and three frames of every tile.
constexpr std::size_t max_notice_count = 48 + 3 * max_tile_count;

}  // namespace

void FrameFetcher::handle_notice(TimePoint now, ConnectionId connection, Duration round_trip_time,
                                 const FrameNotice& notice) {
  if (count_prefix_layers_(notice) >= notice.layer_count) return;
  if (notices_.size() == max_notice_count) notices_.erase(notices_.begin());
  // A frame that is less than a round trip late is likely to arrive before the answer.
  notices_.push_back({connection, notice, now, now + std::max(fetch_delay, round_trip_time)});
}

void FrameFetcher::retry_deferred_notices(TimePoint now) {
  for (PendingNotice& pending : notices_) {
    if (pending.check_time == no_timeout) pending.check_time = now;
  }
}

void FrameFetcher::handle_timeout(TimePoint now) {
  for (auto pending = notices_.begin(); pending != notices_.end();) {
    const bool is_finished = now >= pending->check_time && check_notice(now, *pending);
    pending = is_finished ? notices_.erase(pending) : pending + 1;
  }
}

TimePoint FrameFetcher::get_next_timeout() const {
  return notices_.empty() ? no_timeout
                          : std::ranges::min(notices_, {}, &PendingNotice::check_time).check_time;
}

bool FrameFetcher::check_notice(TimePoint now, PendingNotice& pending) {
  const FrameNotice& notice = pending.notice;
  const std::optional<int> layer_count = count_prefix_layers_(notice);
  if (layer_count >= notice.layer_count || now - pending.arrival_time > max_frame_age) return true;
  pending.check_time = layer_count ? std::min(active_packet_time_ + fetch_delay,
                                              pending.arrival_time + max_transfer_duration)
                                   : no_timeout;
  if (now < pending.check_time) return false;
  send_control_message(transport_, pending.connection,
                       FrameRequest{notice.frame_id, static_cast<std::uint8_t>(*layer_count),
                                    notice.layer_count, notice.tile_id});
  return true;
}

}  // namespace voxcast
