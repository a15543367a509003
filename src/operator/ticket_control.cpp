#include "operator/ticket_control.h"

#include <set>

#include <fmt/core.h>

#include "control/control_routes.h"
#include "control/revocations.h"
#include "control/signed_snapshot.h"
#include "security/node_signature.h"

namespace voxcast {

Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<std::string> ids) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_ticket_ids(ids));
  const HttpCall call{control_routes::revoke_tickets, format_ticket_ids(ids)};
  const std::set unique_ids(ids.begin(), ids.end());
  const Result<std::string> signed_text = format_signed_snapshot(
      {.membership = {.revoked_tickets = {unique_ids.begin(), unique_ids.end()}}},
      {.sign_text = std::bind_front(sign_document, client.get_credentials().own)});
  VOXCAST_CO_RETURN_IF_ERROR(signed_text);
  const HttpCall signed_call{control_routes::add_signed_revocations, *signed_text};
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
    calls.push_back(call_node(client.get_http_client(), node, signed_call));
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
