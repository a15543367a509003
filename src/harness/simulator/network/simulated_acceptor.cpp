#include "harness/simulator/network/simulated_acceptor.h"

namespace voxcast::simulation {
namespace {

std::uint64_t hash_source(const Packet& request) {
  return Random(0).derive_stream(request.source->identity.name).draw_bits();
}

// Each endpoint has an address of its own.
SourcePrefix get_source(const Packet& request) {
  return std::bit_cast<SourcePrefix>(std::array<std::uint64_t, 2>{hash_source(request), 0});
}

}  // namespace

void SimulatedAcceptor::handle_request(TimePoint now, const Packet& request) {
  const ClientKey client{request.source, request.source_connection};
  if (request.handshake_step == Finished) return queue_step(now, request, pending_[client]);
  const auto entry = pending_.find(client);
  if (entry == pending_.end()) return handle_hello(now, request);
  if (!entry->second.is_queued) send_regular_answer(request);  // The stored flight.
}

void SimulatedAcceptor::handle_hello(TimePoint now, const Packet& request) {
  const bool is_viewer = request.source->identity.role == Role::Viewer;
  std::optional priority = is_viewer ? HandshakePriority::Ordinary : HandshakePriority::Urgent;
  if (is_viewer && classifier_) {
    priority = classifier_->classify_handshake(
        now, request.proof,
        mix_bits(hash_source(request) + request.source_port) + request.source_connection);
  }
  if (!priority || !steps_.has_room(now, *priority, get_source(request)))
    return send_answer_(request, HandshakeAnswer::Refusal);
  const bool has_proof = is_viewer && priority != HandshakePriority::Ordinary;
  const bool needs_slot = request.handshake_step == Hello && !has_proof;
  if (needs_slot && !unvalidated_budget_.acquire_slot(now))
    return send_answer_(request, HandshakeAnswer::Regular);  // The cookie.
  const ClientKey client{request.source, request.source_connection};
  queue_step(now, request, pending_[client] = {*priority, needs_slot});
  endpoint_.schedule_task(transport_handshake_timeout, [this, client] { pending_.erase(client); });
}

void SimulatedAcceptor::queue_step(TimePoint now, const Packet& request,
                                   PendingHandshake& pending) {
  if (std::exchange(pending.is_queued, true)) return;
  steps_.push_step(now, pending.priority, get_source(request), std::make_unique<Packet>(request));
}

void SimulatedAcceptor::handle_timeout(TimePoint now) {
  while (const auto request = steps_.pop_due_step(now)) steps_.charge_step(run_step(**request));
  while (const auto request = steps_.pop_expired_step(now)) {
    pending_.erase({(*request)->source, (*request)->source_connection});
    send_answer_(**request, HandshakeAnswer::Refusal);
  }
  Machine& machine = endpoint_.machine;
  while (steps_.get_next_idle_step_time() <= now && !machine.is_busy() && !machine.has_backlog())
    idle_step_time_ += run_step(*steps_.pop_next_step(now));
}

Duration SimulatedAcceptor::run_step(const Packet& request) {
  const auto entry = pending_.find({request.source, request.source_connection});
  if (entry == pending_.end()) return {};
  Machine& machine = endpoint_.machine;
  const Duration earlier_work = machine.get_remaining_work();
  PendingHandshake& pending = entry->second;
  if (request.handshake_step == Finished) {
    machine.charge_operation(CpuOperation::HandshakeCompleted);
    if (pending.has_unvalidated_slot) unvalidated_budget_.release_slot();
    pending_.erase(entry);
  } else {
    machine.charge_operation(CpuOperation::ServerFlight);
    pending.priority = std::min(pending.priority, HandshakePriority::Started);
    pending.is_queued = false;
  }
  send_regular_answer(request);
  return machine.get_remaining_work() - earlier_work;
}

void SimulatedAcceptor::send_regular_answer(const Packet& request) {
  send_answer_(request, request.handshake_step == Hello ? HandshakeAnswer::WithoutCookie
                                                        : HandshakeAnswer::Regular);
}

}  // namespace voxcast::simulation
