#pragma once

#include "protocol/message_codec.h"

// Messages between relays that limit the viewers of each ticket. See docs/protocol.md.
namespace voxcast {

// Identifies an active session, from its activation to its next change.
struct SeatId {
  std::string ticket_id;
  std::uint64_t viewer_id = 0;
  std::uint64_t reservation_id = 0;  // Unique within the relay.
  bool operator==(const SeatId&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.ticket_id, self.viewer_id, self.reservation_id);
  }
};

// An active session, or an expired one for which its relay withholds capacity.
struct Seat {
  SeatId id;
  std::uint32_t seat_count = 1;  // The ticket's limit.
  ClusterTime claim_time;        // As in ResumeGrant.
  ClusterTime receive_time;      // Of the viewer's last message.
  // Since when the relay has had media for the session without interruption.
  std::optional<ClusterTime> media_start_time;
  static auto get_fields(auto& self) {
    return std::tie(self.id, self.seat_count, self.claim_time, self.receive_time,
                    self.media_start_time);
  }
};

enum class EvictionCause : std::uint8_t {
  Moved,      // The same viewer plays on another relay.
  Displaced,  // Newer viewers have all seats of the ticket.
};
constexpr EvictionCause get_max_value(EvictionCause) { return EvictionCause::Displaced; }

struct Eviction {
  SeatId id;
  EvictionCause cause = EvictionCause::Moved;
  bool operator==(const Eviction&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.id, self.cause); }
};

// From a relay to a registrar. Each seat is in one report per interval.
struct SeatReport {
  static constexpr MessageType type = MessageType::SeatReport;
  static constexpr Duration interval = 1s;
  std::vector<Seat> seats;
  static auto get_fields(auto& self) { return std::tie(self.seats); }
};

// Answers a relay's reports within half of SeatReport::interval. May be empty.
struct SeatResponse {
  static constexpr MessageType type = MessageType::SeatResponse;
  std::vector<Eviction> evictions;
  static auto get_fields(auto& self) { return std::tie(self.evictions); }
};

}  // namespace voxcast
