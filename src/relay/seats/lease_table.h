#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "protocol/seat_messages.h"
#include "relay/seats/capacity.h"

namespace voxcast {

enum class SessionEnd : std::uint8_t {
  Closed,  // By the viewer, or by the loss of its access.
  Moved,
  Silent,
};

// One relay's slots, which are its capacity outside the failover reserve, and its viewers' seats.
//
// Each admitted viewer has a lease on a slot of one relay, wherever it plays. The relay keeps that
// slot until a registrar reports that the viewer has left or has a slot elsewhere, or until the
// lease expires. So a partition can keep slots unsold, but never sells one twice.
class LeaseTable {
 public:
  LeaseTable(NodeName own_name, Capacity slots, Duration lease_duration)
      : own_name_(std::move(own_name)), slots_(slots), lease_duration_(lease_duration) {}

  Capacity get_free_slots() const;
  // Returns a seat in the state Absent for an unknown viewer.
  Seat get_seat(const ViewerKey& key) const;
  // Returns the relay that the viewer's resume token should name.
  NodeName get_home(const ViewerKey& key) const;
  bool has_seats() const { return !leases_.empty(); }
  std::vector<ViewerKey> list_viewers() const;
  // Returns the viewers whose seats have changed since the last call, other than by activity.
  std::set<ViewerKey> take_changed_viewers() { return std::exchange(changed_viewers_, {}); }

  // seat is Playing or Trial. The first takes a slot if one is free, and a new viewer's always
  // does.
  void start_session(Seat seat, bool is_new_viewer);
  // Each ignores a session that a later one has replaced.
  void confirm_trial(const ViewerKey& key, std::uint64_t reservation_id, ClusterTime cluster_now);
  void end_session(TimePoint now, const ViewerKey& key, std::uint64_t reservation_id,
                   SessionEnd end);
  void record_activity(const ViewerKey& key, ClusterTime receive_time,
                       std::optional<ClusterTime> media_start_time);

  void apply_verdict(TimePoint now, const SeatVerdict& verdict);
  // Call whenever a registrar hears every relay. It would then report a viewer that has moved, so
  // one that it does not report has left.
  void record_complete_view(TimePoint now);
  // Expires leases, and gives free slots to the viewers that lack one. Call a few times a second.
  // While is_cut_off, a closed session keeps its slot: no registrar could report that it resumed.
  void update_leases(TimePoint now, bool is_cut_off = false);

 private:
  struct Lease {
    Seat seat;
    TimePoint expiry_time = no_timeout;  // Without a session.
    TimePoint move_time = no_timeout;    // Until a registrar confirms that it plays elsewhere.
    bool is_silent = false;              // No relay has heard the viewer since its session expired.
  };
  using LeaseMap = std::map<ViewerKey, Lease>;

  // Applies change(Lease&), and keeps the sums.
  void change_lease(Lease& lease, const auto& change);
  void set_hold(Lease& lease, SlotHold hold);
  void erase_lease(LeaseMap::iterator lease);
  void take_free_slot(Lease& lease);
  void trim_ticket(const Seat& seat);
  void renew_lease(TimePoint now, const Seat& seat);
  Lease* find_session(const ViewerKey& key, std::uint64_t reservation_id);

  NodeName own_name_;
  Capacity slots_;
  Duration lease_duration_;
  LeaseMap leases_;
  // Held and owed slots; and of those, the owed ones and the silent viewers'.
  Capacity used_slots_, owed_slots_, silent_slots_;
  std::set<ViewerKey> changed_viewers_;
  // The last period in which a registrar heard every relay.
  TimePoint complete_view_start_time_, complete_view_end_time_ = TimePoint::min();
};

}  // namespace voxcast
