#include "operator/command_confirmation.h"

#include <algorithm>
#include <map>
#include <set>

#include "control/control_routes.h"
#include "control/membership_follower.h"

namespace voxcast {
namespace {

// Of each region. Each round asks more, and many more if a relay has not answered.
constexpr std::size_t first_relay_count = 2, growth_factor = 2, timeout_growth_factor = 16;
constexpr Duration round_duration = control_routes::max_await_duration + 100ms;
constexpr Duration call_timeout = control_routes::max_await_duration + 1500ms;

}  // namespace

Task<Confirmation> confirm_command(HttpClient& client, TaskTimer& timer,
                                   const Membership& membership, std::vector<NodeRecord> nodes,
                                   CommandId id) {
  std::multimap<std::uint64_t, const NodeRecord*> unasked_nodes;
  for (const NodeRecord& node : nodes)
    unasked_nodes.emplace(compute_source_order(membership, node), &node);
  std::set<NodeName> confirmed_names, pending_names, awaited_names;
  std::set<NodeName> round_names;  // Those of awaited_names that this round has asked.
  TaskTimer::Callback end_round;
  const auto end_wait = [&](const NodeName& name) {
    if (awaited_names.erase(name) == 0) return;
    if ((round_names.erase(name) > 0 && round_names.empty()) || awaited_names.empty())
      timer.start_timer(0us, end_round);
  };
  TaskGroup calls;
  const auto ask_node = [&](const NodeRecord& node) {
    awaited_names.insert(node.name);
    round_names.insert(node.name);
    const HttpCall call{control_routes::await_command, serialize_fields(id), call_timeout};
    calls.start_task(call_node(client, node, call), [&](const Result<std::string>& body) {
      if (const auto names = parse_fields<std::vector<NodeName>>(body)) {
        confirmed_names.insert(node.name);
        confirmed_names.insert(names->begin(), names->end());
        for (const NodeName& name : *names) end_wait(name);
      } else if (names.error().code == ErrorCode::NotFound) {
        pending_names.insert(node.name);
      }
      end_wait(node.name);
    });
  };

  std::size_t max_count = first_relay_count;
  while (!unasked_nodes.empty() || !awaited_names.empty()) {
    Completion<Error> round = timer.sleep_for(round_duration);
    end_round = round.make_callback();
    std::map<std::string, std::size_t> counts_by_region;
    std::erase_if(unasked_nodes, [&](const auto& entry) {
      const NodeRecord& node = *entry.second;
      if (confirmed_names.contains(node.name)) return true;
      if (node.role == Role::Relay && ++counts_by_region[node.region] > max_count) return false;
      ask_node(node);
      return true;
    });
    if (!awaited_names.empty()) co_await round;
    const bool has_timed_out = !std::exchange(round_names, {}).empty();
    max_count =
        std::min(max_count * (has_timed_out ? timeout_growth_factor : growth_factor), nodes.size());
  }
  Confirmation confirmation;
  for (const NodeRecord& node : nodes) {
    if (confirmed_names.contains(node.name)) continue;
    (pending_names.contains(node.name) ? confirmation.pending_nodes
                                       : confirmation.unreachable_nodes)
        .push_back(node);
  }
  co_return confirmation;
}

}  // namespace voxcast
