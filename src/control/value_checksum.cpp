#include "control/value_checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace voxcast {
namespace {

constexpr std::string_view magic = "\x89VX1";
constexpr std::size_t header_size = magic.size() + sizeof(XXH64_hash_t);

}  // namespace

std::string make_value_header(std::string_view key, std::string_view payload) {
  const XXH64_hash_t checksum =
      XXH3_64bits_withSeed(payload.data(), payload.size(), XXH3_64bits(key.data(), key.size()));
  return std::string(magic).append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
}

std::string add_value_checksum(std::string_view key, std::string_view payload) {
  return make_value_header(key, payload).append(payload);
}

std::optional<std::string_view> verify_value_checksum(std::string_view key,
                                                      std::string_view value) {
  if (value.size() < header_size) return std::nullopt;
  const std::string_view payload = value.substr(header_size);
  const std::string_view checksum = value.substr(magic.size(), sizeof(XXH64_hash_t));
  if (!make_value_header(key, payload).ends_with(checksum)) return std::nullopt;
  return payload;
}

bool has_checksum_magic(std::string_view value) { return value.starts_with(magic); }

}  // namespace voxcast
