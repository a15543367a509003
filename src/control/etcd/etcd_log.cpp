#include "control/etcd/etcd_log.h"

#include <algorithm>
#include <fstream>
#include <set>
#include <tuple>

#include <boost/crc.hpp>

#include "control/etcd/etcd_message.h"
#include "core/byte_writer.h"

// A log file is a sequence of frames, followed by zeros. A frame is a 64-bit header, a Protocol
// Buffers message (walpb.Record) and padding to a multiple of 8 bytes.
namespace voxcast {
namespace {

constexpr std::uint64_t record_size_mask = (1ULL << 56) - 1;
constexpr std::uint64_t max_record_size = 16 << 20;  // Above etcd's limit for a request.
constexpr std::uint64_t frame_alignment = 8;
constexpr std::uint64_t metadata_record_type = 1;
constexpr std::uint64_t entry_record_type = 2;
constexpr std::uint64_t state_record_type = 3;
constexpr std::uint64_t crc_record_type = 4;
constexpr std::uint64_t snapshot_record_type = 5;
constexpr std::size_t sector_size = 512;

using Crc32c = boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>;

bool read_record(std::istream& file, Bytes& record) {
  std::uint64_t header = 0;
  file.read(reinterpret_cast<char*>(&header), sizeof(header));
  const std::uint64_t size = header & record_size_mask;
  if (size == 0 || size > max_record_size) return false;
  record.resize(size);
  file.read(reinterpret_cast<char*>(record.data()), std::ssize(record));
  return !file.ignore(static_cast<std::streamsize>(-size % frame_alignment)).fail();
}

Crc32c resume_crc(std::uint64_t checksum) {
  std::uint32_t remainder = 0;
  for (int index = 0; index < 32; ++index) remainder = remainder << 1 | (~checksum >> index & 1);
  return Crc32c(remainder);
}

// A power cut leaves a sector of zeros in the last record, which etcd then drops.
bool is_torn(ByteSpan record, std::size_t offset) {
  for (std::size_t size = sector_size - offset % sector_size; !record.empty(); size = sector_size) {
    const ByteSpan part = record.first(std::min(size, record.size()));
    if (std::ranges::max(part) == 0) return true;
    record = record.subspan(part.size());
  }
  return false;
}

// Only the newest file can be without an entry.
std::set<std::filesystem::path> list_newest_files(const std::filesystem::path& wal_directory) {
  std::set<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(wal_directory, error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == ".wal") paths.insert(entry->path());
    if (paths.size() > 2) paths.erase(paths.begin());
  }
  return paths;
}

// Returns a message whose fields 1 and up are numbers.
Bytes serialize_numbers(std::initializer_list<std::uint64_t> numbers) {
  Bytes message;
  ByteWriter writer(message);
  for (std::uint64_t tag = 0; const std::uint64_t number : numbers) {
    writer.write_varint(tag += 8);
    writer.write_varint(number);
  }
  return message;
}

// crc is that of all earlier records.
void write_record(std::ostream& file, std::uint64_t type, ByteSpan data, Crc32c crc) {
  crc.process_bytes(data.data(), data.size());
  Bytes record = serialize_numbers({type, crc.checksum()});
  ByteWriter writer(record);
  writer.write_varint(3 * 8 + 2);
  writer.write_sized_bytes(data);
  const std::uint64_t padding_size = -record.size() % frame_alignment;
  const std::uint64_t header = record.size() | (padding_size > 0 ? (0x80 | padding_size) << 56 : 0);
  record.resize(record.size() + padding_size);
  file.write(reinterpret_cast<const char*>(&header), sizeof(header));
  file.write(reinterpret_cast<const char*>(record.data()), std::ssize(record));
}

}  // namespace

LogPosition read_log_file(std::istream& file, LogPosition position) {
  for (Bytes bytes; read_record(file, bytes);) {
    const EtcdMessage record = parse_etcd_message(bytes);
    const std::uint64_t type = record.numbers[1];
    const auto numbers = parse_etcd_message(record.bytes[3]).numbers;
    // An entry replaces those from its index on, while a snapshot may be older than the last entry.
    if (type == entry_record_type && numbers[3] > 0)
      position = {.term = numbers[2], .index = numbers[3]};
    if (type == snapshot_record_type)
      position = std::max(position, {.term = numbers[2], .index = numbers[1]});
  }
  return position;
}

