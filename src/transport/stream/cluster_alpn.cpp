#include "transport/stream/cluster_alpn.h"

namespace voxcast {
namespace {

// Each name follows its length. A server of another kind, such as etcd, selects the second.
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

void offer_cluster_protocol(SSL_CTX& client_context) {
  SSL_CTX_set_alpn_protos(&client_context, as_byte_span(protocol_list).data(),
                          protocol_list.size());
}

void accept_cluster_protocol(SSL_CTX& web_context, SSL_CTX& cluster_context) {
  SSL_CTX_set_client_hello_cb(&web_context, select_context, &cluster_context);
}

}  // namespace voxcast
