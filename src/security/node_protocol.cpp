#include "security/node_protocol.h"

#include <fmt/core.h>

namespace voxcast {
namespace {

std::string format_node_protocol_name() {
  return fmt::format("voxcast-node/{}", node_protocol_version);
}

std::string format_alpn_entry(std::string_view name) {
  return static_cast<char>(name.size()) + std::string(name);
}

int select_protocol(SSL* /*ssl*/, const std::uint8_t** selected, std::uint8_t* selected_size,
                    const std::uint8_t* offered, unsigned offered_size, void* /*argument*/) {
  // OpenSSL reads the selected name from this list after the callback has returned.
  static const std::string supported =
      format_alpn_entry(format_node_protocol_name()) + format_alpn_entry(cluster_protocol_name);
  return SSL_select_next_proto(const_cast<std::uint8_t**>(selected), selected_size,
                               as_byte_span(supported).data(), supported.size(), offered,
                               offered_size) == OPENSSL_NPN_NEGOTIATED
             ? SSL_TLSEXT_ERR_OK
             : SSL_TLSEXT_ERR_NOACK;
}

std::string_view get_selected_protocol(const SSL& ssl) {
  const std::uint8_t* name = nullptr;
  unsigned size = 0;
  SSL_get0_alpn_selected(&ssl, &name, &size);
  return as_string_view({name, size});
}

// A Voxcast client always offers cluster_protocol_name. The only other server is a control node's
// etcd member, which has a certificate of that node.
bool is_peer_another_program(const SSL& ssl) {
  if (SSL_is_dtls(&ssl)) return false;
  if (SSL_is_server(&ssl)) return get_selected_protocol(ssl).empty();
  return X509_NAME_cmp(X509_get_subject_name(SSL_get_certificate(&ssl)),
                       X509_get_subject_name(SSL_get0_peer_certificate(&ssl))) == 0;
}

}  // namespace

void negotiate_node_protocol(SSL_CTX& context, std::string_view other_protocols) {
  std::string offered(other_protocols);
  if (SSL_CTX_get0_certificate(&context))
    offered.insert(0, format_alpn_entry(format_node_protocol_name()));
  SSL_CTX_set_alpn_protos(&context, as_byte_span(offered).data(), offered.size());
  SSL_CTX_set_alpn_select_cb(&context, select_protocol, nullptr);
}

Status check_node_protocol(const SSL& ssl, const CertificateIdentity& peer) {
  if (peer.role == Role::Viewer || !SSL_get_certificate(&ssl) || is_peer_another_program(ssl) ||
      get_selected_protocol(ssl) == format_node_protocol_name())
    return {};
  return make_error(ErrorCode::PermissionDenied,
                    fmt::format("{} \"{}\" does not use node protocol version {}; run the same "
                                "release of voxcast on all nodes and for the operator",
                                get_role_name(peer.role), peer.name, node_protocol_version));
}

}  // namespace voxcast
