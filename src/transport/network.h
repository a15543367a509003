#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "security/credentials.h"
#include "transport/datagram/udp_counters.h"
#include "transport/http.h"
#include "transport/stream/stream_limits.h"
#include "transport/transport.h"

namespace voxcast {

struct NetworkOptions {
  Credentials credentials;
  // Accepts DTLS on this UDP port, and HTTPS and WebSocket on this TCP port. Port 0 selects a free
  // port. Absent for a process that only opens connections.
  std::optional<Address> listen_address;
  // The source IP address of outgoing connections. Default: that of listen_address, if any.
  std::string source_ip;
  bool is_bulk_client = false;  // See Network::add_bulk_thread().
};

struct WebListenerOptions {
  Address listen_address;
  // The venue's certificate chain and key in PEM, reloaded when they change. Empty: plain HTTP.
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
  // Where browsers reach the UDP port of NetworkOptions::listen_address. If set, that port accepts
  // WebRTC connections, and the web port serves their description.
  std::optional<Address> webrtc_address;
};

// All the sockets of one process, on one EventLoop: a Transport of both kinds, an HTTPS server and
// an HttpClient. DNS names resolve on another thread. Destroy it outside its own callbacks.
class Network : public Transport, public HttpClient {
 public:
  // A port in use gives Conflict.
  static Result<std::unique_ptr<Network>> create(EventLoop& loop, const NetworkOptions& options);

  // Also drives the handler's timeouts. Connections are refused until a handler is set. The
  // handler must exist whenever the loop runs; the destructor does not call it.
  virtual void set_handler(ConnectionHandler& handler) = 0;
  virtual std::uint16_t get_listen_port() const = 0;
  // Includes the viewer shards. Only a Network with a listen_address counts.
  virtual const UdpCounters& get_udp_counters() const = 0;

  // Serves the requests whose target starts with path_prefix; the longest prefix wins. Other roles
  // than allowed_roles get status 403. Role::Viewer allows every client.
  virtual void add_route(std::string path_prefix, std::vector<Role> allowed_roles,
                         HttpHandler handler) = 0;
  // Passes a request that arrived by another path to those routes, which check its peer_role.
  virtual void route_request(TimePoint now, HttpRequest request, HttpResponder responder) = 0;

  // Opens a second TCP port, for browsers, and returns its number. It serves only the web routes,
  // and its WebSocket connections reach the handler as Role::Viewer. With HTTPS, it presents the
  // cluster certificate to native clients.
  virtual Result<std::uint16_t> open_web_listener(const WebListenerOptions& options) = 0;
  // The chain that the web port presents now; empty without HTTPS.
  virtual std::string get_web_certificate_pem() const = 0;
  virtual void add_web_route(std::string path_prefix, HttpHandler handler) = 0;

  // Later WebSocket connections to rigs are read and decrypted on this many threads, or on more if
  // an earlier call asked for more. The handler still runs on this Network's loop.
  virtual void reserve_rig_threads(int thread_count) = 0;

  // Starts a thread for the HTTPS connections of clients with is_bulk_client, so that encrypting
  // large responses does not delay this Network's loop. Routes still run on that loop. The thread
  // first calls initialize_thread. Requires a listen_address.
  virtual void add_bulk_thread(std::function<void()> initialize_thread) = 0;

  // Returns one Network for each of loops. They take over this one's web connections and its
  // viewers on UDP; web routes still run on this one's loop. Requires a listen_address. Call it
  // once, before any of the loops runs, and run none of them after destroying a shard.
  virtual Result<std::vector<std::unique_ptr<Network>>> create_viewer_shards(
      std::span<EventLoop> loops) = 0;
};

}  // namespace voxcast
