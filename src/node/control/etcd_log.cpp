#include "node/control/etcd_log.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <set>

#include "core/byte_reader.h"

// A log file is a sequence of frames, followed by zeros. A frame is a 64-bit header, a Protocol
// Buffers message (walpb.Record) and padding to a multiple of 8 bytes.
namespace voxcast {
namespace {

constexpr std::uint64_t record_size_mask = (1ULL << 56) - 1;
constexpr std::uint64_t max_record_size = 16 << 20;  // Above etcd's limit for a request.
constexpr std::uint64_t frame_alignment = 8;
constexpr std::uint64_t entry_record_type = 2;
constexpr std::uint64_t snapshot_record_type = 5;

// The messages of a log have a few varint fields and at most one of bytes.
struct Message {
  std::array<std::uint64_t, 8> numbers{};  // By field number.
  ByteSpan bytes;
};

Message parse_message(ByteSpan input) {
  Message message;
  for (ByteReader reader(input); reader.get_remaining_size() > 0;) {
    const std::uint64_t tag = reader.read_varint(8 * message.numbers.size() - 1);
    if (tag % 8 == 0) {
      message.numbers[tag / 8] = reader.read_varint();
    } else {
      message.bytes = reader.read_sized_bytes();
    }
  }
  return message;
}

bool read_record(std::istream& file, Bytes& record) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  const std::uint64_t size = header & record_size_mask;
  if (size == 0 || size > max_record_size) return false;
  record.resize(size);
  file.read(reinterpret_cast<char*>(record.data()), std::ssize(record));
  return !file.ignore(static_cast<std::streamsize>(-size % frame_alignment)).fail();
}

}  // namespace

LogPosition read_log_file(std::istream& file, LogPosition position) {
  for (Bytes bytes; read_record(file, bytes);) {
    const Message record = parse_message(bytes);
    const std::uint64_t type = record.numbers[1];
    const auto numbers = parse_message(record.bytes).numbers;
    // An entry replaces those from its index on, while a snapshot may be older than the last entry.
    if (type == entry_record_type && numbers[3] > 0)
      position = {.term = numbers[2], .index = numbers[3]};
    if (type == snapshot_record_type)
      position = std::max(position, {.term = numbers[2], .index = numbers[1]});
  }
  return position;
}

LogPosition read_log_position(const std::filesystem::path& wal_directory) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(wal_directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".wal") paths.insert(entry->path());
    // Only the newest file can be without an entry.
    if (paths.size() > 2) paths.erase(paths.begin());
  }
  LogPosition position;
  for (const std::filesystem::path& path : paths) {
    std::ifstream file(path, std::ios::binary);
    position = read_log_file(file, position);
  }
  return position;
}

}  // namespace voxcast
