#include "control/etcd/etcd_database.h"

#include <endian.h>
#include <unistd.h>

#include <set>

#include <fmt/format.h>

#include "control/etcd/etcd_log.h"
#include "control/etcd/etcd_message.h"
#include "control/membership_json.h"
#include "control/store_keys.h"
#include "control/value_checksum.h"
#include "runtime/file.h"

// A bbolt file has two meta pages, the newer of which points to a B+ tree of buckets. Each bucket
// is a tree too. etcd's bucket "key" maps each revision to an mvccpb.KeyValue message.
namespace voxcast {
namespace {

constexpr std::size_t page_header_size = 16;
constexpr std::size_t element_size = 16;
constexpr std::size_t meta_size = 56;  // Without its checksum.
constexpr std::uint32_t supported_version = 2;
constexpr std::uint16_t branch_page_type = 1;
constexpr std::uint16_t leaf_page_type = 2;
constexpr int max_tree_depth = 16;
// The key of a deletion has one more byte.
constexpr std::size_t put_revision_size = 17;

struct Meta {
  std::uint32_t version = 0;
  std::uint32_t page_size = 0;
  std::uint64_t root_page_id = 0;
  std::uint64_t transaction_id = 0;
};

std::uint64_t compute_fnv1a(ByteSpan bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const std::uint8_t byte : bytes) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

std::optional<Meta> parse_meta(ByteSpan contents, std::size_t offset) {
  ByteReader page(contents);
  page.read_bytes(offset + page_header_size);
  const ByteSpan fields = page.read_bytes(meta_size);
  if (page.read<std::uint64_t>() != compute_fnv1a(fields)) return std::nullopt;
  ByteReader reader(fields);
  Meta meta;
  reader.read<std::uint32_t>();  // Magic.
  meta.version = reader.read<std::uint32_t>();
  meta.page_size = reader.read<std::uint32_t>();
  reader.read<std::uint32_t>();  // Flags.
  meta.root_page_id = reader.read<std::uint64_t>();
  reader.read_bytes(3 * sizeof(std::uint64_t));  // Sequence number, free list and page count.
  meta.transaction_id = reader.read<std::uint64_t>();
  return meta.page_size > 0 ? std::optional(meta) : std::nullopt;
}

Error make_page_error(std::uint64_t page_id) {
  return make_error(ErrorCode::Corrupt, fmt::format("page {} of the database is invalid", page_id));
}

class TreeVerifier {
 public:
  enum class Tree { Buckets, Revisions, Other };

  TreeVerifier(ByteSpan contents, std::size_t page_size)
      : contents_(contents), page_size_(page_size) {}

  Status verify_page(std::uint64_t page_id, Tree tree, int depth) {
    if (page_id >= contents_.size() / page_size_ || !visited_page_ids_.insert(page_id).second)
      return make_page_error(page_id);
    return verify_elements(contents_.subspan(page_id * page_size_), page_id, tree, depth);
  }

 private:
  // The keys and values follow the table of elements without a gap.
  Status verify_elements(ByteSpan page, std::uint64_t page_id, Tree tree, int depth) {
    ByteReader data(page);
    const auto stored_id = data.read<std::uint64_t>();
    const auto type = data.read<std::uint16_t>();
    const std::size_t count = data.read<std::uint16_t>();
    data.read<std::uint32_t>();  // The number of overflow pages.
    ByteReader table(data.read_bytes(count * element_size));
    const bool is_leaf = type == leaf_page_type;
    if (data.has_failed() || stored_id != page_id || (!is_leaf && type != branch_page_type) ||
        depth > max_tree_depth)
      return make_page_error(page_id);

    for (std::size_t index = 0; index < count; ++index) {
      const bool is_bucket = is_leaf && table.read<std::uint32_t>() != 0;
      const std::size_t offset =
          page_header_size + index * element_size + table.read<std::uint32_t>();
      const bool is_contiguous = offset == page.size() - data.get_remaining_size();
      const ByteSpan key = data.read_bytes(table.read<std::uint32_t>());
      const ByteSpan value = data.read_bytes(is_leaf ? table.read<std::uint32_t>() : 0);
      if (!is_contiguous || data.has_failed() || is_bucket != (is_leaf && tree == Tree::Buckets))
        return make_page_error(page_id);
      if (!is_leaf) {
        VOXCAST_RETURN_IF_ERROR(verify_page(table.read<std::uint64_t>(), tree, depth + 1));
      } else if (is_bucket) {
        VOXCAST_RETURN_IF_ERROR(verify_bucket(as_string_view(key), value, depth + 1));
      } else if (tree == Tree::Revisions) {
        VOXCAST_RETURN_IF_ERROR(verify_revision(key, parse_etcd_message(value)));
      }
    }
    return {};
  }

  // A small bucket has no root page: its only leaf follows its header.
  Status verify_bucket(std::string_view name, ByteSpan value, int depth) {
    ByteReader reader(value);
    const auto root_page_id = reader.read<std::uint64_t>();
    reader.read<std::uint64_t>();  // Sequence number.
    const Tree tree = name == "key" ? Tree::Revisions : Tree::Other;
    if (root_page_id != 0) return verify_page(root_page_id, tree, depth);
    return verify_elements(reader.read_bytes(reader.get_remaining_size()), 0, tree, depth);
  }

  // Called in the order of the revisions. Those of release 0.1 precede the migrated store id.
  Status verify_revision(ByteSpan revision, const EtcdMessage& entry) {
    const std::string_view key = as_string_view(entry.bytes[1]);
    const std::string_view value = as_string_view(entry.bytes[5]);
    const std::uint64_t number = be64toh(ByteReader(revision).read<std::uint64_t>());
    const bool has_valid_checksum = verify_value_checksum(key, value).has_value();
    const bool is_legacy = !requires_checksums_ && !has_checksum_magic(value);
    requires_checksums_ |= has_valid_checksum && key == store_keys::store_id_key;
    const bool is_valid_put = entry.numbers[3] == number && (has_valid_checksum || is_legacy);
    if (entry.is_valid && (is_valid_put || revision.size() > put_revision_size)) return {};
    return make_error(ErrorCode::Corrupt, fmt::format("revision {} of key {} fails its checksum",
                                                      number, quote_text(key)));
  }

  ByteSpan contents_;
  std::size_t page_size_;
  std::set<std::uint64_t> visited_page_ids_;
  bool requires_checksums_ = false;
};

}  // namespace

bool has_snapshot(const std::filesystem::path& member_directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(member_directory / "snap", error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().extension() == ".snap") return true;
  }
  return false;
}

Status verify_database(ByteSpan contents) {
  std::optional<Meta> meta = parse_meta(contents, 0);
  const std::optional<Meta> second = parse_meta(contents, meta ? meta->page_size : getpagesize());
  if (second && (!meta || second->transaction_id > meta->transaction_id)) meta = second;
  if (!meta) return make_page_error(0);
  if (meta->version != supported_version) return {};
  return TreeVerifier(contents, meta->page_size)
      .verify_page(meta->root_page_id, TreeVerifier::Tree::Buckets, 0);
}

Status verify_member_directory(const std::filesystem::path& member_directory) {
  VOXCAST_RETURN_IF_ERROR(verify_log(member_directory / "wal"));
  const Result<Bytes> contents = read_file(member_directory / "snap" / "db");
  if (contents && !contents->empty()) return verify_database(*contents);
  const bool is_missing = contents || contents.error().code == ErrorCode::NotFound;
  if (is_missing && has_snapshot(member_directory))
    return make_error(ErrorCode::Corrupt, "the database is missing or empty");
  return {};
}

}  // namespace voxcast
