#pragma once

#include <filesystem>

#include "core/bytes.h"
#include "core/result.h"

namespace voxcast {

// Until its first snapshot, a member has the whole log, from which etcd can rebuild a database.
bool has_snapshot(const std::filesystem::path& member_directory);

// Checks the pages of an etcd database, a bbolt file, and the checksum of each value in it. Fails
// with Corrupt. A file format of another version passes.
Status verify_database(ByteSpan contents);

// Checks the log and the database of a stopped member. Fails with Corrupt only for what it can
// read.
Status verify_member_directory(const std::filesystem::path& member_directory);

}  // namespace voxcast
