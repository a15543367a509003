#pragma once

#include <chrono>
#include <string>

#include "core/result.h"

// A join token is a JWT, signed with ES256 by the relay issuer's key.
namespace voxcast {

struct JoinToken {
  std::string ca_certificate_pem;  // A relay sends the token only to control nodes of this CA.
  std::string region;
  std::chrono::sys_seconds expiry_time;
  std::chrono::seconds certificate_lifetime{};
  bool operator==(const JoinToken&) const = default;
};

Result<std::string> sign_join_token(const JoinToken& token, const std::string& private_key_pem);
// Checks neither the signature nor expiry_time.
Result<JoinToken> parse_join_token(const std::string& text);
// Checks the signature, but not expiry_time, which does not apply to a renewal.
Result<JoinToken> verify_join_token(const std::string& text, const std::string& public_key_pem);

}  // namespace voxcast
