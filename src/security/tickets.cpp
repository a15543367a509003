#include "security/tickets.h"

#include <fmt/format.h>
#include <jwt/jwt.hpp>

#include "security/openssl.h"
#include "security/resume_grant_codec.h"
#include "security/signed_token.h"

namespace voxcast {
namespace {

constexpr std::size_t resume_secret_size = 32;
constexpr std::size_t random_ticket_id_size = 12;
// A shop that sets nbf to the time of sale may have a clock that is ahead of the relay's.
constexpr double not_before_leeway_s = 60;
constexpr double max_lifetime_s = 100 * 365 * 86400.0;  // Keeps any exp within a Duration.
// No resume token contains a colon, so no signature of one domain is valid in another.
constexpr std::string_view stage_proof_domain = "stage-proof:";
constexpr std::string_view derived_secret_domain = "derived-secret:";
constexpr std::string_view resume_token_domain;

std::string encode_base64url(ByteSpan bytes) {
  std::string text = jwt::base64_encode(as_string_view(bytes).data(), bytes.size());
  text.resize(jwt::base64_uri_encode(text.data(), text.size()));
  return text;
}

Bytes generate_random_bytes(std::size_t size) {
  Bytes bytes(size);
  fill_random_bytes(bytes);
  return bytes;
}

// Hexadecimal, since an id that starts with '-' would be an option on a command line.
std::string generate_ticket_id() {
  return fmt::format("{:02x}", fmt::join(generate_random_bytes(random_ticket_id_size), ""));
}

Status check_ticket_fields(const Ticket& ticket) {
  const auto is_valid_name = [](const std::string& name) {
    return !name.empty() && name.size() <= max_name_size;
  };
  if (is_valid_name(ticket.id) && !ticket.stages.empty() &&
      std::ranges::all_of(ticket.stages, is_valid_name)) {
    return {};
  }
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("a ticket needs an id and at least one stage, each of 1 to {} bytes",
                  max_name_size));
}

// RFC 7519, section 4.1.3: aud is a string or an array of strings.
bool allows_audience(const nlohmann::json& claims, const std::string& audience) {
  const auto claim = claims.find("aud");
  if (claim == claims.end()) return true;
  const auto names = claim->is_array() ? claim->get<std::vector<std::string>>()
                                       : std::vector{claim->get<std::string>()};
  return !audience.empty() && std::ranges::count(names, audience) > 0;
}

TicketVerdict check_claims(const nlohmann::json& claims, const std::string& audience) {
  try {
    const double seat_count = claims.value("seats", 1.0);
    if (seat_count < 1 || seat_count > max_seat_count || seat_count != std::floor(seat_count))
      return TicketFault::Malformed;
    const double max_mbps = claims.value("max_mbps", 0.0);
    if (claims.contains("max_mbps") && (!claims["max_mbps"].is_number() || max_mbps <= 0))
      return TicketFault::Malformed;
    Ticket ticket{.id = claims.at("jti").get<std::string>(),
                  .stages = claims.at("stages").get<std::vector<StageName>>(),
                  .is_crew = claims.value("crew", false),
                  .seat_count = static_cast<std::uint32_t>(seat_count),
                  .max_kbps = convert_rate_cap(max_mbps)};
    if (!check_ticket_fields(ticket)) return TicketFault::Malformed;
    if (!allows_audience(claims, audience)) return TicketFault::WrongAudience;
    const double now_s =
        std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
    const double lifetime_s = claims.at("exp").get<double>() - now_s;
    if (lifetime_s <= 0) return TicketFault::Expired;
    if (now_s + not_before_leeway_s < claims.value("nbf", 0.0)) return TicketFault::NotYetValid;
    const double limited_lifetime_s = std::min(lifetime_s, max_lifetime_s);
    return ValidTicket{std::move(ticket), from_seconds(limited_lifetime_s),
                       std::chrono::ceil<std::chrono::seconds>(from_seconds(
                           std::min(claims["exp"].get<double>(), now_s + max_lifetime_s)))};
  } catch (const nlohmann::json::exception&) {
    return TicketFault::Malformed;
  }
}

class SignatureVerifier : public AccessVerifier {
 public:
  SignatureVerifier(std::vector<KeyPointer> ticket_keys, std::string resume_secret,
                    std::string audience)
      : ticket_keys_(std::move(ticket_keys)),
        resume_secret_(std::move(resume_secret)),
        audience_(std::move(audience)) {}

