#include "transport/datagram/dtls_acceptor.h"

#include "core/byte_writer.h"
#include "transport/client_hash.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

// A cookie is valid in the period in which it was issued and in the next one.
constexpr Duration cookie_period = transport_handshake_timeout;
constexpr Duration expiry_interval = 500ms;

bool is_padded(ByteSpan hello, ByteSpan proof) {
  return hello.size() + (is_webrtc_datagram(hello) ? 0 : proof.size()) >= padded_hello_size;
}

}  // namespace

DtlsAcceptor::DtlsAcceptor(const DtlsContext& context, DatagramSink& sink, DtlsFraming framing)
    : context_(context),
      sink_(sink),
      framing_(framing),
      can_skip_cookie_(has_single_datagram_flight(context)) {}

void DtlsAcceptor::handle_datagram(TimePoint now, const SocketAddress& source,
                                   const DatagramHeader& header, ByteSpan datagram,
                                   ByteSpan proof) {
  const auto entry = pending_.find(header.session_id);
  const bool is_handshake = header.type == DatagramType::Handshake;
  if (entry == pending_.end()) {
    if (is_handshake) handle_hello(now, source, header, datagram, proof);
    return;
  }

  PendingHandshake& pending = entry->second;
  if (!is_handshake) return pending.early_datagram.assign(datagram.begin(), datagram.end());
  // The client has a new address, or an earlier copy of its hello was answered with a cookie.
  // Flights go only to pending.address, so a Finished from any source validates that address.
  if (is_client_hello(datagram) &&
      (source != pending.address || (!pending.has_cookie && header.index == 1))) {
    return handle_hello(now, source, header, datagram, proof);
  }
  const DtlsHandshake::Input input = pending.handshake->queue_datagram(header, datagram);
  if (input == DtlsHandshake::Input::Queued) {
    queue_step(now, pending);
  } else if (input == DtlsHandshake::Input::Duplicate && source == pending.address &&
             (pending.has_cookie || is_padded(datagram, proof)) &&
             admit_hello(now, get_source_prefix(source))) {
    pending.handshake->send_flight(sink_, source);
  }
}

bool DtlsAcceptor::admit_hello(TimePoint now, const SourcePrefix& source) {
  if (now >= hello_window_end_) {
    hello_window_end_ = now + hello_window;
    hello_count_ = 0;
    hello_counts_.clear();
  }
  if (hello_count_ >= max_hellos_per_window ||
      ++hello_counts_[source] > max_hellos_per_source_and_window) {
    return false;
  }
  ++hello_count_;
  return true;
}

DtlsHandshake::Cookie DtlsAcceptor::compute_cookie(TimePoint time, const SocketAddress& source,
                                                   DatagramSessionId session_id) const {
  // Shared, since a client's two hellos may reach different threads while a relay starts.
  static const auto secret = generate_random_number<HmacDigest>();
  Bytes message;
  ByteWriter writer(message);
  writer.write<std::int64_t>(time.time_since_epoch() / cookie_period);
  writer.write_bytes(source.ip);
  writer.write<std::uint16_t>(source.port);
  writer.write<DatagramSessionId>(session_id);
  DtlsHandshake::Cookie cookie{};
  std::copy_n(compute_hmac_sha256(secret, message).begin(), cookie.size(), cookie.begin());
  return cookie;
}

std::optional<HandshakePriority> DtlsAcceptor::classify_hello(TimePoint now,
                                                              const SocketAddress& source,
                                                              DatagramSessionId session_id,
                                                              ByteSpan proof) {
  if (claims_node(session_id)) return HandshakePriority::Urgent;
  std::optional priority = HandshakePriority::Ordinary;
  if (classifier_) {
    priority = classifier_->classify_handshake(now, proof, hash_client(source, session_id));
  }
  if (priority && !steps_.has_room(now, *priority, get_source_prefix(source))) priority.reset();
  return priority;
}

void DtlsAcceptor::handle_hello(TimePoint now, const SocketAddress& source,
                                const DatagramHeader& header, ByteSpan datagram, ByteSpan proof) {
  if (!is_client_hello(datagram) || !admit_hello(now, get_source_prefix(source))) return;
  PendingHandshake pending{.address = source};
  if (framing_ == DtlsFraming::Native) pending.client_random = read_client_random(datagram);
  const std::optional<HandshakePriority> priority =
      classify_hello(now, source, header.session_id, proof);
  if (!priority) return send_refusal(header.session_id, pending);
  pending.priority = *priority;
  pending.has_proof = *priority != HandshakePriority::Ordinary && !claims_node(header.session_id);

  // The classifier limits the rate of each viewer's proofs, so those need no other budget.
  if (can_skip_cookie_ && header.index == 0 && is_padded(datagram, proof) &&
      !pending_.contains(header.session_id) &&
      (pending.has_proof || unvalidated_budget_.acquire_slot(now))) {
    pending.has_unvalidated_slot = !pending.has_proof;
    pending.handshake = std::make_unique<DtlsHandshake>(context_, std::nullopt, framing_);
    pending.handshake->queue_datagram(header, datagram);
    return add_handshake(now, std::move(pending));
  }
  if (!listener_) listener_ = std::make_unique<DtlsHandshake>(context_, std::nullopt, framing_);
  const std::array cookies = {compute_cookie(now, source, header.session_id),
                              compute_cookie(now - cookie_period, source, header.session_id)};
  if (!listener_->check_cookie(header, datagram, cookies)) {
    return listener_->send_flight(sink_, source);
  }
  pending.handshake = std::move(listener_);
  pending.has_cookie = true;
  add_handshake(now, std::move(pending));
}

