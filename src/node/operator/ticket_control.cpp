#include "node/operator/ticket_control.h"

#include <fmt/core.h>

#include "cluster/control/control_routes.h"
#include "cluster/control/revocations.h"

namespace voxcast {

Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<std::string> ids) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_ticket_ids(ids));
  const HttpCall call{control_routes::revoke_tickets, format_ticket_ids(ids)};
  TaskGroup tasks;
  tasks.start_task(client.get_http_client().refresh_routes());
  const Status stored = co_await client.change_membership(call.target, call.body);
  if (!stored && stored.error().code == ErrorCode::InvalidInput) co_return stored.error();

  std::vector<const NodeConfig*> nodes;
  std::vector<Task<Result<std::string>>> calls;
  for (const NodeConfig& node : client.get_config().nodes) {
    if (node.role != Role::Relay && node.role != Role::Encoder) continue;
    nodes.push_back(&node);
    calls.push_back(
        call_node(client.get_http_client(), node.get_advertised_address(), node.role, call));
  }
  const auto answers = co_await gather_results(client.get_timer(), std::move(calls), {});
  std::vector<NodeName> silent_relays;
  std::size_t relay_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index]->role != Role::Relay) continue;
    ++relay_count;
    if (!answers[index]) silent_relays.push_back(nodes[index]->name);
  }
  if (stored) co_return silent_relays;
  co_return make_error(
      stored.error().code,
      fmt::format("the revocation is in force on {} of {} relays, but etcd has not stored it; "
                  "repeat the command once it is back ({})",
                  relay_count - silent_relays.size(), relay_count, stored.error().message));
}

}  // namespace voxcast
