#pragma once

#include <string_view>

#include "security/openssl.h"

// Lets one TCP port, such as 443, present the venue's certificate to browsers and the cluster
// certificate to native clients, which identify themselves by an ALPN protocol (RFC 7301).
namespace voxcast {

// One more protocol name, which asks the server to use a thread for bulk transfers.
inline constexpr std::string_view bulk_marker = "voxcast-bulk";

// Returns a TLS context whose clients offer the protocol, and bulk_marker if is_bulk_client.
Result<SslContextPointer> create_cluster_tls_context(const Credentials& credentials,
                                                     bool is_bulk_client = false);
// For a viewer's connection: offers proof, in hexadecimal, as one more protocol.
void offer_proof(SSL& ssl, ByteSpan proof);
// Makes web_context present the certificate of cluster_context, which must outlive its handshakes,
// to a client that offers the protocol. No client certificate is requested.
void accept_cluster_protocol(SSL_CTX& web_context, SSL_CTX& cluster_context);

}  // namespace voxcast
