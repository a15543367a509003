#include "node/operator/ticket_control.h"

#include <fmt/core.h>

#include "cluster/control/control_routes.h"
#include "cluster/control/revocations.h"

namespace voxcast {

Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<std::string> ids) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_ticket_ids(ids));
  const HttpCall call{control_routes::revoke_tickets, format_ticket_ids(ids)};
  // First, since it selects the control node that receives the change.
  const Result<Membership> membership = co_await client.fetch_membership();
  const Status stored = co_await client.change_membership(call.target, call.body);
  if (!stored && stored.error().code == ErrorCode::InvalidInput) co_return stored.error();

  std::vector<NodeRecord> nodes;
  if (membership) {
    nodes = membership->nodes;
  } else {
    nodes = co_await client.fetch_cached_nodes();
  }
  std::erase_if(nodes, [](const NodeRecord& node) {
    return node.role != Role::Relay && node.role != Role::Encoder;
  });
  std::vector<Task<Result<std::string>>> calls;
  calls.reserve(nodes.size());
  for (const NodeRecord& node : nodes)
    calls.push_back(call_node(client.get_http_client(), node, call));
  const auto answers = co_await gather_results(client.get_timer(), std::move(calls), {});
  std::vector<NodeName> unreachable_relays;
  std::size_t relay_count = 0;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (nodes[index].role != Role::Relay) continue;
    ++relay_count;
    if (!answers[index]) unreachable_relays.push_back(nodes[index].name);
  }
  if (stored) co_return unreachable_relays;
  co_return make_error(
      stored.error().code,
      fmt::format("the revocation is in force on {} of {} relays, but etcd has not stored it; "
                  "repeat the command once it is back ({})",
                  relay_count - unreachable_relays.size(), relay_count, stored.error().message));
}

}  // namespace voxcast
