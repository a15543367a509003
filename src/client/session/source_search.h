#pragma once

#include "client/session/dialer.h"
#include "client/session/session_ranker.h"
#include "protocol/source_hints.h"

namespace voxcast {

// Asks a sample of other relays while none of a viewer's relays receives the stage. Those relays
// cannot tell whether the show has stopped or they are partitioned from it.
class SourceSearch {
 public:
  // The attempts that can end a freeze within the 2 s of P3. Every viewer searches when the show
  // has stopped, so the count must not grow with the cluster.
  static constexpr int max_attempt_count = 24;

  SourceSearch(SessionPool& pool, Dialer& dialer, const SessionRanker& ranker)
      : pool_(pool), dialer_(dialer), ranker_(ranker) {}

  // Requires current ranks and a primary. other_step_time is that of the last step of the search
  // for a live relay, which counts as one of this search. Returns when to call again.
  TimePoint open_due_sessions(TimePoint now, TimePoint other_step_time);
  // Keeps asking the relays that failed or did not answer, since one may return with frames. Such
  // handshakes cost the cluster nothing. Requires the same, and returns when to call again.
  TimePoint retry_failed_relays(TimePoint now);
  // In a large cluster, asks the primary which relays may have frames. Requires the same, and
  // returns when to call again.
  TimePoint request_hints(TimePoint now);
  void handle_hints(TimePoint now, const SourceHints& hints);

 private:
  int get_step_width() const;
  bool has_session(const KnownRelay& relay) const;

  SessionPool& pool_;
  Dialer& dialer_;
  const SessionRanker& ranker_;
  TimePoint start_time_ = TimePoint::min();
  TimePoint step_time_ = TimePoint::min();  // Of the last step.
  TimePoint next_retry_time_ = TimePoint::min();
  TimePoint next_hint_time_ = TimePoint::min();
  int attempt_count_ = 0;
  bool has_queued_ = false;
};

}  // namespace voxcast
