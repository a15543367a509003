#include "security/handshake_proof.h"

#include <algorithm>

#include "security/openssl.h"

namespace voxcast {

Bytes make_handshake_proof(ByteSpan claim, std::string_view key) {
  if (claim.empty()) return {};
  Bytes proof(claim.size() + handshake_signature_size);
  std::copy_n(compute_hmac_sha256(as_byte_span(key), claim).begin(), handshake_signature_size,
              std::ranges::copy(claim, proof.begin()).out);
  return proof;
}

ByteSpan get_handshake_claim(ByteSpan proof) {
  return proof.first(proof.size() - std::min(proof.size(), handshake_signature_size));
}

bool verify_handshake_proof(ByteSpan proof, std::string_view key) {
  const ByteSpan claim = get_handshake_claim(proof);
  return !claim.empty() && is_equal_in_constant_time(proof, make_handshake_proof(claim, key));
}

}  // namespace voxcast
