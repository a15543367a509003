#include "security/join_token.h"

#include <fmt/format.h>
#include <jwt/jwt.hpp>

#include "security/signed_token.h"

namespace voxcast {
namespace {

constexpr std::size_t max_join_token_size = 8192;

}  // namespace

Result<std::string> sign_join_token(const JoinToken& token, const std::string& private_key_pem) {
  try {
    jwt::jwt_object object{jwt::params::algorithm("ES256"), jwt::params::secret(private_key_pem)};
    object.add_claim("ca", token.ca_certificate_pem)
        .add_claim("region", token.region)
        .add_claim("exp", token.expiry_time.time_since_epoch().count())
        .add_claim("certificate_lifetime_s", token.certificate_lifetime.count());
    std::string text = object.signature();
    VOXCAST_RETURN_IF_ERROR(parse_join_token(text));
    return text;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("cannot sign the join token: {}", exception.what()));
  }
}

Result<JoinToken> parse_join_token(const std::string& text) {
  Error error = make_error(
      ErrorCode::InvalidInput,
      fmt::format("a join token must be a JWT from `voxcast node token`, of at most {} bytes",
                  max_join_token_size));
  const std::optional<SignedText> parts = split_token(text, max_join_token_size);
  if (!parts) return error;
  try {
    const nlohmann::json claims = parse_claims(*parts);
    const auto get_seconds = [&](const char* name) {
      const nlohmann::json& value = claims.at(name);
      return std::chrono::seconds(value.is_number_integer() ? value.get<std::int64_t>() : 0);
    };
    return JoinToken{claims.at("ca"), claims.at("region"),
                     std::chrono::sys_seconds(get_seconds("exp")),
                     get_seconds("certificate_lifetime_s")};
  } catch (const nlohmann::json::exception&) {
    return error;
  }
}

Result<JoinToken> verify_join_token(const std::string& text, const std::string& public_key_pem) {
  const auto key = parse_public_key(public_key_pem);
  VOXCAST_RETURN_IF_ERROR(key);
  const std::optional<SignedText> parts = split_token(text, max_join_token_size);
  if (!parts || !has_es256_signature(parts->text, decode_base64url(parts->signature), **key))
    return make_error(ErrorCode::PermissionDenied, "the join token's signature is invalid");
  return parse_join_token(text);
}

}  // namespace voxcast
