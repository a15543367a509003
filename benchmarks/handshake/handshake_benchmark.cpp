// Prints the CPU time of each part of a join, without sockets, and of the bare public-key
// operations that it needs.
#include <ctime>
#include <utility>

#include <fmt/core.h>

#include "security/openssl.h"
#include "security/tickets.h"
#include "transport/datagram/datagram_endpoint.h"

namespace voxcast {
namespace {

constexpr int repetition_count = 2000;

double measure_cpu_us(auto&& function) {
  const auto get_cpu_us = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return 1e6 * static_cast<double>(time.tv_sec) + 1e-3 * static_cast<double>(time.tv_nsec);
  };
  const double start_us = get_cpu_us();
  function();
  return get_cpu_us() - start_us;
}

// operation returns true on success.
double report_operation(std::string_view name, auto&& operation) {
  const double total_us = measure_cpu_us([&] {
    for (int index = 0; index < repetition_count; ++index) {
      if (!operation()) throw std::runtime_error(fmt::format("{} failed", name));
    }
  });
  fmt::print("{:<32}{:7.1f} us\n", name, total_us / repetition_count);
  return total_us / repetition_count;
}

struct Peer : DatagramSink, ConnectionHandler {
  Peer(const Credentials& credentials, bool is_server)
      : endpoint(DatagramEndpoint::create(*create_dtls_context(credentials), *this,
                                          {.accepts_connections = is_server})) {
    endpoint->set_handler(*this);
  }

  void receive_datagrams(TimePoint now, Peer& sender) {
    cpu_us += measure_cpu_us([&] {
      for (const Bytes& datagram : std::exchange(sender.output, {})) {
        endpoint->handle_datagram(now, address, datagram);
      }
      endpoint->handle_timeout(now);
      if (endpoint->get_next_idle_step_time() <= now) endpoint->run_idle_step(now);
    });
  }

  void send_datagram(const SocketAddress&, ByteSpan datagram) override {
    output.emplace_back(datagram.begin(), datagram.end());
  }
  void handle_connected(TimePoint, ConnectionId id, const PeerInfo&) override { connection = id; }
  void handle_message(TimePoint, ConnectionId, ByteSpan) override {}
  void handle_closed(TimePoint, ConnectionId, const Error& reason) override {
    close_reason = reason.message;
  }
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }

  const SocketAddress address = *to_socket_address(Address{"192.0.2.1", 1});
  std::unique_ptr<DatagramEndpoint> endpoint;
  std::vector<Bytes> output;
  ConnectionId connection = 0;
  std::string close_reason;
  double cpu_us = 0;
};

void run_session(TimePoint now, Peer& viewer, Peer& relay) {
  viewer.cpu_us += measure_cpu_us([&] {
    viewer.endpoint->open_connection(now, to_address(relay.address), TransportKind::Datagram,
                                     Role::Relay);
  });
  while (!viewer.output.empty()) {
    relay.receive_datagrams(now, viewer);
    viewer.receive_datagrams(now, relay);
  }
  if (viewer.connection == 0) throw std::runtime_error(viewer.close_reason);
  viewer.endpoint->close_connection(std::exchange(viewer.connection, 0));
}

void report_handshakes() {
  const CertifiedKey authority = *create_certificate_authority("benchmark");
  Peer viewer({authority.certificate_pem}, false);
  Peer relay({authority.certificate_pem, *issue_certificate(authority, {Role::Relay, "relay"})},
             true);
  for (int index = 0; index < repetition_count; ++index)
    run_session(TimePoint(index * 10ms), viewer, relay);
  fmt::print("{:<32}{:7.1f} us\n", "handshake, relay", relay.cpu_us / repetition_count);
  fmt::print("{:<32}{:7.1f} us\n", "handshake, viewer", viewer.cpu_us / repetition_count);
}

void report_access_checks() {
  const TicketKeyPair keys = *create_ticket_key_pair();
  const auto verifier = *create_access_verifier(keys.public_key_pem, create_resume_secret());
  const Ticket claims{"ticket", {"main"}};
  const std::string ticket =
      *issue_ticket(keys.private_key_pem, claims, std::chrono::system_clock::now() + 1h);
  const std::string resume_token = verifier->issue_resume_token({claims});
  report_operation("ticket check", [&] {
    return std::holds_alternative<ValidTicket>(verifier->verify_ticket(ticket));
  });
  report_operation("resume token check",
                   [&] { return verifier->verify_resume_token(resume_token); });
}

void report_roofline() {
  using ContextPointer = OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;
  const auto create_context = [](const KeyPointer& key, auto initialize_operation) {
    ContextPointer context(EVP_PKEY_CTX_new(key.get(), nullptr));
    initialize_operation(context.get());
    return context;
  };
  const KeyPointer signing_key = *generate_p256_key();
  const KeyPointer exchange_key(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"));
  const ContextPointer generator = create_context(exchange_key, EVP_PKEY_keygen_init);
  const ContextPointer exchanger = create_context(exchange_key, EVP_PKEY_derive_init);
  const ContextPointer signer = create_context(signing_key, EVP_PKEY_sign_init);
  const ContextPointer verifier = create_context(signing_key, EVP_PKEY_verify_init);
  EVP_PKEY_derive_set_peer(exchanger.get(), exchange_key.get());

  const auto digest = generate_random_number<HmacDigest>();
  Bytes output(EVP_PKEY_get_size(signing_key.get()));
  std::size_t size = 0;
  const double generation_us = report_operation("ephemeral key", [&] {
    EVP_PKEY* key = nullptr;
    EVP_PKEY_keygen(generator.get(), &key);
    return KeyPointer(key);
  });
  const double exchange_us = generation_us + report_operation("shared secret", [&] {
                               size = output.size();
                               return EVP_PKEY_derive(exchanger.get(), output.data(), &size) == 1;
                             });
  const double sign_us = report_operation("signature", [&] {
    size = output.size();
    return EVP_PKEY_sign(signer.get(), output.data(), &size, digest.data(), digest.size()) == 1;
  });
  const double verify_us = report_operation("signature check", [&] {
    return EVP_PKEY_verify(verifier.get(), output.data(), size, digest.data(), digest.size()) == 1;
  });
  fmt::print("{:<32}{:7.1f} us\n", "roofline, relay", exchange_us + sign_us);
  fmt::print("{:<32}{:7.1f} us\n", "roofline, viewer", exchange_us + 2 * verify_us);
}

}  // namespace
}  // namespace voxcast

int main() try {
  voxcast::report_handshakes();
  voxcast::report_access_checks();
  voxcast::report_roofline();
} catch (const std::exception& exception) {
  std::fputs(exception.what(), stderr);
  return 1;
}
