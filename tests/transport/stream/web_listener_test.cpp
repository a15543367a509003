#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"
#include "security/tls_context.h"
#include "transport/network_fixture.h"
#include "transport/socket_address.h"
#include "transport/socket_option.h"
#include "transport/stream/http_connection_pool.h"

namespace voxcast {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

struct WebListenerTest : NetworkFixture {
  WebListenerTest() {
    const auto handler = [](TimePoint, const HttpRequest&, const auto& respond) {
      respond({.body = "page"});
    };
    relay.network->add_web_route("/index", handler);
    relay.network->add_route("/status", {Role::Viewer}, handler);
  }

  // Returns all that a plain listener sends until it closes the connection.
  std::string exchange_plain_text(const std::string& request, std::string after_response = "") {
    address.port = *relay.network->open_web_listener({{"127.0.0.1", 0}});
    sockaddr_storage storage{};
    const socklen_t size = to_native_address(*to_socket_address(address), storage);
    const FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(client.get(), reinterpret_cast<sockaddr*>(&storage), size), 0);
    EXPECT_EQ(send(client.get(), request.data(), request.size(), 0), std::ssize(request));
    std::string response;
    EXPECT_TRUE(wait_until([&] {
      char buffer[4096];
      ssize_t read_size = 0;
      while ((read_size = recv(client.get(), buffer, sizeof(buffer), MSG_DONTWAIT)) > 0) {
        if (response.empty())
          send(client.get(), after_response.data(), after_response.size(), MSG_NOSIGNAL);
        response.append(buffer, read_size);
      }
      return read_size == 0 || errno != EAGAIN;
    }));
    return response;
  }

  // Unlike a Network, this client does not ask for the cluster certificate.
  bool load_page_as_browser(const TestCluster& trusted_authority) {
    const auto client = create_http_connection_pool(
        loop, {*create_cluster_context(TLS_method(),
                                       trusted_authority.create_credentials(Role::Viewer))});
    std::optional<bool> has_loaded;
    client->send_request(address, Role::Relay, {.target = "/index"}, timeout,
                         [&](TimePoint, const Result<HttpResponse>& response) {
                           has_loaded = static_cast<bool>(response);
                         });
    return wait_until([&] { return has_loaded.has_value(); }) && *has_loaded;
  }

  Address address{"127.0.0.1", 0};
};

TEST_F(WebListenerTest, ServesOnlyWebRoutesOnAPersistentConnection) {
  const std::string response =
      exchange_plain_text("GET /index HTTP/1.1\r\n\r\nGET /status HTTP/1.0\r\n\r\n");
  EXPECT_THAT(response, StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(response, HasSubstr("pageHTTP/1.1 404"));
}

TEST_F(WebListenerTest, RefusesMalformedAndOversizedRequests) {
  EXPECT_THAT(exchange_plain_text("not http\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(exchange_plain_text("PUT /index HTTP/1.1\r\nContent-Length: 99999\r\n\r\n"),
              StartsWith("HTTP/1.1 413"));
}

TEST_F(WebListenerTest, ClosesAWebSocketThatFloodsPings) {
  std::string request =
      "GET /connect HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
      "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
  std::string pings;
  for (int index = 0; index < 8000; ++index) pings += "\x89\x80mask";
  EXPECT_THAT(exchange_plain_text(request, pings), StartsWith("HTTP/1.1 101"));
  ASSERT_TRUE(wait_until([&] { return !relay.close_reasons.empty(); }));
  EXPECT_THAT(relay.close_reasons[0].message, HasSubstr("too many pings"));
}

TEST_F(WebListenerTest, SelectsBbrAndAShortTimeoutForAViewerWhateverTheDefault) {
  const FileDescriptor probe(socket(AF_INET, SOCK_STREAM, 0));
  if (setsockopt(probe.get(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0) GTEST_SKIP() << "no BBR";
  const auto list_relay_sockets = [&] {
    std::vector<int> descriptors;
    for (int descriptor = 0; descriptor < 1024; ++descriptor) {
      sockaddr_in local{};
      socklen_t size = sizeof(local);
      getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &size);
      if (ntohs(local.sin_port) == relay.get_address().port) descriptors.push_back(descriptor);
    }
    return descriptors;
  };
  // An accepted socket inherits the listener's algorithm.
  for (const int listener : list_relay_sockets())
    setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  ASSERT_TRUE(connect_to_relay(viewer, TransportKind::WebSocket));
  std::vector<std::string> algorithms;
  for (const int descriptor : list_relay_sockets()) {
    char name[16] = {};
    socklen_t size = sizeof(name);
    if (getsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name, &size) == 0)
      algorithms.emplace_back(name);
    int min_timeout_us = 0;
    size = sizeof(min_timeout_us);
    if (getsockopt(descriptor, IPPROTO_TCP, tcp_min_timeout_option, &min_timeout_us, &size) == 0) {
      EXPECT_EQ(min_timeout_us < 50'000, algorithms.back() == "bbr");
    }
  }
  EXPECT_THAT(algorithms, testing::UnorderedElementsAre("reno", "bbr"));
}

TEST_F(WebListenerTest, ReloadsTheVenueCertificateAndKeepsConnections) {
  const TemporaryDirectory directory;
  const WebListenerOptions options{address, directory / "web.crt", directory / "web.key"};
  EXPECT_THAT(relay.network->open_web_listener(options).error().message, HasSubstr("web.crt"));
  const TestCluster authority;
  ASSERT_TRUE(save_certified_key(authority.create_credentials(Role::Relay).own,
                                 options.certificate_path, options.private_key_path));
  address.port = *relay.network->open_web_listener(options);

  EXPECT_FALSE(load_page_as_browser(cluster));

  // A native client trusts only the cluster CA, and is a viewer on this port whatever its role.
  Process client(loop, {cluster.create_credentials(Role::Operator)});
  client.network->open_connection(get_monotonic_time(), address, TransportKind::WebSocket,
                                  Role::Relay);
  ASSERT_TRUE(wait_until([&] { return !relay.peers.empty(); }));
  EXPECT_EQ(relay.peers.at(relay.last_connection).role, Role::Viewer);

  const TestCluster new_authority;
  const CertifiedKey renewed = new_authority.create_credentials(Role::Relay).own;
  ASSERT_TRUE(write_file(options.certificate_path, as_byte_span(renewed.certificate_pem)));
  loop.run_for(700ms);
  EXPECT_TRUE(load_page_as_browser(authority)) << "while the key does not match";

  ASSERT_TRUE(write_file(options.private_key_path, as_byte_span(renewed.private_key_pem)));
  const TimePoint deadline = get_monotonic_time() + timeout;
  while (!load_page_as_browser(new_authority)) {
    ASSERT_LT(get_monotonic_time(), deadline);
    loop.run_for(50ms);
  }
  relay.send_text("media");
  EXPECT_TRUE(wait_until([&] { return !client.messages.empty(); }));
}

}  // namespace
}  // namespace voxcast
