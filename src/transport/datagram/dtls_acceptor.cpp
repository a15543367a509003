#include "transport/datagram/dtls_acceptor.h"

#include "core/byte_writer.h"
#include "transport/connection_limits.h"

namespace voxcast {
namespace {

// A cookie is valid in the period in which it was issued and in the next one.
constexpr Duration cookie_period = transport_handshake_timeout;
constexpr Duration expiry_interval = 500ms;

}  // namespace

DtlsAcceptor::DtlsAcceptor(const DtlsContext& context, DatagramSink& sink, DtlsFraming framing)
    : context_(context),
      sink_(sink),
      framing_(framing),
      can_skip_cookie_(has_single_datagram_flight(context)) {}

void DtlsAcceptor::handle_datagram(TimePoint now, const SocketAddress& source,
                                   const DatagramHeader& header, ByteSpan datagram) {
  const auto entry = pending_.find(header.session_id);
  const bool is_handshake = header.type == DatagramType::Handshake;
  if (entry == pending_.end()) {
    if (is_handshake) handle_hello(now, source, header, datagram);
    return;
  }

  PendingHandshake& pending = entry->second;
  if (!is_handshake) return pending.early_datagram.assign(datagram.begin(), datagram.end());
  // The client has a new address, or an earlier copy of its hello was answered with a cookie.
  // Flights go only to pending.address, so a Finished from any source validates that address.
  if (is_client_hello(datagram) &&
      (source != pending.address || (!pending.has_cookie && header.index == 1))) {
    return handle_hello(now, source, header, datagram);
  }
  const DtlsHandshake::Input input = pending.handshake->queue_datagram(header, datagram);
  if (input == DtlsHandshake::Input::Queued) {
    queue_step(now, pending);
  } else if (input == DtlsHandshake::Input::Duplicate && source == pending.address &&
             (pending.has_cookie || datagram.size() >= padded_hello_size) &&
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

void DtlsAcceptor::handle_hello(TimePoint now, const SocketAddress& source,
                                const DatagramHeader& header, ByteSpan datagram) {
  if (!is_client_hello(datagram) || !admit_hello(now, get_source_prefix(source))) return;
  if (can_skip_cookie_ && header.index == 0 && datagram.size() >= padded_hello_size &&
      !pending_.contains(header.session_id) && unvalidated_budget_.acquire_slot(now)) {
    auto handshake = std::make_unique<DtlsHandshake>(context_, std::nullopt, framing_);
    handshake->queue_datagram(header, datagram);
    return add_handshake(now, {.handshake = std::move(handshake), .address = source});
  }
  if (!listener_) listener_ = std::make_unique<DtlsHandshake>(context_, std::nullopt, framing_);
  const std::array cookies = {compute_cookie(now, source, header.session_id),
                              compute_cookie(now - cookie_period, source, header.session_id)};
  if (!listener_->check_cookie(header, datagram, cookies)) {
    return listener_->send_flight(sink_, source);
  }
  add_handshake(now, {.handshake = std::move(listener_), .address = source, .has_cookie = true});
}

void DtlsAcceptor::add_handshake(TimePoint now, PendingHandshake handshake) {
  const DatagramSessionId session_id = handshake.handshake->get_session_id();
  if (!pending_quota_.acquire_slot(get_source_prefix(handshake.address))) {
    if (!handshake.has_cookie) unvalidated_budget_.release_slot();
    return;
  }
  // It may replace an earlier handshake of the same session, and takes over its queued step.
  PendingHandshake& pending = pending_[session_id];
  if (pending.handshake) pending_quota_.release_slot(get_source_prefix(pending.address));
  handshake.is_queued = pending.is_queued;
  pending = std::move(handshake);
  pending.deadline = now + transport_handshake_timeout;
  next_expiry_time_ = std::min(next_expiry_time_, pending.deadline);
  queue_step(now, pending);
}

void DtlsAcceptor::queue_step(TimePoint now, PendingHandshake& pending) {
  if (std::exchange(pending.is_queued, true)) return;
  steps_.push_item(now, get_source_prefix(pending.address), pending.handshake->get_session_id());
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
  if (!pending.handshake->is_complete()) return std::nullopt;
  auto parameters = pending.handshake->export_session(pending.address);
  Bytes early_datagram = std::move(pending.early_datagram);
  SslPointer ssl = pending.handshake->release_ssl();
  if (!pending.has_cookie) unvalidated_budget_.release_slot();
  remove_handshake(entry);
  if (!parameters) return std::nullopt;
  return AcceptedSession{*std::move(parameters), std::move(early_datagram), std::move(ssl)};
}

DtlsAcceptor::PendingMap::iterator DtlsAcceptor::remove_handshake(PendingMap::iterator entry) {
  pending_quota_.release_slot(get_source_prefix(entry->second.address));
  return pending_.erase(entry);
}

std::vector<DtlsAcceptor::AcceptedSession> DtlsAcceptor::handle_timeout(TimePoint now) {
  std::vector<AcceptedSession> sessions;
  while (const std::optional<DatagramSessionId> session_id = steps_.pop_due_item(now)) {
    if (auto session = run_step(now, *session_id)) sessions.push_back(*std::move(session));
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

TimePoint DtlsAcceptor::get_next_timeout() const {
  return std::min(next_expiry_time_, steps_.get_next_timeout());
}

}  // namespace voxcast