  TicketVerdict verify_ticket(std::string_view token) const override {
    if (token.size() > max_token_size) return TicketFault::TooLong;
    const std::optional<SignedText> parts = split_token(token, max_token_size);
    if (!parts || std::ranges::count(token, '.') != 2) return TicketFault::Malformed;
    const std::string signature = decode_base64url(parts->signature);
    if (signature.size() != 2 * p256_scalar_size) return TicketFault::Malformed;
    const bool is_signed = std::ranges::any_of(ticket_keys_, [&](const KeyPointer& key) {
      return has_es256_signature(parts->text, signature, *key);
    });
    if (!is_signed) return TicketFault::InvalidSignature;
    return check_claims(parse_claims(*parts), audience_);
  }

  // The binary form keeps a resume token shorter than the ticket that it replaces.
  std::string issue_resume_token(const ResumeGrant& grant) const override {
    return sign_payload(resume_token_domain, serialize_resume_grant(grant));
  }

  Result<ResumeGrant> verify_resume_token(std::string_view token) const override {
    const Result<std::string> payload = verify_payload(resume_token_domain, token);
    VOXCAST_RETURN_IF_ERROR(payload);
    return parse_resume_grant(as_byte_span(*payload));
  }

  std::string issue_stage_proof(ByteSpan payload) const override {
    return sign_payload(stage_proof_domain, payload);
  }

  Result<std::string> verify_stage_proof(std::string_view token) const override {
    return verify_payload(stage_proof_domain, token);
  }

  std::string derive_secret(std::string_view context) const override {
    const HmacDigest digest = compute_digest(derived_secret_domain, context);
    return {digest.begin(), digest.begin() + derived_secret_size};
  }

 private:
  HmacDigest compute_digest(std::string_view domain, std::string_view text) const {
    const std::string message = std::string(domain).append(text);
    return compute_hmac_sha256(as_byte_span(resume_secret_), as_byte_span(message));
  }

  std::string compute_signature(std::string_view domain, std::string_view text) const {
    return encode_base64url(compute_digest(domain, text));
  }

  std::string sign_payload(std::string_view domain, ByteSpan payload) const {
    const std::string text = encode_base64url(payload);
    return text + "." + compute_signature(domain, text);
  }

  Result<std::string> verify_payload(std::string_view domain, std::string_view token) const {
    const std::optional<SignedText> parts = split_token(token, max_token_size);
    if (!parts ||
        !is_equal_in_constant_time(as_byte_span(parts->signature),
                                   as_byte_span(compute_signature(domain, parts->text)))) {
      return make_error(ErrorCode::PermissionDenied,
                        "the token is not signed by a relay of this cluster");
    }
    return decode_base64url(parts->text);
  }

  std::vector<KeyPointer> ticket_keys_;
  std::string resume_secret_;
  std::string audience_;
};

Result<KeyPointer> require_p256_key(Result<KeyPointer> key, const std::string& key_name) {
  if (!key) return make_error(ErrorCode::InvalidInput, key_name + ": " + key.error().message);
  if (!EVP_PKEY_is_a(key->get(), "EC") || EVP_PKEY_get_bits(key->get()) != 8 * p256_scalar_size) {
    return make_error(ErrorCode::InvalidInput, key_name + " is not an ECDSA P-256 key (ES256)");
  }
  return key;
}

}  // namespace

Result<TicketKeyPair> create_ticket_key_pair() {
  const auto key = generate_p256_key();
  VOXCAST_RETURN_IF_ERROR(key);
  return TicketKeyPair{format_private_key(**key), format_public_key(**key)};
}

