#pragma once

#include <memory>
#include <vector>

#include "transport/stream/stream_limits.h"
#include "transport/stream/websocket_transport.h"

namespace voxcast {

// Outgoing WebSocket connections whose sockets and TLS run on threads of their own, since one
// thread decrypts only about 2 Gbit/s. Every method, and the handler, runs on the owner's loop.
class WebSocketThreads final : public Transport {
 public:
  // A connection is closed if more than this waits for the owner's loop.
  static constexpr std::size_t max_pending_size = 4 * max_websocket_message_size;

  // The connections are numbered from first_connection_id, within a range of 2^56.
  WebSocketThreads(EventLoop& loop, TlsClientSettings settings, ConnectionId first_connection_id);
  ~WebSocketThreads() override;

  // Starts threads until there are thread_count, at most 64. Open connections keep their threads.
  void reserve_threads(int thread_count);
  bool has_threads() const { return !workers_.empty(); }
  void set_handler(ConnectionHandler& handler) { handler_ = &handler; }

  // Requires has_threads().
  ConnectionId open_connection(TimePoint now, const Address& address, TransportKind kind,
                               Role expected_role) override;
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override;
  void close_connection(ConnectionId connection) override;
  // Always 0. The threads enforce the limit on unsent bytes.
  std::size_t get_queued_size(ConnectionId /*connection*/) const override { return 0; }

 private:
  class Worker;

  // Returns null unless the connection is open.
  Worker* find_worker(ConnectionId connection) const;

  EventLoop& loop_;
  TlsClientSettings settings_;
  ConnectionId first_connection_id_;
  ConnectionHandler* handler_ = nullptr;
  std::vector<std::shared_ptr<Worker>> workers_;
};

}  // namespace voxcast
