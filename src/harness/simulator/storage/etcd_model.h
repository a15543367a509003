#pragma once

#include "cluster/key_value_store.h"
#include "harness/simulator/network/endpoint.h"

namespace voxcast::simulation {

// An etcd cluster as its clients see it: one linearizable store that answers through a member only
// while that member can reach a leader with a quorum. Raft itself is not simulated.
class EtcdModel : public Host {
 public:
  // The members are the plan's control nodes.
  EtcdModel(Kernel& kernel, const Fabric& fabric);

  // Called on the machine of member, a control node.
  void submit_transaction(Endpoint& member, Transaction transaction,
                          KeyValueStore::Callback callback);

  void set_member_running(int node_index, bool is_running);
  void stop_member(int node_index) { members_.at(node_index).has_vote = false; }
  void erase_member_disk(int node_index);
  // Call after a change of the network's faults.
  void update_leader();
  std::size_t get_memory_size() const;

 private:
  struct Member {
    bool is_running = false;
    bool has_data = true;
    // As with EtcdJoiner, a restarted member votes once it reaches a leader or both other members.
    bool has_vote = true;
  };
  struct Request {
    Endpoint* member;
    std::uint32_t run_index;
    Transaction transaction;
    KeyValueStore::Callback callback;  // Empty once it has been answered.
  };

  bool are_connected(int node_index, int other_node_index) const;
  bool has_quorum(int node_index) const;
  void accept_request(Request request);
  void serve_requests();
  void answer_request(Request& request, Result<TransactionResult> result);
  TransactionResult apply_transaction(const Transaction& transaction);
  std::vector<KeyValue> read_range(const KeyRange& range) const;

  const Fabric& fabric_;
  Random random_;
  std::map<int, Member> members_;  // By node index.
  std::optional<int> leader_;
  RunTime election_end_time_{};
  std::map<std::uint64_t, Request> requests_;
  std::uint64_t last_request_id_ = 0;
  std::map<std::string, KeyValue> entries_;
  std::int64_t revision_ = 1;
};

// The connection of a control node's process to its own etcd member.
class SimulatedStore : public KeyValueStore {
 public:
  SimulatedStore(EtcdModel& etcd, Endpoint& member) : etcd_(etcd), member_(member) {}

  void execute_transaction(Transaction transaction, Callback callback) override {
    etcd_.submit_transaction(member_, std::move(transaction), std::move(callback));
  }

 private:
  EtcdModel& etcd_;
  Endpoint& member_;
};

}  // namespace voxcast::simulation
