#pragma once

#include <map>

#include "transport/datagram/dtls_handshake.h"
#include "transport/datagram/hello_extensions.h"
#include "transport/handshake_scheduler.h"
#include "transport/unvalidated_handshake_budget.h"

namespace voxcast {

// The server side of all handshakes on one port. It bounds the memory and CPU time that they take
// from established sessions, and shares both fairly between source addresses:
//   - beyond a small budget, it keeps no state for a client that has not returned a cookie;
//   - cookie checks are rate-limited, for each source and in total;
//   - public-key operations wait in a HandshakeScheduler. A hello that it cannot take is refused.
class DtlsAcceptor {
 public:
  // An incomplete handshake holds about 80 KiB inside OpenSSL. Viewers with a proof have as many
  // slots again.
  static constexpr std::size_t max_pending_handshake_count = 1024;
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

  void set_classifier(HandshakeClassifier& classifier) { classifier_ = &classifier; }
  // Counts a request that is answered without state. Returns false if it exceeds a rate limit.
  bool admit_hello(TimePoint now, const SourcePrefix& source);
  // Returns nothing if such a hello would be refused now.
  std::optional<HandshakePriority> classify_hello(TimePoint now, const SocketAddress& source,
                                                  DatagramSessionId session_id, ByteSpan proof);
  void handle_datagram(TimePoint now, const SocketAddress& source, const DatagramHeader& header,
                       ByteSpan datagram, ByteSpan proof);
  // These two return the handshakes that completed.
  std::vector<AcceptedSession> handle_timeout(TimePoint now);
  std::optional<AcceptedSession> run_idle_step(TimePoint now);
  TimePoint get_next_timeout() const;
  TimePoint get_next_idle_step_time() const { return steps_.get_next_idle_step_time(); }

 private:
  struct PendingHandshake {
    std::unique_ptr<DtlsHandshake> handshake;
    SocketAddress address;
    TimePoint deadline;
    HandshakePriority priority = HandshakePriority::Ordinary;  // Of its next step.
    std::optional<ClientRandom> client_random;                 // For a native refusal.
    SourceQuota* quota = nullptr;                              // In which it holds a slot.
    bool has_cookie = false;
    bool has_proof = false;
    bool has_unvalidated_slot = false;
    bool is_queued = false;
    Bytes early_datagram;
  };
  using PendingMap = std::map<DatagramSessionId, PendingHandshake>;

  bool claims_node(DatagramSessionId session_id) const {
    return framing_ == DtlsFraming::Native && (session_id & node_session_flag) != 0;
  }
  DtlsHandshake::Cookie compute_cookie(TimePoint time, const SocketAddress& source,
                                       DatagramSessionId session_id) const;
  void handle_hello(TimePoint now, const SocketAddress& source, const DatagramHeader& header,
                    ByteSpan datagram, ByteSpan proof);
  void send_refusal(DatagramSessionId session_id, const PendingHandshake& refused);
  void add_handshake(TimePoint now, PendingHandshake handshake);
  void queue_step(TimePoint now, PendingHandshake& pending);
  std::optional<AcceptedSession> run_step(TimePoint now, DatagramSessionId session_id);
  PendingMap::iterator remove_handshake(PendingMap::iterator entry);

  const DtlsContext& context_;
  DatagramSink& sink_;
  DtlsFraming framing_;
  HandshakeClassifier* classifier_ = nullptr;
  bool can_skip_cookie_;
  std::unique_ptr<DtlsHandshake> listener_;

  TimePoint hello_window_end_ = TimePoint::min();
  int hello_count_ = 0;
  std::map<SourcePrefix, int> hello_counts_;

  UnvalidatedHandshakeBudget unvalidated_budget_;
  PendingMap pending_;
  SourceQuota pending_quota_{max_pending_handshake_count};
  SourceQuota proven_quota_{max_pending_handshake_count};
  TimePoint next_expiry_time_ = no_timeout;
  HandshakeScheduler<DatagramSessionId> steps_;
};

}  // namespace voxcast
