#pragma once

#include <array>
#include <chrono>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/result.h"

namespace voxcast {

enum class ApiScope : std::uint8_t {
  ReadStatus,
  ReadPreviews,
  ControlStages,
  ConfigureStages,
  RevokeTickets,
  ReadReports,
  SendCues,
};
inline constexpr std::array<std::string_view, 7> api_scope_names = {
    "status:read",    "previews:read", "stages:control", "stages:configure",
    "tickets:revoke", "reports:read",  "cues:send"};

std::string_view get_scope_name(ApiScope scope);

struct ApiGrant {
  std::string name;
  std::set<ApiScope> scopes;
  std::optional<std::chrono::sys_seconds> expiry_time;
  bool operator==(const ApiGrant&) const = default;
};

// A directory with one file for each token, which holds its grant and its SHA-256 hash. Each call
// reads the files, so a running server follows their changes.
class ApiTokenStore {
 public:
  explicit ApiTokenStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Returns the token, which cannot be read again. Fails with Conflict if the name is in use.
  Result<std::string> create_token(const ApiGrant& grant) const;
  Status revoke_token(const std::string& name) const;
  // Sorted by name.
  Result<std::vector<ApiGrant>> list_grants() const;
  static bool has_token_prefix(std::string_view token);
  // An error is PermissionDenied, and never quotes token.
  Result<ApiGrant> verify_token(std::string_view token, std::chrono::sys_seconds now) const;

 private:
  std::filesystem::path get_path(std::string_view name) const;

  std::filesystem::path directory_;
};

}  // namespace voxcast
