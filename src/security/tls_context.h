#pragma once

#include "security/openssl.h"

// Certificate checks for TLS and DTLS connections inside the cluster.
namespace voxcast {

// The context trusts only the cluster CA. A server must present a certificate. A client may
// present none, but the handshake fails if it presents an invalid one.
Result<SslContextPointer> create_cluster_context(const SSL_METHOD* method,
                                                 const Credentials& credentials,
                                                 OSSL_LIB_CTX* library = nullptr);

// Call after a successful handshake. A peer without a certificate is a Viewer. Fails if
// expected_role is set and differs from the peer's role.
Result<CertificateIdentity> verify_peer_role(const SSL& ssl, std::optional<Role> expected_role);

// Returns the error of a handshake that failed because of the peer's certificate.
Status check_peer_certificate(const SSL& ssl);

// Allows only X25519 and P-256. A hello with another group costs a server 6 times as much or more.
Status restrict_key_exchange_groups(SSL_CTX& context);

}  // namespace voxcast
