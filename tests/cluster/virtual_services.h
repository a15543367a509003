#pragma once

#include <algorithm>
#include <map>

#include "cluster/key_value_store.h"
#include "core/random.h"
#include "core/task_timer.h"
#include "transport/http.h"

// A key-value store and an HTTP network in virtual time, with seeded random delays.
namespace voxcast::testing_services {

class VirtualClock {
 public:
  explicit VirtualClock(std::uint64_t seed = 1) : random(seed) {}

  void run_after(Duration delay, std::function<void()> action) {
    timer_.start_timer(delay, [action = std::move(action)](TimePoint, const Error&) { action(); });
  }

  void run_soon(std::function<void()> action) {
    run_after(from_milliseconds(random.draw_uniform(0.1, 8)), std::move(action));
  }

  void advance_by(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now = std::clamp(get_next_timeout(), now, end);
      timer_.handle_timeout(now);
      for (StateMachine* machine : machines) machine->handle_timeout(now);
    }
  }

  template <typename Outcome>
  Outcome wait_for_callback(auto start_operation) {
    std::optional<Outcome> outcome;
    start_operation([&](TimePoint, Outcome result) { outcome = std::move(result); });
    while (!outcome) advance_by(1ms);
    return std::move(*outcome);
  }

  TimePoint now;
  Random random;
  std::vector<StateMachine*> machines;

 private:
  TimePoint get_next_timeout() const {
    TimePoint timeout = timer_.get_next_timeout();
    for (const StateMachine* machine : machines)
      timeout = std::min(timeout, machine->get_next_timeout());
    return timeout;
  }

  TaskTimer timer_;
};

class MemoryStore : public KeyValueStore {
 public:
  explicit MemoryStore(VirtualClock& clock) : clock_(clock) {}

  // An outage that starts after the request has arrived loses only the response.
  void execute_transaction(Transaction transaction, Callback callback) override {
    clock_.run_soon([=, this] {
      const Error outage = make_error(ErrorCode::Unavailable, "the store is down");
      const Result<TransactionResult> result =
          is_available ? Result(apply_transaction(transaction)) : outage;
      clock_.run_soon([=, this] { callback(clock_.now, is_available ? result : outage); });
    });
  }

  bool is_available = true;
  std::map<std::string, KeyValue> entries;
  std::int64_t revision = 1;
  std::size_t read_entry_count = 0;

 private:
  auto find_range(const KeyRange& range) {
    return std::pair(entries.lower_bound(range.begin), range.end.empty()
                                                           ? entries.upper_bound(range.begin)
                                                           : entries.lower_bound(range.end));
  }

  TransactionResult apply_transaction(const Transaction& transaction) {
    TransactionResult result;
    result.has_succeeded =
        std::ranges::all_of(transaction.conditions, [this](const auto& condition) {
          return (entries.contains(condition.key) ? entries[condition.key].revision : 0) ==
                 condition.expected_revision;
        });
    if (result.has_succeeded && transaction.puts.size() + transaction.deletes.size() > 0) {
      ++revision;
      for (const KeyValue& put : transaction.puts)
        entries[put.key] = {put.key, put.value, revision};
      for (const KeyRange& range : transaction.deletes)
        entries.erase(find_range(range).first, find_range(range).second);
    }
    for (const KeyRange& range : transaction.reads) {
      std::vector<KeyValue>& values = result.reads.emplace_back();
      auto [first, end] = find_range(range);
      while (first != end && (range.limit == 0 || std::ssize(values) < range.limit))
        values.push_back((range.is_descending ? --end : first++)->second);
      read_entry_count += values.size();
    }
    result.revision = revision;
    return result;
  }

  VirtualClock& clock_;
};

// Servers are addressed by host name. A client or server that is not in servers is cut off.
class VirtualHttpClient : public HttpClient {
 public:
  using Servers = std::map<std::string, HttpHandler>;

  VirtualHttpClient(VirtualClock& clock, const Servers& servers, Role role, NodeName name)
      : clock_(clock), servers_(servers), role_(role), name_(std::move(name)) {}

  void send_request(const Address& address, Role /*role*/, HttpRequest request, Duration timeout,
                    Callback callback) override {
    request.peer_role = role_;
    request.peer_name = name_;
    const auto finish = [this, pending = std::make_shared<Callback>(std::move(callback))](
                            Result<HttpResponse> response) {
      if (*pending) std::exchange(*pending, nullptr)(clock_.now, std::move(response));
    };
    const auto is_connected = [this, address] {
      return servers_.contains(address.host) &&
             (role_ != Role::Archive || servers_.contains(name_));
    };
    clock_.run_after(timeout, [=] { finish(make_error(ErrorCode::Timeout, "timed out")); });
    clock_.run_soon([=, this] {
      if (!is_connected()) return;
      if (const Status status = check_server_name(address.host, request.server_name); !status)
        return finish(status.error());
      servers_.at(address.host)(clock_.now, request, [=, this](const HttpResponse& response) {
        if (is_connected()) clock_.run_soon([=] { finish(response); });
      });
    });
  }

 private:
  VirtualClock& clock_;
  const Servers& servers_;
  Role role_;
  NodeName name_;
};

}  // namespace voxcast::testing_services
