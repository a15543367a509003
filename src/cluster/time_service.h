#pragma once

#include <functional>
#include <span>
#include <string_view>

#include "cluster/membership.h"
#include "protocol/clock_estimator.h"
#include "protocol/node_messages.h"

// Bounds a server's UTC offset: the time of its time service (NTP or PTP) minus its monotonic
// clock. Two servers' bounds prove the offset between their monotonic clocks, however far apart
// they are. docs/protocol.md has the argument why one wrong clock cannot make a bound wrong.
namespace voxcast {

struct TimeServiceOptions {
  // Returns the UTC offset within the error that the time service states, or nullopt if there is
  // none. May be empty.
  std::function<std::optional<OffsetRange>()> read_utc_offset;
  std::uint64_t clock_id = 0;  // Nodes that share a wall clock have the same.
};

// What one wall clock states about the local UTC offset.
struct ClockClaim {
  std::uint64_t clock_id = 0;
  OffsetRange utc_offset;
};

// Returns a range that contains the true offset, unless two clocks are wrong and agree with each
// other. Returns nullopt if no two clocks agree.
std::optional<OffsetRange> confirm_utc_offset(std::span<const ClockClaim> claims);

enum class TimeServiceState : std::uint8_t {
  Absent,       // The machine has no time service that states its error.
  Unconfirmed,  // No two nearby servers agree.
  InUse,
  Faulty,  // The wall clock has stepped, or contradicts two others. Those may still give a bound.
};
std::string_view get_time_service_state_name(TimeServiceState state);

// Reads the node's time service, and polls a few nearby nodes, its peers, for theirs. A node
// without a time service polls no one. Its Timebase forwards the events.
class TimeService : public StateMachine {
 public:
  TimeService(Transport& transport, TimeServiceOptions options)
      : transport_(transport), options_(std::move(options)) {}

  void set_membership(TimePoint now, const Membership& membership, const NodeRecord& self);
  // Each of the three returns true if the event concerned only this class.
  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer_info);
  bool handle_response(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override { return next_poll_time_; }
  TimeServiceResponse answer_request(TimePoint now, const TimeServiceRequest& request) const;

  // The confirmed UTC offset. It changes at most with each poll and response.
  const std::optional<OffsetSample>& get_utc_sample() const { return confirmed_offset_; }
  std::optional<OffsetRange> find_utc_offset(TimePoint now) const {
    return extrapolate_range(confirmed_offset_, now);
  }
  TimeServiceState get_state(TimePoint now) const;

 private:
  struct Peer {
    NodeRecord node;
    ConnectionId connection = 0;
    bool is_connected = false;
    TimePoint open_time = TimePoint::min();
    TimePoint response_time = TimePoint::min();
    TimePoint candidate_end_time = no_timeout;  // Until then, no further peer replaces this one.
    ClockEstimator monotonic_clock;
    std::uint64_t clock_id = 0;
    std::optional<OffsetSample> utc_offset;  // The local one, by the peer's wall clock.
  };

  Peer* find_peer(ConnectionId connection);
  void read_own_clock(TimePoint now);
  void poll_peer(TimePoint now, Peer& peer);
  void update_confirmed_offset(TimePoint now);

  Transport& transport_;
  TimeServiceOptions options_;
  std::vector<Peer> peers_;                 // In order of preference.
  std::optional<OffsetSample> own_offset_;  // The last reading before any step.
  bool has_reading_ = false;                // At the last poll.
  bool has_stepped_ = false;                // That reading contradicts own_offset_.
  std::optional<OffsetSample> confirmed_offset_;
  TimePoint next_poll_time_ = no_timeout;
};

}  // namespace voxcast
