#pragma once

#include "cluster/http_call.h"
#include "cluster/key_value_store.h"

namespace voxcast {

// A control node's access to its own etcd member, through the JSON gateway of the v3 API.
class EtcdStore : public KeyValueStore {
 public:
  // etcd_address must outlive this, and may change between transactions.
  EtcdStore(HttpClient& client, const Address& etcd_address);

  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  HttpClient& client_;
  const Address& etcd_address_;
};

}  // namespace voxcast
