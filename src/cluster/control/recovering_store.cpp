#include "cluster/control/recovering_store.h"

#include "cluster/control/control_routes.h"

namespace voxcast {

void RecoveringStore::execute_transaction(Transaction transaction, Callback callback) {
  if (!is_recovering_)
    return store_.execute_transaction(std::move(transaction), std::move(callback));
  store_.execute_transaction(
      {.deletes = {make_prefix_range(control_routes::archive_marker_prefix)}},
      [this, callback = std::move(callback)](TimePoint now,
                                             const Result<TransactionResult>& result) {
        if (result) is_recovering_ = false;
        callback(now, make_error(ErrorCode::Unavailable, "etcd is being recovered"));
      });
}

}  // namespace voxcast
