#pragma once

#include <map>

#include "transport/datagram/dtls_handshake.h"
#include "transport/paced_fair_queue.h"
#include "transport/unvalidated_handshake_budget.h"

namespace voxcast {

// The server side of all handshakes on one port. It bounds the memory and CPU time that they take
// from established sessions, and shares both fairly between source addresses:
//   - beyond a small budget, it keeps no state for a client that has not returned a cookie;
//   - cookie checks are rate-limited, for each source and in total;
//   - public-key operations wait in one queue per source, served round-robin at a fixed rate.
class DtlsAcceptor {
 public:
  // An incomplete handshake holds about 80 KiB inside OpenSSL.
  static constexpr std::size_t max_pending_handshake_count = 1024;
  // A handshake has two steps, so one thread accepts up to 1,000 sessions a second.
  static constexpr Duration step_interval = 500us;
  // Limits the delay for media to about 1 ms, and lets a busy thread make up for missed steps.
  static constexpr int max_steps_per_call = 8;
  static constexpr Duration hello_window = 20ms;
  static constexpr int max_hellos_per_window = 400;
  static constexpr int max_hellos_per_source_and_window = 100;

  struct AcceptedSession {
    SrtpSessionParameters parameters;
    Bytes early_datagram;  // The last SRTP packet that arrived during the handshake, if any.
    SslPointer ssl;        // See DtlsHandshake::release_ssl().
  };

  DtlsAcceptor(const DtlsContext& context, DatagramSink& sink,
               DtlsFraming framing = DtlsFraming::Native);

  // Counts a request that is answered without state. Returns false if it exceeds a rate limit.
  bool admit_hello(TimePoint now, const SourcePrefix& source);
  void handle_datagram(TimePoint now, const SocketAddress& source, const DatagramHeader& header,
                       ByteSpan datagram);
  // Returns the handshakes that completed.
  std::vector<AcceptedSession> handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  struct PendingHandshake {
    std::unique_ptr<DtlsHandshake> handshake;
    SocketAddress address;
    TimePoint deadline;
    bool has_cookie = false;
    bool is_queued = false;
    Bytes early_datagram;
  };
  using PendingMap = std::map<DatagramSessionId, PendingHandshake>;

  DtlsHandshake::Cookie compute_cookie(TimePoint time, const SocketAddress& source,
                                       DatagramSessionId session_id) const;
  void handle_hello(TimePoint now, const SocketAddress& source, const DatagramHeader& header,
                    ByteSpan datagram);
  void add_handshake(TimePoint now, PendingHandshake handshake);
  void queue_step(TimePoint now, PendingHandshake& pending);
  std::optional<AcceptedSession> run_step(TimePoint now, DatagramSessionId session_id);
  PendingMap::iterator remove_handshake(PendingMap::iterator entry);

  const DtlsContext& context_;
  DatagramSink& sink_;
  DtlsFraming framing_;
  bool can_skip_cookie_;
  std::unique_ptr<DtlsHandshake> listener_;

  TimePoint hello_window_end_ = TimePoint::min();
  int hello_count_ = 0;
  std::map<SourcePrefix, int> hello_counts_;

  UnvalidatedHandshakeBudget unvalidated_budget_;
  PendingMap pending_;
  SourceQuota pending_quota_{max_pending_handshake_count};
  TimePoint next_expiry_time_ = no_timeout;
  PacedFairQueue<DatagramSessionId> steps_{step_interval, max_steps_per_call};
};

}  // namespace voxcast
