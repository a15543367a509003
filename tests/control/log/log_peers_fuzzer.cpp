#include "control/log/log_peers.h"

namespace voxcast {
namespace {

struct NullNode : Transport, ConnectionHandler {
  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 1;
  }
  void send_message(ConnectionId, std::span<const ByteSpan> parts) override {
    if (parts[0].size() > max_datagram_message_size) std::abort();
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }
  void handle_connected(TimePoint, ConnectionId, const PeerInfo&) override {}
  void handle_message(TimePoint, ConnectionId, ByteSpan) override {}
  void handle_closed(TimePoint, ConnectionId, const Error&) override {}
  void handle_timeout(TimePoint) override {}
  TimePoint get_next_timeout() const override { return no_timeout; }
};

}  // namespace
}  // namespace voxcast

// The input is a sequence of messages from two relays, each after a byte that selects its type, its
// connection and a delay. Every signature passes.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace voxcast;
  NullNode node;
  LogReplica replica(CommandLog({.verify_text = [](std::string_view, std::string_view) {
    return Result<CertificateIdentity>(CertificateIdentity{Role::Control, "control-1"});
  }}));
  replica.set_position({.relay_order = 100});
  LogPeers peers(node, node, replica, Role::Relay);
  TimePoint now;
  for (const ConnectionId connection : {1, 2})
    peers.handle_connected(now, connection, {.is_outgoing = true, .role = Role::Relay});
  for (ByteReader reader({data, size}); reader.get_remaining_size() > 0 && !reader.has_failed();) {
    const auto selector = reader.read<std::uint8_t>();
    std::string message(reader.read_string());
    message.insert(0, 1, static_cast<char>(static_cast<int>(LogRequest::type) + selector % 3));
    peers.handle_message(now, 1 + selector / 3 % 2, as_byte_span(message));
    now += selector / 6 * 20ms;
    replica.handle_timeout(now);
    peers.handle_timeout(now);
  }
  return 0;
}
