#pragma once

#include <optional>
#include <string>

// A value in etcd is a 4-byte magic, the XXH3 of the key and the payload, and the payload. etcd has
// checksums for its log, but none for its database.
namespace voxcast {

std::string add_value_checksum(std::string_view key, std::string_view payload);
// Returns the payload, which points into value, if the checksum matches.
std::optional<std::string_view> verify_value_checksum(std::string_view key, std::string_view value);
// False for every value that release 0.1 wrote.
bool has_checksum_magic(std::string_view value);
// Returns the magic and the checksum alone.
std::string make_value_header(std::string_view key, std::string_view payload);

}  // namespace voxcast
