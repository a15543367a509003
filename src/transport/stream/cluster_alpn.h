#pragma once

#include "security/openssl.h"

// Lets one TCP port, such as 443, present the venue's certificate to browsers and the cluster
// certificate to native clients, which identify themselves by an ALPN protocol (RFC 7301).
namespace voxcast {

// Returns a TLS context whose clients offer the protocol.
Result<SslContextPointer> create_cluster_tls_context(const Credentials& credentials);
// For a viewer's connection: offers proof, in hexadecimal, as one more protocol.
void offer_proof(SSL& ssl, ByteSpan proof);
// Makes web_context present the certificate of cluster_context, which must outlive its handshakes,
// to a client that offers the protocol. No client certificate is requested.
void accept_cluster_protocol(SSL_CTX& web_context, SSL_CTX& cluster_context);

}  // namespace voxcast
