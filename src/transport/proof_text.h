#pragma once

#include <string>

#include <boost/algorithm/hex.hpp>

#include "security/handshake_proof.h"

// A proof in hexadecimal, for an ICE username, a URL or an ALPN name.
namespace voxcast {

// Precedes the proof, which may be empty, in the first bytes that a viewer sends on TCP.
inline constexpr std::string_view proof_marker = "voxcast-proof=";

inline std::string format_proof(ByteSpan proof) {
  std::string text;
  boost::algorithm::hex_lower(proof.begin(), proof.end(), std::back_inserter(text));
  return text;
}

// Reads the hexadecimal digits that start text. Returns no bytes unless they could be a proof.
inline Bytes parse_proof(std::string_view text) {
  text = text.substr(0, text.find_first_not_of("0123456789abcdef"));
  Bytes proof;
  if (text.size() % 2 == 0 && text.size() <= 2 * max_handshake_proof_size)
    boost::algorithm::unhex(text.begin(), text.end(), std::back_inserter(proof));
  return proof;
}

}  // namespace voxcast
