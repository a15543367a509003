#include "transport/stream/cluster_alpn.h"

#include "security/node_protocol.h"
#include "security/tls_context.h"
#include "transport/proof_text.h"

namespace voxcast {
namespace {

// Each name follows its length. A server of another kind, such as etcd, needs the second.
constexpr std::string_view protocol_list = "\7voxcast\10http/1.1";

int select_context(SSL* ssl, int* /*alert*/, void* cluster_context) {
  const std::uint8_t* extension = nullptr;
  std::size_t size = 0;
  if (SSL_client_hello_get0_ext(ssl, TLSEXT_TYPE_application_layer_protocol_negotiation, &extension,
                                &size) &&
      as_string_view({extension, size}).ends_with(protocol_list)) {
    SSL_set_SSL_CTX(ssl, static_cast<SSL_CTX*>(cluster_context));
  }
  return SSL_CLIENT_HELLO_SUCCESS;
}

}  // namespace

Result<SslContextPointer> create_cluster_tls_context(const Credentials& credentials,
                                                     bool is_bulk_client) {
  auto context = create_cluster_context(TLS_method(), credentials);
  VOXCAST_RETURN_IF_ERROR(context);
  SSL_CTX_set_min_proto_version(context->get(), TLS1_2_VERSION);
  const std::string bulk_entry = static_cast<char>(bulk_marker.size()) + std::string(bulk_marker);
  negotiate_node_protocol(**context,
                          (is_bulk_client ? bulk_entry : "") + std::string(protocol_list));
  return context;
}

void offer_proof(SSL& ssl, ByteSpan proof) {
  const std::string name = std::string(proof_marker) + format_proof(proof);
  const std::string list = static_cast<char>(name.size()) + name + std::string(protocol_list);
  SSL_set_alpn_protos(&ssl, as_byte_span(list).data(), static_cast<unsigned>(list.size()));
}

void accept_cluster_protocol(SSL_CTX& web_context, SSL_CTX& cluster_context) {
  SSL_CTX_set_client_hello_cb(&web_context, select_context, &cluster_context);
}

}  // namespace voxcast