// A browser would take an alert for a failure. It repeats its hello with exponential backoff.
void DtlsAcceptor::send_refusal(DatagramSessionId session_id, const PendingHandshake& refused) {
  if (!refused.client_random) return;
  sink_.send_datagram(refused.address,
                      make_refusal(session_id, *refused.client_random, handshake_retry_delay));
}

void DtlsAcceptor::add_handshake(TimePoint now, PendingHandshake handshake) {
  const DatagramSessionId session_id = handshake.handshake->get_session_id();
  const SourcePrefix source = get_source_prefix(handshake.address);
  if (handshake.has_proof && proven_quota_.acquire_slot(source)) {
    handshake.quota = &proven_quota_;
  } else if (pending_quota_.acquire_slot(source)) {
    handshake.quota = &pending_quota_;
  } else {
    if (handshake.has_unvalidated_slot) unvalidated_budget_.release_slot();
    // An urgent client repeats its hello sooner than it would open another connection.
    if (handshake.priority != HandshakePriority::Urgent) send_refusal(session_id, handshake);
    return;
  }
  // It may replace an earlier handshake of the same session, and takes over its queued step.
  PendingHandshake& pending = pending_[session_id];
  if (pending.handshake) pending.quota->release_slot(get_source_prefix(pending.address));
  handshake.is_queued = pending.is_queued;
  pending = std::move(handshake);
  pending.deadline = now + transport_handshake_timeout;
  next_expiry_time_ = std::min(next_expiry_time_, pending.deadline);
  queue_step(now, pending);
}

void DtlsAcceptor::queue_step(TimePoint now, PendingHandshake& pending) {
  if (std::exchange(pending.is_queued, true)) return;
  steps_.push_step(now, pending.priority, get_source_prefix(pending.address),
                   pending.handshake->get_session_id());
}

std::optional<DtlsAcceptor::AcceptedSession> DtlsAcceptor::run_step(TimePoint now,
                                                                    DatagramSessionId session_id) {
  const auto entry = pending_.find(session_id);
  PendingHandshake& pending = entry->second;
  pending.is_queued = false;
  if (now >= pending.deadline || !pending.handshake->advance_handshake(sink_, pending.address)) {
    remove_handshake(entry);
    return std::nullopt;
  }
  pending.priority = std::min(pending.priority, HandshakePriority::Started);
  if (!pending.handshake->is_complete()) return std::nullopt;
  auto parameters = pending.handshake->export_session(pending.address);
  Bytes early_datagram = std::move(pending.early_datagram);
  SslPointer ssl = pending.handshake->release_ssl();
  if (pending.has_unvalidated_slot) unvalidated_budget_.release_slot();
  remove_handshake(entry);
  // Only a node may take a node's priority.
  if (!parameters || (claims_node(session_id) && parameters->peer.role == Role::Viewer))
    return std::nullopt;
  return AcceptedSession{*std::move(parameters), std::move(early_datagram), std::move(ssl)};
}

DtlsAcceptor::PendingMap::iterator DtlsAcceptor::remove_handshake(PendingMap::iterator entry) {
  entry->second.quota->release_slot(get_source_prefix(entry->second.address));
  return pending_.erase(entry);
}

std::vector<DtlsAcceptor::AcceptedSession> DtlsAcceptor::handle_timeout(TimePoint now) {
  std::vector<AcceptedSession> sessions;
  while (const std::optional<DatagramSessionId> session_id = steps_.pop_due_step(now)) {
    const TimePoint start_time = sink_.read_clock();
    if (auto session = run_step(now, *session_id)) sessions.push_back(*std::move(session));
    steps_.charge_step(sink_.read_clock() - start_time);
  }
  while (const std::optional<DatagramSessionId> session_id = steps_.pop_expired_step(now)) {
    const auto entry = pending_.find(*session_id);
    send_refusal(*session_id, entry->second);
    remove_handshake(entry);
  }
  if (now >= next_expiry_time_) {
    for (auto entry = pending_.begin(); entry != pending_.end();) {
      const bool has_expired = now >= entry->second.deadline && !entry->second.is_queued;
      entry = has_expired ? remove_handshake(entry) : std::next(entry);
    }
    next_expiry_time_ = pending_.empty() ? no_timeout : now + expiry_interval;
  }
  return sessions;
}

std::optional<DtlsAcceptor::AcceptedSession> DtlsAcceptor::run_idle_step(TimePoint now) {
  return run_step(now, steps_.pop_next_step(now));
}

TimePoint DtlsAcceptor::get_next_timeout() const {
  return std::min(next_expiry_time_, steps_.get_next_timeout());
}

}  // namespace voxcast
