#pragma once

#include <compare>

#include "protocol/message_codec.h"

// Messages between relays that limit the viewers of each ticket, and keep one slot for each viewer.
// See docs/protocol.md.
namespace voxcast {

struct ViewerKey {
  std::string ticket_id;
  std::uint64_t viewer_id = 0;
  auto operator<=>(const ViewerKey&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.ticket_id, self.viewer_id); }
};

enum class SeatState : std::uint8_t {
  Playing,
  Trial,   // It plays, but may have its primary session on another relay.
  Away,    // It has moved or fallen silent, and may play elsewhere.
  Left,    // It has closed its primary session.
  Absent,  // The relay has forgotten it.
};
constexpr SeatState get_max_value(SeatState) { return SeatState::Absent; }

enum class SlotHold : std::uint8_t {
  None,
  Owed,  // The relay should hold a slot, but has none free. It gets the next one.
  Held,
};
constexpr SlotHold get_max_value(SlotHold) { return SlotHold::Held; }

// What one relay knows of one viewer.
struct Seat {
  ViewerKey key;
  std::uint32_t seat_count = 1;  // The ticket's limit.
  ClusterTime claim_time;        // As in ResumeGrant.
  ClusterTime receive_time;      // Of the viewer's last message.
  // Since when the relay has had media for the session without interruption.
  std::optional<ClusterTime> media_start_time;
  std::uint64_t reservation_id = 0;  // Of its last active session. Unique within the relay.
  SeatState state = SeatState::Playing;
  SlotHold hold = SlotHold::None;
  ClusterTime primary_time;  // When it last made a session on this relay its primary.
  std::uint32_t rate_kbps = 0;
  NodeName home;  // The relay that held its slot before this one, by its resume token.

  bool has_session() const { return state == SeatState::Playing || state == SeatState::Trial; }
  bool plays_without_slot() const { return state == SeatState::Playing && hold == SlotHold::None; }
  bool operator==(const Seat&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.seat_count, self.claim_time, self.receive_time,
                    self.media_start_time, self.reservation_id, self.state, self.hold,
                    self.primary_time, self.rate_kbps, self.home);
  }
};

enum class SeatAction : std::uint8_t {
  Refresh,         // Report the seat again: it competes with another.
  EvictMoved,      // The same viewer plays on another relay.
  EvictDisplaced,  // Newer viewers have all seats of the ticket.
  ReleaseSlot,     // Another relay holds the viewer's slot, or the viewer has left.
  RenewLease,      // The viewer plays without a slot on the relay that reported this seat.
};
constexpr SeatAction get_max_value(SeatAction) { return SeatAction::RenewLease; }

// A registrar repeats a verdict until a report shows its effect.
struct SeatVerdict {
  SeatAction action = SeatAction::Refresh;
  Seat seat;  // As the registrar knows it.
  static auto get_fields(auto& self) { return std::tie(self.action, self.seat); }
};

// From a relay to a registrar: the seats that have changed. It is sent at least once per interval.
struct SeatReport {
  static constexpr MessageType type = MessageType::SeatReport;
  static constexpr Duration interval = 1s;
  static constexpr std::uint8_t max_shard_count = 8;
  std::vector<Seat> seats;
  std::uint64_t sequence_number = 1;  // Of the connection. A reordered report is ignored.
  std::uint8_t shard_index = 0;
  bool has_free_slot = false;
  static auto get_fields(auto& self) {
    return std::tie(self.seats, self.sequence_number, self.shard_index, self.has_free_slot);
  }
};

// Answers each report, and carries later verdicts.
struct SeatResponse {
  static constexpr MessageType type = MessageType::SeatResponse;
  std::vector<SeatVerdict> verdicts;
  std::uint64_t sequence_number = 0;  // Of the report that it acknowledges, if any.
  bool is_cluster_full = false;       // No relay that reports to the registrar has a free slot.
  bool has_leases =
      false;  // In an acknowledgment: a viewer without a slot names the relay as its home.
  bool hears_all_relays = false;  // So no viewer plays without this registrar's knowledge.
  static auto get_fields(auto& self) {
    return std::tie(self.verdicts, self.sequence_number, self.is_cluster_full, self.has_leases,
                    self.hears_all_relays);
  }
};

}  // namespace voxcast
