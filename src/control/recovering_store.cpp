#include "control/recovering_store.h"

#include "control/control_routes.h"
#include "control/store_keys.h"

namespace voxcast {

void RecoveringStore::execute_transaction(Transaction transaction, Callback callback) {
  if (new_store_id_.empty())
    return store_.execute_transaction(std::move(transaction), std::move(callback));
  const Callback finish_recovery = [this, callback = std::move(callback)](
                                       TimePoint now, const Result<TransactionResult>& result) {
    if (result) new_store_id_.clear();
    callback(now, make_error(ErrorCode::Unavailable, "etcd is being recovered"));
  };
  store_.execute_transaction({.deletes = {make_prefix_range(control_routes::archive_marker_prefix)},
                              .reads = {{store_keys::store_id_key}}},
                             [this, finish_recovery, store_id = new_store_id_](
                                 TimePoint now, const Result<TransactionResult>& result) {
                               if (!result || result->reads[0].empty())
                                 return finish_recovery(now, result);
                               store_.execute_transaction(
                                   {.puts = {{store_keys::store_id_key, store_id}}},
                                   finish_recovery);
                             });
}

}  // namespace voxcast
