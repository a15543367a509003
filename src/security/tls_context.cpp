#include "security/tls_context.h"

#include <fmt/core.h>

#include "security/renewed_certificate.h"

namespace voxcast {
namespace {

Status use_certified_key(SSL_CTX& context, const CertifiedKey& own) {
  const Result<ParsedCertifiedKey> parsed = parse_certified_key(own);
  VOXCAST_RETURN_IF_ERROR(parsed);
  if (SSL_CTX_use_cert_and_key(&context, parsed->certificate.get(), parsed->key.get(),
                               parsed->chain.get(), 1) != 1) {
    return make_openssl_error(ErrorCode::InvalidInput, "cannot use the certificate and its key");
  }
  return {};
}

}  // namespace

Result<SslContextPointer> create_cluster_context(const SSL_METHOD* method,
                                                 const Credentials& credentials,
                                                 OSSL_LIB_CTX* library) {
  SslContextPointer context(SSL_CTX_new_ex(library, nullptr, method));
  if (!context) return make_openssl_error(ErrorCode::Unavailable, "cannot create a TLS context");
  VOXCAST_RETURN_IF_ERROR(add_trusted_certificates(*SSL_CTX_get_cert_store(context.get()),
                                                   credentials.ca_certificate_pem));
  if (!credentials.own.certificate_pem.empty()) {
    VOXCAST_RETURN_IF_ERROR(use_certified_key(*context, credentials.own));
  }
  if (credentials.renewed) credentials.renewed->attach_to_context(*context);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  // Every peer has the CA certificate, so it is not sent.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  VOXCAST_RETURN_IF_ERROR(restrict_key_exchange_groups(*context));
  return context;
}

Status restrict_key_exchange_groups(SSL_CTX& context) {
  if (SSL_CTX_set1_groups_list(&context, "X25519:P-256")) return {};
  return make_openssl_error(ErrorCode::Unavailable, "cannot select the key exchange groups");
}

Result<CertificateIdentity> verify_peer_role(const SSL& ssl, std::optional<Role> expected_role) {
  VOXCAST_RETURN_IF_ERROR(check_peer_certificate(ssl));
  const X509* const certificate = SSL_get0_peer_certificate(&ssl);
  Result<CertificateIdentity> identity =
      certificate ? read_identity(*certificate) : CertificateIdentity{};
  if (identity && expected_role && identity->role != expected_role) {
    return make_error(ErrorCode::PermissionDenied,
                      fmt::format("peer \"{}\" has role {}, expected {}", identity->name,
                                  get_role_name(identity->role), get_role_name(*expected_role)));
  }
  return identity;
}

Status check_peer_certificate(const SSL& ssl) {
  const long result = SSL_get_verify_result(&ssl);
  if (result == X509_V_OK) return {};
  return make_error(ErrorCode::PermissionDenied,
                    fmt::format("the peer's certificate is not valid under the cluster CA: {}",
                                X509_verify_cert_error_string(result)));
}

}  // namespace voxcast
