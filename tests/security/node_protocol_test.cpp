#include "security/node_protocol.h"

#include <gmock/gmock.h>

#include "security/test_cluster.h"
#include "security/tls_context.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

constexpr std::string_view tls_protocols = "\7voxcast\10http/1.1";

struct NodeProtocolTest : testing::TestWithParam<bool> {
  static bool is_dtls() { return GetParam(); }

  // Without offered_protocols it is this release. Otherwise it offers those, and selects none.
  SslPointer create_ssl(Role role, std::optional<std::string_view> offered_protocols = {}) {
    const auto context = create_cluster_context(is_dtls() ? DTLS_method() : TLS_method(),
                                                cluster.create_credentials(role));
    if (offered_protocols) {
      SSL_CTX_set_alpn_protos(context->get(), as_byte_span(*offered_protocols).data(),
                              offered_protocols->size());
    } else {
      negotiate_node_protocol(**context, is_dtls() ? "" : tls_protocols);
    }
    return SslPointer(SSL_new(context->get()));
  }

  SslPointer create_released_ssl(Role role) {
    return create_ssl(role, is_dtls() ? "" : tls_protocols);
  }

  void run_handshake(const SslPointer& client, const SslPointer& server) {
    BIO* client_bio = nullptr;
    BIO* server_bio = nullptr;
    BIO_new_bio_pair(&client_bio, 0, &server_bio, 0);
    SSL_set_bio(client.get(), client_bio, client_bio);
    SSL_set_bio(server.get(), server_bio, server_bio);
    for (int flight_index = 0; flight_index < 4; ++flight_index) {
      SSL_connect(client.get());
      SSL_accept(server.get());
    }
    ASSERT_TRUE(SSL_is_init_finished(client.get()) && SSL_is_init_finished(server.get()));
    client_status = check_node_protocol(*client, *verify_peer_role(*client, std::nullopt));
    server_status = check_node_protocol(*server, *verify_peer_role(*server, std::nullopt));
  }

  TestCluster cluster;
  Status client_status, server_status;
};

TEST_P(NodeProtocolTest, NodesOfOneVersionAcceptEachOther) {
  run_handshake(create_ssl(Role::Archive), create_ssl(Role::Relay));
  EXPECT_TRUE(client_status && server_status);
}

TEST_P(NodeProtocolTest, AClientRefusesAServerWithoutAVersion) {
  run_handshake(create_ssl(Role::Archive), create_released_ssl(Role::Relay));
  ASSERT_FALSE(client_status);
  EXPECT_THAT(client_status.error().message,
              HasSubstr(R"(relay "relay-1" does not use node protocol version 2)"));
}

TEST_P(NodeProtocolTest, AServerRefusesAClientWithoutAVersion) {
  run_handshake(create_released_ssl(Role::Operator), create_ssl(Role::Relay));
  EXPECT_FALSE(server_status);
}

TEST_P(NodeProtocolTest, AServerRefusesAClientOfALaterVersion) {
  run_handshake(create_ssl(Role::Archive, "\17voxcast-node/20\7voxcast"), create_ssl(Role::Relay));
  EXPECT_FALSE(server_status);
}

TEST_P(NodeProtocolTest, AViewerNeedsNoVersion) {
  run_handshake(create_released_ssl(Role::Viewer), create_ssl(Role::Relay));
  EXPECT_TRUE(client_status && server_status);
}

TEST_P(NodeProtocolTest, AnotherProgramWithACertificateIsAcceptedOnlyOverTls) {
  run_handshake(create_ssl(Role::Operator, "\2h2\10http/1.1"), create_ssl(Role::Relay));
  EXPECT_EQ(static_cast<bool>(server_status), !is_dtls());
}

INSTANTIATE_TEST_SUITE_P(TlsAndDtls, NodeProtocolTest, testing::Bool());

}  // namespace
}  // namespace voxcast
