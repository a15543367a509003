#pragma once

#include <optional>

#include <nlohmann/json_fwd.hpp>

#include "security/openssl.h"

// The JWT handling that tickets and join tokens share.
namespace voxcast {

struct SignedText {
  std::string_view text;
  std::string_view signature;
};

inline constexpr int p256_scalar_size = 32;

std::string decode_base64url(std::string_view text);
std::optional<SignedText> split_token(std::string_view token, std::size_t max_size);
bool has_es256_signature(std::string_view text, const std::string& raw_signature,
                         EVP_PKEY& public_key);
nlohmann::json parse_claims(const SignedText& token);

}  // namespace voxcast
