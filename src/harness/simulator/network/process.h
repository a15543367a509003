#pragma once

#include "harness/simulator/network/simulated_http.h"
#include "harness/simulator/network/simulated_transport.h"

namespace voxcast::simulation {

// One run of a program at an endpoint. A subclass holds the program's state machines.
class Process {
 public:
  explicit Process(Endpoint& endpoint) : endpoint(endpoint), transport(endpoint), http(endpoint) {}
  virtual ~Process() = default;

  void add_state_machine(StateMachine& state_machine) { state_machines_.push_back(&state_machine); }

  // Also adds handler as a state machine.
  void set_connection_handler(ConnectionHandler& handler) {
    transport.set_handler(handler);
    add_state_machine(handler);
  }

  void handle_timeouts(TimePoint now) {
    for (StateMachine* state_machine : state_machines_) {
      if (state_machine->get_next_timeout() <= now) state_machine->handle_timeout(now);
    }
    transport.handle_timeout(now);
  }

  TimePoint get_next_timeout() const {
    TimePoint timeout = transport.get_next_timeout();
    for (const StateMachine* state_machine : state_machines_) {
      timeout = std::min(timeout, state_machine->get_next_timeout());
    }
    return timeout;
  }

  Endpoint& endpoint;
  SimulatedTransport transport;
  SimulatedHttp http;

 private:
  boost::container::small_vector<StateMachine*, 2> state_machines_;
};

}  // namespace voxcast::simulation
