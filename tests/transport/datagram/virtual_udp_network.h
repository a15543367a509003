#pragma once

#include <functional>
#include <list>

#include "security/test_cluster.h"
#include "transport/datagram/datagram_endpoint.h"
#include "transport/recording_handler.h"

namespace voxcast {

// DatagramEndpoints in virtual time, with a relay as the server.
class VirtualUdpNetwork {
 public:
  static constexpr Duration one_way_delay = 10ms;
  static constexpr Duration idle_step_duration = 250us;

  struct Datagram {
    SocketAddress source;
    SocketAddress destination;
    Bytes bytes;
  };

  struct Host : DatagramSink, RecordingHandler {
    explicit Host(VirtualUdpNetwork& network) : network(network) {}

    void send_datagram(const SocketAddress& destination, ByteSpan bytes) override {
      const bool uses_second_address = second_address && destination.is_ipv4() != address.is_ipv4();
      network.sent.push_back({uses_second_address ? *second_address : address,
                              destination,
                              {bytes.begin(), bytes.end()}});
      if (!network.is_dropped(network.sent.back())) network.inject_datagram(network.sent.back());
    }
    bool is_congested() override { return has_congested_socket; }
    void send_text(std::string_view text) {
      endpoint->send_bytes(last_connection, as_byte_span(text));
    }
    TimePoint get_idle_step_time() const {
      return std::max(idle_time, endpoint->get_next_idle_step_time());
    }

    VirtualUdpNetwork& network;
    TimePoint idle_time;  // When its thread is next idle.
    SocketAddress address;
    std::optional<SocketAddress> second_address;  // Of the other family.
    bool has_congested_socket = false;
    std::unique_ptr<DatagramEndpoint> endpoint;
  };

  static SocketAddress make_address(const std::string& ip, std::uint16_t port = 1000) {
    return *to_socket_address(Address{ip, port});
  }

  Host& add_host(const std::string& ip, const Credentials& credentials,
                 const DatagramEndpointOptions& options = {}) {
    Host& host = hosts_.emplace_back(*this);
    host.address = make_address(ip);
    host.endpoint = DatagramEndpoint::create(*create_dtls_context(credentials), host, options);
    host.endpoint->set_handler(host);
    return host;
  }

  ConnectionId open_connection(Host& client, const Host& server, Role role = Role::Relay) {
    return client.endpoint->open_connection(now, to_address(server.address),
                                            TransportKind::Datagram, role);
  }

  void connect_viewer() {
    open_connection(viewer, relay);
    run_for(100ms);
  }

  void inject_datagram(const Datagram& datagram) {
    in_flight_.emplace(now + get_delay(datagram), datagram);
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now + duration;
    while (true) {
      TimePoint next_time = in_flight_.empty() ? no_timeout : in_flight_.begin()->first;
      for (const Host& host : hosts_)
        next_time =
            std::min({next_time, host.endpoint->get_next_timeout(), host.get_idle_step_time()});
      now = std::clamp(next_time, now, end_time);
      if (next_time > end_time) return;
      while (!in_flight_.empty() && in_flight_.begin()->first <= now) {
        deliver_datagram(in_flight_.extract(in_flight_.begin()).mapped());
      }
      for (Host& host : hosts_) {
        if (host.endpoint->get_next_timeout() <= now) host.endpoint->handle_timeout(now);
        if (host.get_idle_step_time() > now) continue;
        host.idle_time = std::max(host.idle_time, now - 1ms) + idle_step_duration;
        host.endpoint->run_idle_step(now);
      }
    }
  }

 private:
  void deliver_datagram(const Datagram& datagram) {
    for (Host& host : hosts_) {
      if (host.address != datagram.destination && host.second_address != datagram.destination)
        continue;
      host.endpoint->handle_datagram(now, datagram.source, datagram.bytes);
    }
  }

  std::list<Host> hosts_;
  std::multimap<TimePoint, Datagram> in_flight_;

 public:
  TimePoint now{1000s};
  std::vector<Datagram> sent;
  std::function<bool(const Datagram&)> is_dropped = [](const Datagram&) { return false; };
  std::function<Duration(const Datagram&)> get_delay = [](const Datagram&) {
    return one_way_delay;
  };
  TestCluster cluster;
  Host& relay =
      add_host("192.0.2.1", cluster.create_credentials(Role::Relay), {.accepts_connections = true});
  Host& viewer = add_host("192.0.2.2", cluster.create_credentials(Role::Viewer));
};

}  // namespace voxcast
