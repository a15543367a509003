#pragma once

#include "core/random.h"
#include "harness/scenario/link/cross_traffic.h"
#include "harness/scenario/link/link_queue.h"

namespace voxcast {

inline constexpr int udp_ipv4_header_size = 28;

struct LinkDelivery {
  int copy_count = 0;  // 0 if the packet is lost, 2 if it is duplicated.
  RunTime arrival_time{};
};

// A viewer's access link, shared by LinkPlan::viewer_count viewers on one thread. It decides each
// packet's fate when the packet is sent; the caller holds the packet until its arrival time.
// Arrival times include half of rtt_ms, and no delay between regions.
class EmulatedLink {
 public:
  // plan must outlive the link.
  explicit EmulatedLink(const LinkPlan& plan);

  // A time earlier than that of the direction's previous packet counts as that time.
  LinkDelivery send_downlink(RunTime now, std::size_t udp_payload_size);
  LinkDelivery send_uplink(RunTime now, std::size_t udp_payload_size);
  // No later call of send_downlink() yields an earlier arrival_time.
  RunTime get_min_downlink_arrival_time() const { return downlink_.last_arrival_time; }

 private:
  struct Direction {
    LinkQueue queue;
    Random random;
    bool is_in_loss_burst = false;
    RunTime last_send_time{};
    RunTime last_arrival_time{};
  };

  LinkDelivery send_packet(Direction& direction, RunTime now, std::size_t udp_payload_size);
  static bool draw_loss(Direction& direction, const LinkParameters& parameters);
  Duration get_jitter(RunTime time, const LinkParameters& parameters);

  Direction downlink_;
  Direction uplink_;
  CrossTraffic cross_traffic_;
  Random jitter_random_;
  std::int64_t jitter_draw_index_ = -1;
  Duration jitter_{};
};

}  // namespace voxcast
