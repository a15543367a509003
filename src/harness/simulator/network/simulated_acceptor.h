#pragma once

#include <functional>

#include "harness/simulator/network/endpoint.h"
#include "transport/handshake_scheduler.h"
#include "transport/unvalidated_handshake_budget.h"

namespace voxcast::simulation {

// The round trips of DTLS 1.2. A server within its budget answers Hello as if it were CookieHello,
// and a client is connected once it has sent Finished. TCP, TLS 1.3 and the WebSocket upgrade take
// all three.
enum HandshakeStep : std::uint8_t { Hello, CookieHello, Finished, Complete };

enum class HandshakeAnswer : std::uint8_t { Regular, WithoutCookie, Refusal };

// Models DtlsAcceptor with its policy classes, and the idle steps of an EventLoop: decides how and
// when each request of a datagram handshake is answered, and charges its CPU time.
class SimulatedAcceptor : public StateMachine {
 public:
  using AnswerCallback = std::function<void(const Packet& request, HandshakeAnswer answer)>;

  SimulatedAcceptor(Endpoint& endpoint, AnswerCallback send_answer)
      : endpoint_(endpoint), send_answer_(std::move(send_answer)) {}

  void set_classifier(HandshakeClassifier& classifier) { classifier_ = &classifier; }
  // Requires that the request's handshake is not complete.
  void handle_request(TimePoint now, const Packet& request);
  // Call after the process's other timeouts, which have priority.
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override {
    return std::min(steps_.get_next_timeout(), steps_.get_next_idle_step_time());
  }
  // Returns the part of the machine's busy time that steps took in place of idle time.
  Duration get_idle_step_time() const { return idle_step_time_; }

 private:
  using ClientKey = std::pair<Endpoint*, ConnectionId>;
  struct PendingHandshake {
    HandshakePriority priority = HandshakePriority::Started;  // Of its next step.
    bool has_unvalidated_slot = false;
    bool is_queued = false;
  };

  void handle_hello(TimePoint now, const Packet& request);
  void queue_step(TimePoint now, const Packet& request, PendingHandshake& pending);
  // Returns the step's duration.
  Duration run_step(const Packet& request);
  void send_regular_answer(const Packet& request);

  Endpoint& endpoint_;
  AnswerCallback send_answer_;
  HandshakeClassifier* classifier_ = nullptr;
  UnvalidatedHandshakeBudget unvalidated_budget_;
  std::map<ClientKey, PendingHandshake> pending_;  // Never iterated.
  HandshakeScheduler<std::unique_ptr<Packet>> steps_;
  Duration idle_step_time_{};
};

}  // namespace voxcast::simulation
