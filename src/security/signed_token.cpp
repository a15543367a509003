#include "security/signed_token.h"

#include <openssl/ec.h>
#include <openssl/err.h>

#include <jwt/jwt.hpp>

namespace voxcast {

std::string decode_base64url(std::string_view text) {
  return jwt::base64_uri_decode(text.data(), text.size());
}

// Splits a token at its last dot. The alphabet is checked here, because cpp-jwt's base64 decoder
// indexes a table with a signed char.
std::optional<SignedText> split_token(std::string_view token, std::size_t max_size) {
  constexpr std::string_view alphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_.";
  const std::size_t dot_index = token.rfind('.');
  if (token.size() > max_size || dot_index == std::string_view::npos ||
      token.find_first_not_of(alphabet) != std::string_view::npos) {
    return std::nullopt;
  }
  return SignedText{token.substr(0, dot_index), token.substr(dot_index + 1)};
}

// Used instead of cpp-jwt's check, which parses the JSON first and the PEM key on every call.
bool has_es256_signature(std::string_view text, const std::string& raw_signature,
                         EVP_PKEY& public_key) {
  if (raw_signature.size() != std::size_t{2} * p256_scalar_size) return false;
  // JWS stores the two scalars side by side (RFC 7518, section 3.4); OpenSSL takes DER.
  const std::uint8_t* const scalars = as_byte_span(raw_signature).data();
  const OpenSslPointer<ECDSA_SIG, ECDSA_SIG_free> signature(ECDSA_SIG_new());
  ECDSA_SIG_set0(signature.get(), BN_bin2bn(scalars, p256_scalar_size, nullptr),
                 BN_bin2bn(scalars + p256_scalar_size, p256_scalar_size, nullptr));
  Bytes der(i2d_ECDSA_SIG(signature.get(), nullptr));
  std::uint8_t* der_end = der.data();
  i2d_ECDSA_SIG(signature.get(), &der_end);

  const OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free> context(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, EVP_sha256(), nullptr, &public_key) == 1 &&
      EVP_DigestVerify(context.get(), der.data(), der.size(), as_byte_span(text).data(),
                       text.size()) == 1;
  ERR_clear_error();
  return is_valid;
}

// Returns a value other than an object if the payload is not a JSON object.
nlohmann::json parse_claims(const SignedText& token) {
  const std::string_view payload = token.text.substr(token.text.find('.') + 1);
  return nlohmann::json::parse(decode_base64url(payload), nullptr, false);
}

}  // namespace voxcast
