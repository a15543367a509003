#pragma once

#include <deque>
#include <map>
#include <vector>

#include "cluster/key_value_store.h"
#include "transport/http.h"

namespace voxcast {

// An archive node's access to its part of etcd. A failure moves it on to the next control node.
// It must outlive the callbacks of client.
class RemoteStore : public KeyValueStore {
 public:
  RemoteStore(HttpClient& client, std::vector<Address> control_addresses);

  void execute_transaction(Transaction transaction, Callback callback) override;

 private:
  void send_queued_transactions();
  void handle_response(TimePoint now, const Result<HttpResponse>& response, std::size_t used_index,
                       const Callback& callback);

  HttpClient& client_;
  std::vector<Address> control_addresses_;
  std::size_t address_index_ = 0;
  // A slow start: 1 after a failure, plus 1 for each success. Each concurrent transaction needs a
  // TLS connection to the control node and one to etcd, and a burst of handshakes can make a busy
  // node time out again.
  std::size_t max_in_flight_count_ = 1;
  std::map<std::size_t, std::size_t> in_flight_counts_;  // By address index.
  std::deque<std::pair<Transaction, Callback>> queue_;
};

}  // namespace voxcast
