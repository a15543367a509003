#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "delivery/wire/frame_messages.h"

namespace voxcast {

// Requests a frame's missing layers from a parent that has announced them, if the active path does
// not deliver them soon afterwards. A stall, a loss or an omission on that path then delays a frame
// by a few milliseconds, and a frame that is late on every path causes no request.
class FrameFetcher {
 public:
  // Exceeds the usual difference between two paths, and the interval between a frame's blocks.
  static constexpr Duration fetch_delay = 4ms;

  // As MediaMerger::count_prefix_layers().
  using LayerCounter = std::function<std::optional<int>(const FrameNotice& notice)>;

  FrameFetcher(Transport& transport, LayerCounter count_prefix_layers)
      : transport_(transport), count_prefix_layers_(std::move(count_prefix_layers)) {}

  // round_trip_time is that of connection.
  void handle_notice(TimePoint now, ConnectionId connection, Duration round_trip_time,
                     const FrameNotice& notice);
  // Call for each media packet of the active path.
  void record_active_packet(TimePoint now) { active_packet_time_ = now; }
  // Call after the merger has released frames of another stream than the active path's.
  void retry_deferred_notices(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  struct PendingNotice {
    ConnectionId connection = 0;
    FrameNotice notice;
    TimePoint arrival_time;
    TimePoint check_time;  // no_timeout while the merger prefers another stream.
  };

  // Returns true if pending needs no further check.
  bool check_notice(TimePoint now, PendingNotice& pending);

  Transport& transport_;
  LayerCounter count_prefix_layers_;
  std::vector<PendingNotice> notices_;  // In order of arrival.
  TimePoint active_packet_time_ = TimePoint::min();
};

}  // namespace voxcast
