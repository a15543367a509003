#pragma once

#include <string_view>

#include "security/credentials.h"
#include "security/openssl.h"

// Two holders of cluster certificates agree on the node protocol in their TLS or DTLS handshake, by
// ALPN (RFC 7301). No message between nodes therefore needs a version or an optional field.
namespace voxcast {

// Releases up to 0.2.0 state no version, which counts as 1.
inline constexpr int node_protocol_version = 2;
// The ALPN name that every Voxcast program offers over TLS, in every release.
inline constexpr std::string_view cluster_protocol_name = "voxcast";

// Makes the clients of context offer the node protocol, if it has a certificate, followed by
// other_protocols, which is in the wire format of ALPN. Its servers select the node protocol.
void negotiate_node_protocol(SSL_CTX& context, std::string_view other_protocols = {});

// For a finished handshake. Fails if both sides are Voxcast programs with certificates, and their
// versions differ. Viewers, etcd and HTTPS clients such as Prometheus pass.
Status check_node_protocol(const SSL& ssl, const CertificateIdentity& peer);

}  // namespace voxcast
