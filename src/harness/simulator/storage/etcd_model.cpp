#include "harness/simulator/storage/etcd_model.h"

#include "harness/simulator/heap.h"

namespace voxcast::simulation {
namespace {

constexpr UniformRange election_duration_s{0.2, 1.8};
constexpr UniformRange response_delay_ms{1, 5};  // A Raft round with its fsync.
constexpr Duration request_timeout = 1s;         // That of EtcdStore.
constexpr double late_commit_probability = 0.5;  // Of a request that has timed out.

}  // namespace

EtcdModel::EtcdModel(Kernel& kernel, const Fabric& fabric)
    : Host(kernel), fabric_(fabric), random_(Random(fabric.plan.seed).derive_stream("etcd")) {
  for (const int node_index : fabric.plan.get_node_indices(Role::Control)) {
    members_[node_index] = {};
  }
}

void EtcdModel::submit_transaction(Endpoint& member, Transaction transaction,
                                   KeyValueStore::Callback callback) {
  Request request{&member, member.get_run_index(), std::move(transaction), std::move(callback)};
  member.machine.post_task(
      *this, member.machine.get_time(),
      [this, request = std::move(request)]() mutable { accept_request(std::move(request)); });
}

void EtcdModel::set_member_running(int node_index, bool is_running) {
  members_.at(node_index).is_running = is_running;
  update_leader();
}

void EtcdModel::erase_member_disk(int node_index) {
  stop_member(node_index);
  members_.at(node_index).has_data = false;
  if (std::ranges::any_of(members_, [](const auto& entry) { return entry.second.has_data; })) {
    return;
  }
  // Members that are all empty form a new cluster.
  entries_.clear();
  requests_.clear();
  revision_ = 1;
  for (auto& [index, member] : members_) member.has_data = true;
}

void EtcdModel::update_leader() {
  for (auto& [node_index, member] : members_) {
    member.has_vote |= member.has_data && std::ranges::all_of(members_, [&](const auto& entry) {
                         return are_connected(node_index, entry.first);
                       });
  }
  if (!leader_ || !has_quorum(*leader_)) {
    std::vector<int> candidates;
    for (const auto& [node_index, member] : members_) {
      if (has_quorum(node_index)) candidates.push_back(node_index);
    }
    leader_.reset();
    if (candidates.empty()) return;
    leader_ = candidates[random_.draw_index(candidates.size())];
    election_end_time_ = get_time() + from_seconds(draw_value(random_, election_duration_s));
  }
  post_task(*this, election_end_time_, [this] { serve_requests(); });
}

std::size_t EtcdModel::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& entry : entries_) {
    size += get_map_node_size(entry) + 2 * get_string_block_size(entry.first) +
            get_string_block_size(entry.second.value);
  }
  return size;
}

bool EtcdModel::are_connected(int node_index, int other_node_index) const {
  return members_.at(node_index).is_running && members_.at(other_node_index).is_running &&
         !fabric_.faults.is_blocked(node_index, other_node_index) &&
         !fabric_.faults.is_blocked(other_node_index, node_index);
}

bool EtcdModel::has_quorum(int node_index) const {
  const auto vote_count = std::ranges::count_if(members_, [&](const auto& entry) {
    return entry.second.has_vote && are_connected(node_index, entry.first);
  });
  return members_.at(node_index).has_vote && 2 * vote_count > std::ssize(members_);
}

void EtcdModel::accept_request(Request request) {
  const std::uint64_t id = ++last_request_id_;
  requests_.emplace(id, std::move(request));
  serve_requests();
  if (!requests_.contains(id)) return;
  post_task(*this, get_time() + request_timeout, [this, id] {
    const auto entry = requests_.find(id);
    if (entry == requests_.end()) return;
    answer_request(entry->second, make_error(ErrorCode::Timeout, "etcd request timed out"));
    if (!random_.draw_bernoulli(late_commit_probability)) requests_.erase(entry);
  });
}

void EtcdModel::serve_requests() {
  if (!leader_ || get_time() < election_end_time_) return;
  for (auto& [node_index, member] : members_) {
    if (are_connected(node_index, *leader_)) member.has_data = member.has_vote = true;
  }
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    Request& request = entry->second;
    const bool is_served = are_connected(request.member->identity.node_index, *leader_);
    if (is_served) answer_request(request, apply_transaction(request.transaction));
    entry = is_served ? requests_.erase(entry) : std::next(entry);
  }
}

void EtcdModel::answer_request(Request& request, Result<TransactionResult> result) {
  if (!request.callback) return;
  Endpoint& member = *request.member;
  const RunTime time = get_time() + from_milliseconds(draw_value(random_, response_delay_ms));
  member.post_input(
      *this, time,
      [&member, run_index = request.run_index, callback = std::exchange(request.callback, nullptr),
       result = std::move(result)] {
        if (member.get_run_index() == run_index) callback(member.machine.get_local_time(), result);
      });
}

TransactionResult EtcdModel::apply_transaction(const Transaction& transaction) {
  TransactionResult result;
  result.has_succeeded = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
    const auto entry = entries_.find(condition.key);
    return condition.expected_revision == (entry == entries_.end() ? 0 : entry->second.revision);
  });
  if (result.has_succeeded) {
    bool has_changed = !transaction.puts.empty();
    for (const KeyValue& put : transaction.puts) {
      entries_[put.key] = {put.key, put.value, revision_ + 1};
    }
    for (const KeyRange& range : transaction.deletes) {
      for (const KeyValue& entry : read_range(range)) has_changed |= entries_.erase(entry.key) > 0;
    }
    revision_ += has_changed;
  }
  result.revision = revision_;
  for (const KeyRange& range : transaction.reads) result.reads.push_back(read_range(range));
  return result;
}

std::vector<KeyValue> EtcdModel::read_range(const KeyRange& range) const {
  auto begin = entries_.lower_bound(range.begin);
  auto end = range.end.empty() ? entries_.upper_bound(range.begin)
                               : entries_.lower_bound(std::max(range.begin, range.end));
  std::vector<KeyValue> values;
  while (begin != end && (range.limit == 0 || std::ssize(values) < range.limit)) {
    values.push_back((range.is_descending ? --end : begin++)->second);
  }
  return values;
}

}  // namespace voxcast::simulation
