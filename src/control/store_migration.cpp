#include "control/store_migration.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "control/control_routes.h"
#include "control/membership_json.h"
#include "control/store_keys.h"
#include "control/value_checksum.h"

namespace voxcast {
namespace {

using namespace store_keys;

const std::string digest_prefix = "/voxcast/migration/";
// As release 0.1 named them.
const std::string segment_prefix = "/voxcast/archive/segments/";
const std::string deleted_show_prefix = "/voxcast/archive/deleted/";

// About 10 s of retries, after which the silent control nodes count as lost.
constexpr int max_comparison_count = 100;
constexpr std::size_t max_put_count = 100;  // Below the store's limit for one transaction.

bool is_legacy_store_id(std::string_view value) {
  return !value.empty() && value.find_first_not_of("0123456789") == std::string_view::npos;
}

template <typename Record>
bool matches_key(const std::string& prefix, const KeyValue& entry) {
  if (!entry.key.starts_with(prefix)) return true;
  const Result<Record> record = parse_membership_json<Record>(entry.value);
  return record && prefix + record->name == entry.key;
}

// Removes the checksums that a concurrent or interrupted migration has added. The digest omits node
// records, which each node corrects by itself.
Result<std::string> validate_entries(std::vector<KeyValue>& entries) {
  std::string digest;
  for (KeyValue& entry : entries) {
    entry.value = std::string(verify_value_checksum(entry.key, entry.value).value_or(entry.value));
    if (!matches_key<NodeRecord>(node_prefix, entry) ||
        !matches_key<StageRecord>(stage_prefix, entry))
      return make_error(ErrorCode::Corrupt,
                        fmt::format("key {} has an invalid value", quote_text(entry.key)));
    if (!entry.key.starts_with(node_prefix))
      digest = make_value_header(digest + entry.key, entry.value);
  }
  return digest;
}

Task<Result<TransactionResult>> apply_transaction(KeyValueStore& store, Transaction transaction) {
  Result<TransactionResult> result = co_await store.await_transaction(std::move(transaction));
  if (result && !result->has_succeeded)
    co_return make_error(ErrorCode::Conflict, "etcd was changed during its migration");
  co_return result;
}

}  // namespace

StoreMigration::StoreMigration(KeyValueStore& store, NodeName node_name, std::size_t member_count)
    : store_(store), node_name_(std::move(node_name)), member_count_(member_count) {}

Task<Status> StoreMigration::migrate_store() {
  auto stored =
      co_await store_.await_transaction({.reads = {{store_id_key},
                                                   make_prefix_range(deleted_show_prefix),
                                                   make_prefix_range(membership_prefix)}});
  VOXCAST_CO_RETURN_IF_ERROR(stored);
  if (stored->reads[0].empty() || !is_legacy_store_id(stored->reads[0][0].value))
    co_return Status();
  const KeyValue store_id = stored->reads[0][0];
  const Transaction::Condition is_unmigrated{store_id.key, store_id.revision};

  std::vector<KeyValue> entries = std::move(stored->reads[1]);
  std::ranges::move(stored->reads[2], std::back_inserter(entries));
  const Result<std::string> digest = validate_entries(entries);
  VOXCAST_CO_RETURN_IF_ERROR(digest);
  VOXCAST_CO_RETURN_IF_ERROR(co_await compare_with_other_members(*digest, is_unmigrated));

  Transaction batch{.conditions = {is_unmigrated}};
  for (const auto& [key, value, revision] : entries) {
    if (key == store_id_key) continue;
    batch.conditions.push_back({key, revision});
    batch.puts.push_back({key, add_value_checksum(key, value)});
    if (batch.puts.size() < max_put_count) continue;
    VOXCAST_CO_RETURN_IF_ERROR(co_await apply_transaction(store_, batch));
    batch = {.conditions = {is_unmigrated}};
  }
  batch.puts.push_back({store_id.key, add_value_checksum(store_id.key, store_id.value)});
  batch.deletes = {make_prefix_range(segment_prefix), make_prefix_range(digest_prefix),
                   make_prefix_range(control_routes::archive_marker_prefix)};
  VOXCAST_CO_RETURN_IF_ERROR(co_await apply_transaction(store_, std::move(batch)));
  co_return Status();
}

Task<Status> StoreMigration::compare_with_other_members(std::string digest,
                                                        Transaction::Condition is_unmigrated) {
  const std::string key = digest_prefix + node_name_;
  const auto result =
      co_await apply_transaction(store_, {.conditions = {std::move(is_unmigrated)},
                                          .puts = {{key, add_value_checksum(key, digest)}},
                                          .reads = {make_prefix_range(digest_prefix)}});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  std::map<std::string_view, std::size_t> member_counts;
  for (const KeyValue& entry : result->reads[0]) {
    const auto other_digest = verify_value_checksum(entry.key, entry.value);
    if (!other_digest || ++member_counts[*other_digest] <= member_count_ / 2) continue;
    if (*other_digest == digest) co_return Status();
    co_return make_error(ErrorCode::Corrupt, "its values differ from those of the other members");
  }
  if (++comparison_count_ >= max_comparison_count) co_return Status();
  co_return make_error(ErrorCode::Unavailable, "the control nodes are comparing their etcd data");
}

}  // namespace voxcast