LogPosition read_log_position(const std::filesystem::path& wal_directory) {
  LogPosition position;
  for (const std::filesystem::path& path : list_newest_files(wal_directory)) {
    std::ifstream file(path, std::ios::binary);
    position = read_log_file(file, position);
  }
  return position;
}

std::uint64_t read_current_term(const std::filesystem::path& wal_directory) {
  std::uint64_t term = 0;
  for (const std::filesystem::path& path : list_newest_files(wal_directory)) {
    std::ifstream file(path, std::ios::binary);
    for (Bytes bytes; read_record(file, bytes);) {
      const EtcdMessage record = parse_etcd_message(bytes);
      if (record.numbers[1] == state_record_type)
        term = parse_etcd_message(record.bytes[3]).numbers[1];
    }
  }
  return term;
}

Status commit_last_entry(const std::filesystem::path& wal_directory) {
  const std::set<std::filesystem::path> paths = list_newest_files(wal_directory);
  if (paths.empty()) return {};
  // Each file repeats the state after its first records.
  std::fstream file(*paths.rbegin(), std::ios::binary | std::ios::in | std::ios::out);
  Crc32c crc;
  std::uint64_t term = 0, vote = 0, commit_index = 0;
  std::streamoff end_offset = 0;
  for (Bytes bytes; read_record(file, bytes);) {
    end_offset += static_cast<std::streamoff>(sizeof(std::uint64_t) + bytes.size() +
                                              -bytes.size() % frame_alignment);
    const EtcdMessage record = parse_etcd_message(bytes);
    if (record.numbers[1] == crc_record_type) crc = resume_crc(record.numbers[2]);
    crc.process_bytes(record.bytes[3].data(), record.bytes[3].size());
    if (!record.is_valid || crc.checksum() != record.numbers[2]) return {};
    if (record.numbers[1] != state_record_type) continue;
    const auto numbers = parse_etcd_message(record.bytes[3]).numbers;
    std::tie(term, vote, commit_index) = std::tie(numbers[1], numbers[2], numbers[3]);
  }
  std::uint64_t next_header = 0;
  file.clear();
  file.seekg(end_offset).read(reinterpret_cast<char*>(&next_header), sizeof(next_header));
  const LogPosition position = read_log_position(wal_directory);
  if (term == 0 || next_header != 0 || commit_index >= position.index) return {};

  file.clear();
  write_record(file.seekp(end_offset), state_record_type,
               serialize_numbers({std::max(term, position.term), vote, position.index}), crc);
  if (file.flush()) return {};
  return make_error(ErrorCode::Unavailable, "cannot append to " + paths.rbegin()->string());
}

std::uint64_t read_cluster_id(const std::filesystem::path& wal_directory) {
  for (const std::filesystem::path& path : list_newest_files(wal_directory)) {
    std::ifstream file(path, std::ios::binary);
    for (Bytes bytes; read_record(file, bytes);) {
      const EtcdMessage record = parse_etcd_message(bytes);
      if (record.numbers[1] == metadata_record_type)
        return parse_etcd_message(record.bytes[3]).numbers[2];
    }
  }
  return 0;
}

// Each record has the CRC of all data so far. A file starts with that of the preceding files.
bool has_valid_checksums(std::istream& file) {
  Crc32c crc;
  std::size_t offset = sizeof(std::uint64_t);
  for (Bytes bytes; read_record(file, bytes);) {
    const EtcdMessage record = parse_etcd_message(bytes);
    if (record.numbers[1] == crc_record_type) crc = resume_crc(record.numbers[2]);
    crc.process_bytes(record.bytes[3].data(), record.bytes[3].size());
    if (!record.is_valid || crc.checksum() != record.numbers[2]) return is_torn(bytes, offset);
    offset += sizeof(std::uint64_t) + bytes.size() + -bytes.size() % frame_alignment;
  }
  // etcd gives a file its name only after it has synced the first records.
  return offset > sizeof(std::uint64_t);
}

Status verify_log(const std::filesystem::path& wal_directory) {
  for (const std::filesystem::path& path : list_newest_files(wal_directory)) {
    std::ifstream file(path, std::ios::binary);
    if (file && !has_valid_checksums(file))
      return make_error(ErrorCode::Corrupt, path.filename().string() + " fails its checksum");
  }
  return {};
}

}  // namespace voxcast