std::string create_resume_secret() {
  return encode_base64url(generate_random_bytes(resume_secret_size));
}

Result<std::string> issue_ticket(const std::string& private_key_pem, const Ticket& ticket,
                                 std::chrono::system_clock::time_point expiry_time,
                                 const std::string& audience) {
  VOXCAST_RETURN_IF_ERROR(
      require_p256_key(parse_private_key(private_key_pem), "ticket private key"));
  const std::string id = ticket.id.empty() ? generate_ticket_id() : ticket.id;
  VOXCAST_RETURN_IF_ERROR(check_ticket_fields({id, ticket.stages}));
  std::string token;
  try {
    jwt::jwt_object object{jwt::params::algorithm("ES256"), jwt::params::secret(private_key_pem)};
    object.add_claim("jti", id).add_claim("exp", expiry_time).add_claim("stages", ticket.stages);
    if (ticket.is_crew) object.add_claim("crew", true);
    if (ticket.seat_count != 1) object.add_claim("seats", ticket.seat_count);
    if (ticket.max_kbps != 0) object.add_claim("max_mbps", ticket.max_kbps / 1000.0);
    if (!audience.empty()) object.add_claim("aud", audience);
    token = object.signature();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("cannot sign the ticket: {}", exception.what()));
  }
  if (token.size() > max_token_size) {
    return make_error(
        ErrorCode::LimitExceeded,
        fmt::format("a ticket for {} stages has {} bytes, more than max_token_size {}",
                    ticket.stages.size(), token.size(), max_token_size));
  }
  return token;
}

std::optional<std::string> read_ticket_id(std::string_view token) {
  const std::optional<SignedText> parts = split_token(token, max_token_size);
  if (!parts) return std::nullopt;
  const nlohmann::json claims = parse_claims(*parts);
  const auto id = claims.find("jti");
  if (id == claims.end() || !id->is_string()) return std::nullopt;
  return id->get<std::string>();
}

std::optional<Duration> read_verified_expiry_time(const std::string& ticket_public_key_pem,
                                                  std::string_view token) {
  const std::optional<SignedText> parts = split_token(token, max_token_size);
  const std::string signature = parts ? decode_base64url(parts->signature) : "";
  if (signature.size() != 2 * p256_scalar_size) return std::nullopt;
  for (const std::string& pem : split_pem_blocks(ticket_public_key_pem)) {
    const auto key = require_p256_key(parse_public_key(pem), "ticket public key");
    if (!key || !has_es256_signature(parts->text, signature, **key)) continue;
    const nlohmann::json claims = parse_claims(*parts);
    const auto expiry = claims.find("exp");
    if (expiry == claims.end() || !expiry->is_number()) break;
    if (const double time_s = expiry->get<double>(); time_s > 0 && time_s < max_lifetime_s)
      return std::chrono::ceil<std::chrono::seconds>(from_seconds(time_s));
  }
  return std::nullopt;
}

Result<std::unique_ptr<AccessVerifier>> create_access_verifier(
    const std::string& ticket_public_key_pem, const std::string& resume_secret,
    const std::string& audience) {
  std::vector<KeyPointer> keys;
  for (const std::string& pem : split_pem_blocks(ticket_public_key_pem)) {
    auto key = require_p256_key(parse_public_key(pem),
                                fmt::format("ticket public key {}", keys.size() + 1));
    VOXCAST_RETURN_IF_ERROR(key);
    keys.push_back(*std::move(key));
  }
  // A line ending or BOM that an editor added on one relay must not change the key.
  std::string secret = resume_secret;
  std::erase_if(secret,
                [](unsigned char character) { return character <= ' ' || character > '~'; });
  if (secret.size() < resume_secret_size) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("the resume secret has {} printable characters, fewer than {}",
                                  secret.size(), resume_secret_size));
  }
  return {std::make_unique<SignatureVerifier>(std::move(keys), std::move(secret), audience)};
}

}  // namespace voxcast
