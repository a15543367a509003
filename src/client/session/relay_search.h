#pragma once

#include "client/session/stall_detector.h"
#include "core/random.h"

namespace voxcast {

struct SearchRate {
  Duration step_interval{};
  int handshakes_per_step = 1;
  // A handshake that has not ended by then no longer prevents a second one with the same relay,
  // which may have restarted in the middle of the first.
  Duration handshake_timeout = 3s;
};

// Opens connections to further relays while a viewer has none that sends it fresh frames.
class RelaySearch {
 public:
  RelaySearch(RelayPool& pool, const StallDetector& stall, const ViewerOptions& options);

  // Starts the handshakes that are due. Returns when to call again.
  TimePoint open_due_connections(TimePoint now, bool was_admitted);
  // The next search starts at once, in the viewer's own region.
  void end_search();
  // Makes the next step due at once.
  void skip_step_interval() { step_time_ = TimePoint::min(); }
  // Counts as a step. Returns false if the contact is unusable, backed off or connected already.
  bool follow_redirect(TimePoint now, const RelayContact& contact, TransportKind kind);
  // Starts a second handshake with the relays of the primary and the standbys.
  void renew_sessions(TimePoint now);

 private:
  // Returns nothing if the current sessions may suffice.
  std::optional<SearchRate> select_stall_rate(TimePoint now) const;
  bool has_only_dead_standbys(TimePoint now) const;
  TimePoint run_due_step(TimePoint now, const SearchRate& rate);
  void close_surplus_sessions(TimePoint now);
  bool is_datagram_path_blocked(TimePoint now) const;
  void open_next_connection(TimePoint now, TransportKind kind, const SearchRate& rate);
  bool has_live_connection(TimePoint now, const Address& address, TransportKind kind,
                           Duration handshake_timeout) const;

  RelayPool& pool_;
  const StallDetector& stall_;
  const ViewerOptions& options_;
  Random random_;
  int step_count_ = 0;
  TimePoint step_time_ = TimePoint::min();
};

}  // namespace voxcast
