#include <netinet/in.h>
#include <sys/socket.h>

#include "runtime/cpu_time.h"
#include "runtime/file.h"
#include "security/tls_context.h"
#include "transport/network_fixture.h"
#include "transport/proof_text.h"
#include "transport/socket_address.h"

namespace voxcast {
namespace {

struct AnonymousWorkTest : NetworkFixture {
  static FileDescriptor connect_and_send(std::uint16_t port, std::string_view bytes) {
    sockaddr_storage storage{};
    const socklen_t size =
        to_native_address(*to_socket_address(Address{"127.0.0.1", port}), storage);
    FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
    EXPECT_EQ(connect(client.get(), reinterpret_cast<sockaddr*>(&storage), size), 0);
    EXPECT_EQ(send(client.get(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    return client;
  }

  // Returns at least min_size bytes, unless the server closes the connection first.
  std::string receive_bytes(const FileDescriptor& client, std::size_t min_size = SIZE_MAX) {
    std::string bytes;
    EXPECT_TRUE(wait_until([&] {
      char buffer[4096];
      while (bytes.size() < min_size) {
        const ssize_t size = recv(client.get(), buffer, sizeof(buffer), MSG_DONTWAIT);
        if (size <= 0) return size == 0 || errno != EAGAIN;
        bytes.append(buffer, size);
      }
      return true;
    }));
    return bytes;
  }

  static std::string make_client_hello(const char* group) {
    const SslContextPointer context(SSL_CTX_new(TLS_client_method()));
    EXPECT_EQ(SSL_CTX_set1_groups_list(context.get(), group), 1);
    const std::unique_ptr<SSL, decltype(&SSL_free)> ssl(SSL_new(context.get()), SSL_free);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_connect(ssl.get());
    char* bytes = nullptr;
    const std::size_t size = BIO_get_mem_data(SSL_get_wbio(ssl.get()), &bytes);
    return {bytes, size};
  }

  std::uint16_t web_port = *relay.network->open_web_listener({{"127.0.0.1", 0}});
};

TEST_F(AnonymousWorkTest, RefusesExpensiveKeyExchangeGroups) {
  const auto get_record_type = [&](const char* group) {
    return receive_bytes(connect_and_send(relay.get_address().port, make_client_hello(group)),
                         1)[0];
  };
  for (const char* group : {"X25519", "P-256"})
    EXPECT_EQ(get_record_type(group), SSL3_RT_HANDSHAKE) << group;
  for (const char* group : {"P-384", "P-521", "X448", "ffdhe2048"})
    EXPECT_EQ(get_record_type(group), SSL3_RT_ALERT) << group;
}

TEST_F(AnonymousWorkTest, AcceptsLargeCookiesUpToTheHeaderLimit) {
  relay.network->add_web_route(
      "/", [](TimePoint, const HttpRequest&, const auto& respond) { respond({.body = "page"}); });
  const auto get_status_line = [&](const std::string& headers, std::size_t cookie_size) {
    const std::string request = "GET /connect HTTP/1.1\r\nHost: a\r\n" + headers +
                                "Cookie: a=" + std::string(cookie_size, 'x') + "\r\n\r\n";
    return receive_bytes(connect_and_send(web_port, request), 12).substr(0, 12);
  };
  EXPECT_EQ(get_status_line("", 30'000), "HTTP/1.1 200");
  EXPECT_EQ(
      get_status_line("Connection: upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                      "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n",
                      30'000),
      "HTTP/1.1 101");
  EXPECT_EQ(get_status_line("", 33'000), "HTTP/1.1 400");
}

TEST_F(AnonymousWorkTest, KeepsALoadBalancersIdleConnectionLongerThanItDoes) {
  relay.network->add_web_route("/", [](TimePoint, const HttpRequest&, const auto& respond) {
    respond({.body = std::string(300, 'x')});
  });
  const auto get_response = [&](const std::string& headers) {
    return receive_bytes(
        connect_and_send(web_port, "GET / HTTP/1.1\r\nHost: a\r\n" + headers + "\r\n"), 300);
  };
  EXPECT_TRUE(get_response("").find("Keep-Alive: timeout=30\r\n") != std::string::npos);
  EXPECT_TRUE(get_response("X-Forwarded-For: 192.0.2.9\r\n").find("Keep-Alive: timeout=620\r\n") !=
              std::string::npos);
}

TEST_F(AnonymousWorkTest, ExpensiveRequestsGetUnderHalfOfTheThread) {
  constexpr int request_count = 20;
  static constexpr Duration request_cpu_time = 5ms;
  relay.network->add_web_route("/", [](TimePoint, const HttpRequest&, const auto& respond) {
    for (const Duration end = get_thread_cpu_time() + request_cpu_time;
         get_thread_cpu_time() < end;) {
    }
    respond({.body = "page"});
  });
  std::vector<FileDescriptor> clients;
  while (clients.size() < request_count)
    clients.push_back(connect_and_send(web_port, "GET / HTTP/1.0\r\n\r\n"));
  const TimePoint start_time = get_monotonic_time();
  for (const FileDescriptor& client : clients)
    EXPECT_THAT(receive_bytes(client), testing::EndsWith("page"));
  EXPECT_GT(get_monotonic_time() - start_time, 2 * request_count * request_cpu_time);
}

TEST_F(AnonymousWorkTest, SlowQueueDoesNotUseUpTheHandshakeTimeout) {
  const FileDescriptor client = connect_and_send(relay.get_address().port, "");
  const std::string hello = make_client_hello("X25519");
  // This delays the next step by 6 s. The hello precedes the work, since 2 s of CPU time can take
  // longer than the timeout.
  relay.network->add_route(
      "/work", {Role::Viewer}, [&](TimePoint, const HttpRequest&, const auto& respond) {
        EXPECT_EQ(send(client.get(), hello.data(), hello.size(), MSG_NOSIGNAL), std::ssize(hello));
        for (const Duration end = get_thread_cpu_time() + 2s; get_thread_cpu_time() < end;) {
        }
        respond({});
      });
  ASSERT_TRUE(send_request(viewer, relay.get_address(), {.target = "/work"}));
  EXPECT_EQ(receive_bytes(client, 1)[0], SSL3_RT_HANDSHAKE);
}

TEST_F(AnonymousWorkTest, RefusesOnlyTheWebSocketsOfViewersWithoutAProof) {
  ScriptedClassifier classifier;
  relay.network->set_handshake_classifier(classifier);
  for (const HandshakeClaim& claim : {HandshakeClaim(), classifier.claim}) {
    viewer.network->open_relay_connection(get_monotonic_time(), relay.get_address(),
                                          TransportKind::WebSocket, claim);
  }
  ASSERT_TRUE(wait_until([&] { return !viewer.peers.empty() && !viewer.retry_delays.empty(); }));
  EXPECT_THAT(viewer.close_reasons, testing::IsEmpty());

  const auto get_status_line = [&](const std::string& target) {
    const std::string request =
        "GET " + target +
        " HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
        "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";
    return receive_bytes(connect_and_send(web_port, request), 12).substr(0, 12);
  };
  const Bytes proof = make_handshake_proof(classifier.claim.text, classifier.claim.key);
  EXPECT_EQ(get_status_line("/connect?voxcast-proof=" + format_proof(proof)), "HTTP/1.1 101");
  EXPECT_EQ(get_status_line("/connect?voxcast-proof="), "HTTP/1.1 503");
  EXPECT_EQ(get_status_line("/connect?voxcast-proof=abc"), "HTTP/1.1 503");
  EXPECT_EQ(get_status_line("/page"), "HTTP/1.1 404");
}

TEST_F(AnonymousWorkTest, SendsASharedBodyAsTheClientReadsInsteadOfCopyingIt) {
  std::string text;
  while (text.size() < (8 << 20)) text += std::to_string(text.size());
  const auto body = std::make_shared<const std::string>(std::move(text));
  relay.network->add_web_route("/", [&](TimePoint, const HttpRequest&, const auto& respond) {
    respond({.shared_body = body});
  });
  const FileDescriptor client = connect_and_send(web_port, "GET / HTTP/1.0\r\n\r\n");
  std::string response = receive_bytes(client, 1);
  EXPECT_EQ(body.use_count(), 2);
  response += receive_bytes(client);
  EXPECT_TRUE(response.ends_with("\r\n\r\n" + *body));
  EXPECT_EQ(body.use_count(), 1);
}

}  // namespace
}  // namespace voxcast
