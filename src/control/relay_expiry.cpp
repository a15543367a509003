#include "control/relay_expiry.h"

#include <algorithm>

namespace voxcast {
namespace {

constexpr Duration health_check_interval = 30s;

Task<std::vector<Result<std::string>>> check_health(HttpClient& client, TaskTimer& timer,
                                                    const std::vector<NodeRecord>& nodes) {
  std::vector<Task<Result<std::string>>> checks;
  checks.reserve(nodes.size());
  for (const NodeRecord& node : nodes) checks.push_back(call_node(client, node, {"/health"}));
  return gather_results(timer, std::move(checks));
}

}  // namespace

Task<Status> remove_expired_relays(HttpClient& client, TaskTimer& timer,
                                   std::function<std::vector<NodeRecord>()> list_relays,
                                   std::function<std::vector<NodeRecord>()> list_encoders,
                                   std::function<Task<Status>(NodeName)> remove_node) {
  std::map<NodeName, int> failure_counts;
  while (true) {
    co_await timer.sleep_for(health_check_interval);
    const std::vector<NodeRecord> relays = list_relays();
    const auto answers = co_await check_health(client, timer, relays);
    const std::vector<NodeRecord> encoders =
        relays.empty() ? std::vector<NodeRecord>() : list_encoders();
    const auto encoder_answers = co_await check_health(client, timer, encoders);
    const bool may_remove = std::ranges::all_of(encoder_answers, &Result<std::string>::has_value);
    std::map<NodeName, int> previous_counts = std::exchange(failure_counts, {});
    for (std::size_t index = 0; index < relays.size(); ++index) {
      const NodeName& name = relays[index].name;
      if (answers[index]) continue;
      failure_counts[name] = previous_counts[name] + 1;
      // A failed removal is repeated after the next check.
      if (may_remove && previous_counts[name] * health_check_interval >= relay_expiry_timeout)
        std::ignore = co_await remove_node(name);
    }
  }
}

}  // namespace voxcast
