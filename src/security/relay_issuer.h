#pragma once

#include "security/credentials.h"

// The online issuer is an ordinary certificate with the role relay, not a CA. It signs proxy
// certificates (RFC 3820), whose subject must extend its own, so it cannot grant another role.
namespace voxcast {

inline constexpr const char* relay_issuer_name = "relay-issuer";
// A proxy certificate is valid only for a name with this prefix.
inline constexpr std::string_view enrolled_name_prefix = "enrolled-";

Result<std::string> generate_private_key();
Result<std::string> derive_public_key(const std::string& private_key_pem);
// The name contains a hash of the key, so it is unique without coordination.
Result<NodeName> derive_enrolled_name(const std::string& public_key_pem);

// Returns the new certificate followed by that of issuer.
Result<std::string> issue_proxy_certificate(const CertifiedKey& issuer,
                                            const std::string& public_key_pem, const NodeName& name,
                                            std::chrono::seconds lifetime);

// Returns the earliest notAfter of the certificates in pem. Other PEM blocks are ignored.
Result<std::chrono::sys_seconds> read_expiry_time(const std::string& pem);

}  // namespace voxcast
