#pragma once

#include <map>
#include <mutex>
#include <span>

#include "control/log/command.h"

namespace voxcast {

// A revocation is kept this long after its ticket's claim exp. A resume token lasts 12 hours from
// an admission, and the rest allows for the errors of the relays' clocks.
inline constexpr Duration revocation_retention = 48h;

// The union of all revocations. One thread changes it, and any thread may query it.
class RevocationSet {
 public:
  // Keeps the later expiry time of two revocations of one ticket.
  void add_revocations(std::span<const Revocation> revocations);
  // Drops the revocations that expire at or before expiry_horizon.
  void raise_expiry_horizon(Duration expiry_horizon);

  bool contains_ticket(std::string_view ticket_id) const;
  // Also true if the ticket's revocation may have been dropped, whatever the local clock says.
  // ticket_expiry_time is the claim exp, and is zero if it is unknown.
  bool refuses_ticket(std::string_view ticket_id, Duration ticket_expiry_time) const;
  // True if add_revocations() would change nothing.
  bool contains_revocation(const Revocation& revocation) const;
  Duration get_expiry_horizon() const;
  // Includes expired revocations that have not been freed yet.
  std::size_t count_revocations() const;
  // Increases with each change.
  std::uint64_t get_version() const;
  // In ascending order of ticket_id.
  std::vector<Revocation> list_revocations() const;

 private:
  // Lets the set be copied.
  struct Mutex : std::mutex {
    Mutex() = default;
    Mutex(const Mutex&) {}
    Mutex& operator=(const Mutex&) { return *this; }
  };

  void erase_expired_entries(std::size_t visit_count);

  mutable Mutex mutex_;
  // Duration::max() stands for an unknown expiry time. A tree, since rehashing would stall a relay.
  std::map<std::string, Duration, std::less<>> expiry_times_;
  Duration expiry_horizon_{};
  std::string next_visited_id_;  // Of erase_expired_entries().
  std::uint64_t version_ = 0;
};

// Returns commands of at most 100 revocations each.
std::vector<Command> make_revocation_commands(std::span<const Revocation> revocations);

}  // namespace voxcast
