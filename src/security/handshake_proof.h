#pragma once

#include <string_view>

#include "core/bytes.h"

// A proof is a claim followed by its HMAC-SHA-256, truncated to 128 bits (RFC 4868).
namespace voxcast {

inline constexpr std::size_t handshake_signature_size = 16;
inline constexpr std::size_t max_handshake_proof_size = 64;

// Returns no bytes for an empty claim.
Bytes make_handshake_proof(ByteSpan claim, std::string_view key);
// Returns the unverified claim, or no bytes if proof is too short.
ByteSpan get_handshake_claim(ByteSpan proof);
bool verify_handshake_proof(ByteSpan proof, std::string_view key);

}  // namespace voxcast
