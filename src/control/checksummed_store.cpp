#include "control/checksummed_store.h"

#include <fmt/format.h>

#include "control/membership_json.h"
#include "control/value_checksum.h"

namespace voxcast {
namespace {

Status remove_checksums(TransactionResult& result) {
  for (std::vector<KeyValue>& entries : result.reads) {
    for (KeyValue& entry : entries) {
      const auto payload = verify_value_checksum(entry.key, entry.value);
      if (!payload) {
        return make_error(ErrorCode::Corrupt,
                          fmt::format("key {} has no valid checksum", quote_text(entry.key)));
      }
      entry.value = std::string(*payload);
    }
  }
  return {};
}

}  // namespace

ChecksummedStore::ChecksummedStore(KeyValueStore& store, NodeName node_name,
                                   std::size_t member_count,
                                   std::function<void(const Error&)> handle_damage)
    : store_(store),
      migration_(store, std::move(node_name), member_count),
      handle_damage_(std::move(handle_damage)) {}

void ChecksummedStore::execute_transaction(Transaction transaction, Callback callback) {
  for (KeyValue& put : transaction.puts) put.value = add_value_checksum(put.key, put.value);
  std::vector<KeyRange> reads = transaction.reads;
  store_.execute_transaction(
      std::move(transaction), [this, reads = std::move(reads), callback = std::move(callback)](
                                  TimePoint now, Result<TransactionResult> result) {
        if (const Status status = result ? remove_checksums(*result) : Status(); !status) {
          start_verification(reads);
          result = make_error(ErrorCode::Unavailable, "etcd: " + status.error().message);
        }
        callback(now, std::move(result));
      });
}

void ChecksummedStore::start_verification(std::vector<KeyRange> reads) {
  if (std::exchange(is_verifying_, true)) return;
  tasks_.start_task(migrate_and_verify(std::move(reads)), [this](const Status& status) {
    is_verifying_ = false;
    if (!status && status.error().code == ErrorCode::Corrupt) handle_damage_(status.error());
  });
}

Task<Status> ChecksummedStore::migrate_and_verify(std::vector<KeyRange> reads) {
  VOXCAST_CO_RETURN_IF_ERROR(co_await migration_.migrate_store());
  Result<TransactionResult> result = co_await store_.await_transaction({.reads = std::move(reads)});
  VOXCAST_CO_RETURN_IF_ERROR(result);
  co_return remove_checksums(*result);
}

}  // namespace voxcast
