#include "cluster/control/relay_expiry.h"

namespace voxcast {
namespace {

constexpr Duration health_check_interval = 30s;

}  // namespace

Task<Status> remove_expired_relays(HttpClient& client, TaskTimer& timer,
                                   std::function<std::vector<NodeRecord>()> list_relays,
                                   std::function<Task<Status>(NodeName)> remove_node) {
  std::map<NodeName, int> failure_counts;
  while (true) {
    co_await timer.sleep_for(health_check_interval);
    const std::vector<NodeRecord> relays = list_relays();
    std::vector<Task<Result<std::string>>> checks;
    checks.reserve(relays.size());
    for (const NodeRecord& relay : relays) checks.push_back(call_node(client, relay, {"/health"}));
    const auto answers = co_await gather_results(timer, std::move(checks));
    std::map<NodeName, int> previous_counts = std::exchange(failure_counts, {});
    for (std::size_t index = 0; index < relays.size(); ++index) {
      const NodeName& name = relays[index].name;
      if (answers[index]) continue;
      failure_counts[name] = previous_counts[name] + 1;
      // A failed removal is repeated after the next check.
      if (previous_counts[name] * health_check_interval >= relay_expiry_timeout)
        std::ignore = co_await remove_node(name);
    }
  }
}

}  // namespace voxcast
