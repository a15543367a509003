#pragma once

#include "client/session/source_search.h"

namespace voxcast {

// Decides which connections a viewer needs. It keeps two sessions in the home region and one in the
// nearest other region, and searches among all relays while no session helps.
class ConnectionPlanner {
 public:
  ConnectionPlanner(SessionPool& pool, const SessionRanker& ranker, const ViewerOptions& options);

  // Call at the first admission. A join that took longer than its round trips met a crowd, so the
  // first standby handshakes wait for a random time that grows with the excess.
  void handle_admission(TimePoint now, TimePoint join_start_time, const RelaySession& session);
  // Returns null if the relay is unusable, backed off or connected already.
  KnownRelay* find_redirect_target(TimePoint now, const RelayContact& contact, TransportKind kind);
  // Counts as a step of the search.
  void follow_redirect(TimePoint now, const KnownRelay& target, TransportKind kind);
  // Call after a refusal that other relays may not share. Returns false if none is left to ask.
  // Without uses_directory, only the initial addresses count.
  bool contact_other_relays(TimePoint now, TransportKind kind, bool uses_directory);
  // Opens a session with each region whose round trip is unknown, for a viewer whose relay is too
  // far for timely frames. Returns when to call it again.
  TimePoint search_unmeasured_regions(TimePoint now);
  void handle_connected(TimePoint now, RelaySession& session) {
    dialer_.handle_connected(now, session);
  }
  void handle_hints(TimePoint now, const SourceHints& hints) {
    source_search_.handle_hints(now, hints);
  }
  // Abandons its handshakes. The next search starts at once, in the home region.
  void end_search();
  // Requires current ranks. Returns when to call again.
  TimePoint update_connections(TimePoint now);

 private:
  void reset_search_steps();
  bool needs_search() const;
  TimePoint run_search(TimePoint now);
  void open_handshakes(TimePoint now, TransportKind kind, int count);
  bool is_surplus_in_stall(TimePoint now, const RelaySession& session) const;
  int get_max_stall_session_count(TimePoint now) const;
  bool is_surplus_standby(TimePoint now, const RelaySession& session) const;
  bool is_in_group(const RelaySession& session, bool is_home) const;
  int get_group_size(bool is_home) const;
  void fill_group(TimePoint now, bool is_home);
  void try_alternative(TimePoint now, const RelaySession& primary);

  SessionPool& pool_;
  const SessionRanker& ranker_;
  const ViewerOptions& options_;
  Dialer dialer_{pool_, options_};
  SourceSearch source_search_{pool_, dialer_, ranker_};
  Random random_;
  std::optional<TimePoint> first_standby_time_;  // Absent until the first admission.
  int search_step_count_ = 0;
  TimePoint search_step_time_ = TimePoint::min();
  ConnectionId stalled_primary_id_ = 0;  // At that step.
  TimePoint alternative_time_;           // Of the last attempt.
};

}  // namespace voxcast
