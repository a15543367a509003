#include "operator/api/api_token.h"

#include <algorithm>

#include <fmt/format.h>
#include <openssl/sha.h>

#include "control/json_types.h"
#include "control/membership_json.h"
#include "core/enum_names.h"
#include "runtime/directory.h"
#include "runtime/file.h"
#include "security/openssl.h"

namespace voxcast {
namespace {

// A token is this prefix, its name, a dot and a secret.
constexpr std::string_view token_prefix = "voxcast.";
constexpr std::size_t secret_size = 24;
constexpr const char* file_extension = ".json";

struct StoredToken {
  ApiGrant grant;
  std::string hash;
};

Status validate_token_name(std::string_view name) {
  if (validate_node_name(name)) return {};
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("token name {} must be 1 to {} ASCII letters, digits, '-' or '_'",
                                quote_text(name), max_name_size));
}

std::string hash_token(std::string_view token) {
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(as_byte_span(token).data(), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<StoredToken> read_token_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  VOXCAST_RETURN_IF_ERROR(text);
  Result<StoredToken> token = convert_json(*text, [&](const nlohmann::json& json) {
    StoredToken stored{{.name = path.stem().string()}, json.at("sha256").get<std::string>()};
    for (const std::string& name : json.at("scopes").get<std::vector<std::string>>()) {
      // A scope of a later release grants nothing here.
      if (const auto scope = parse_enum<ApiScope>(api_scope_names, name))
        stored.grant.scopes.insert(*scope);
    }
    if (json.contains("expiry_unix_time"))
      stored.grant.expiry_time.emplace(std::chrono::seconds(json["expiry_unix_time"].get<long>()));
    return stored;
  });
  if (token) return token;
  return make_error(ErrorCode::Corrupt, path.string() + ": " + token.error().message);
}

}  // namespace

std::string_view get_scope_name(ApiScope scope) {
  return api_scope_names[static_cast<std::size_t>(scope)];
}

Result<std::string> ApiTokenStore::create_token(const ApiGrant& grant) const {
  VOXCAST_RETURN_IF_ERROR(validate_token_name(grant.name));
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(directory_));
  if (std::error_code error; std::filesystem::exists(get_path(grant.name), error)) {
    return make_error(
        ErrorCode::Conflict,
        fmt::format("token {} exists; revoke it, or choose another name", grant.name));
  }
  std::array<std::uint8_t, secret_size> secret{};
  fill_random_bytes(secret);
  std::string token = fmt::format("{}{}.{:02x}", token_prefix, grant.name, fmt::join(secret, ""));
  nlohmann::json json = {{"sha256", hash_token(token)}, {"scopes", nlohmann::json::array()}};
  for (const ApiScope scope : grant.scopes) json["scopes"].push_back(get_scope_name(scope));
  if (grant.expiry_time) json["expiry_unix_time"] = grant.expiry_time->time_since_epoch().count();
  VOXCAST_RETURN_IF_ERROR(
      write_file(get_path(grant.name), as_byte_span(dump_json(json, 2) + '\n')));
  return token;
}

Status ApiTokenStore::revoke_token(const std::string& name) const {
  VOXCAST_RETURN_IF_ERROR(validate_token_name(name));
  std::error_code error;
  if (std::filesystem::remove(get_path(name), error)) return sync_directory(directory_);
  if (error) return make_error(ErrorCode::Io, get_path(name).string() + ": " + error.message());
  return make_error(ErrorCode::NotFound,
                    fmt::format("{} has no token {}", directory_.string(), name));
}

Result<std::vector<ApiGrant>> ApiTokenStore::list_grants() const {
  std::vector<ApiGrant> grants;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory_, error)) {
    if (entry.path().extension() != file_extension) continue;
    const Result<StoredToken> token = read_token_file(entry.path());
    VOXCAST_RETURN_IF_ERROR(token);
    grants.push_back(token->grant);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    return make_error(ErrorCode::Io, directory_.string() + ": " + error.message());
  std::ranges::sort(grants, {}, &ApiGrant::name);
  return grants;
}

bool ApiTokenStore::has_token_prefix(std::string_view token) {
  return token.starts_with(token_prefix);
}

Result<ApiGrant> ApiTokenStore::verify_token(std::string_view token,
                                             std::chrono::sys_seconds now) const {
  Error refusal = make_error(ErrorCode::PermissionDenied, "the access token is wrong or revoked");
  if (!has_token_prefix(token)) return refusal;
  std::string_view name = token.substr(token_prefix.size());
  name = name.substr(0, name.find('.'));
  if (!validate_token_name(name)) return refusal;
  const Result<StoredToken> stored = read_token_file(get_path(name));
  if (!stored ||
      !is_equal_in_constant_time(as_byte_span(stored->hash), as_byte_span(hash_token(token))))
    return refusal;
  if (stored->grant.expiry_time && now >= *stored->grant.expiry_time)
    return make_error(ErrorCode::PermissionDenied, fmt::format("token {} has expired", name));
  return stored->grant;
}

std::filesystem::path ApiTokenStore::get_path(std::string_view name) const {
  return directory_ / (std::string(name) + file_extension);
}

}  // namespace voxcast
