#pragma once

#include "harness/simulator/kernel/host.h"
#include "harness/simulator/sparse_bytes.h"
#include "transport/transport.h"

namespace voxcast::simulation {

class Endpoint;

// Something for an endpoint's process to handle. It waits while the process is paused or busy.
class Input : public Event {
 public:
  void execute(std::unique_ptr<Event> self) override;
  virtual void deliver() = 0;
  // Returns the bytes that it takes in the socket buffer; 0 if it is never dropped.
  virtual std::size_t get_buffer_size() const { return 0; }

  Endpoint* destination = nullptr;
};

enum class PacketType : std::uint8_t {
  HandshakeRequest,
  HandshakeResponse,
  HandshakeRefusal,
  Message,
  Keepalive,
  PathChallenge,
  PathResponse,
  Close
};

// One packet, or a burst of messages on one connection. A burst is a single event, which posts
// itself again for each message, so every message still has its own fate and arrival time.
struct Packet final : Input {
  struct Datagram {
    RunTime time{};          // Of its next step.
    std::uint32_t size = 0;  // Of the UDP payload.
    SparseBytes::Position message_begin;
  };

  void execute(std::unique_ptr<Event> self) override;
  void deliver() override;
  std::size_t get_buffer_size() const override;
  void cross_downlink();

  static void* operator new(std::size_t size);
  static void operator delete(void* memory);

  static constexpr std::size_t max_burst_length = 12;

  Endpoint* source = nullptr;
  ConnectionId source_connection = 0;
  ConnectionId destination_connection = 0;
  std::uint16_t source_port = 0;
  std::uint16_t destination_port = 0;
  PacketType type = PacketType::Message;
  TransportKind kind = TransportKind::Datagram;
  std::uint8_t handshake_step = 0;
  bool skips_cookie = false;
  bool needs_downlink = false;  // It has yet to cross the destination's access link.
  std::size_t delivered_count = 0;
  boost::container::small_vector<Datagram, max_burst_length> datagrams;  // In order of time.
  SparseBytes messages;
  Bytes proof;  // Of a viewer's hello.
};

}  // namespace voxcast::simulation
