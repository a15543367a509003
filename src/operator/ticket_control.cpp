#include "operator/ticket_control.h"

#include <algorithm>

#include <fmt/core.h>

#include "config/credential_directory.h"
#include "control/control_routes.h"
#include "control/log/command_log.h"
#include "control/log/log_messages.h"
#include "control/log/revocation_set.h"
#include "control/revocations.h"
#include "node/node_process.h"
#include "operator/command_confirmation.h"
#include "runtime/file.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

// Without etcd, this many nodes get the command from the operator, and pass it on.
constexpr std::size_t seed_node_count = 32;

// Returns the nodes that have not taken batch.
Task<std::vector<NodeRecord>> send_batch(OperatorClient& client, std::vector<NodeRecord> nodes,
                                         CommandBatch batch) {
  const HttpCall call{control_routes::poll_log, serialize_fields(LogPoll{.batches = {batch}})};
  std::vector<Task<Result<std::string>>> calls;
  calls.reserve(nodes.size());
  for (const NodeRecord& node : nodes)
    calls.push_back(call_node(client.get_http_client(), node, call));
  const auto answers = co_await gather_results(client.get_timer(), std::move(calls));
  std::vector<NodeRecord> failed_nodes;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (!answers[index]) failed_nodes.push_back(nodes[index]);
  }
  co_return failed_nodes;
}

}  // namespace

std::vector<Revocation> make_revocations(const ClusterConfig& config,
                                         const std::vector<std::string>& arguments) {
  const Result<std::string> public_key =
      read_text_file(CredentialDirectory{config.credentials_directory}.get_ticket_public_key());
  std::vector<Revocation> revocations;
  for (const std::string& argument : arguments) {
    revocations.push_back({read_ticket_id(argument).value_or(argument)});
    if (const auto time = read_verified_expiry_time(public_key ? *public_key : "", argument))
      revocations.back().expiry_time = *time + revocation_retention;
  }
  return revocations;
}

Task<Result<std::vector<NodeName>>> revoke_tickets(OperatorClient& client,
                                                   std::vector<Revocation> revocations) {
  VOXCAST_CO_RETURN_IF_ERROR(validate_revocations(revocations));
  CommandAuthor author(generate_run_seed(), make_document_signer(client.get_credentials()));
  const Result<CommandBatch> own_batch =
      author.sign_commands(make_revocation_commands(revocations));
  VOXCAST_CO_RETURN_IF_ERROR(own_batch);
  // First, since it selects the control node that receives the change.
  const Result<Membership> stored_membership = co_await client.fetch_membership();
  const HttpCall call{control_routes::revoke_tickets, serialize_fields(revocations)};
  const auto stored_id = parse_fields<CommandId>(co_await client.call_control_node(call));
  if (!stored_id && stored_id.error().code == ErrorCode::InvalidInput) co_return stored_id.error();

  Membership membership;
  if (stored_membership) {
    membership = *stored_membership;
  } else {
    membership.nodes = co_await client.fetch_cached_nodes();
  }
  std::vector<NodeRecord> nodes = membership.nodes;
  std::erase_if(nodes, [](const NodeRecord& node) {
    return node.role != Role::Relay && node.role != Role::Encoder;
  });
  const auto relay_count = std::ranges::count(nodes, Role::Relay, &NodeRecord::role);
  std::vector<NodeRecord> failed_nodes;
  if (!stored_id) {
    const auto seeds = std::span(nodes).first(std::min(nodes.size(), seed_node_count));
    failed_nodes = co_await send_batch(client, std::vector(seeds.begin(), seeds.end()), *own_batch);
    nodes.erase(nodes.begin(), nodes.begin() + std::ssize(seeds));
  }
  Confirmation confirmation =
      co_await confirm_command(client.get_http_client(), client.get_timer(), membership, nodes,
                               stored_id ? *stored_id : own_batch->first_id);
  std::ranges::move(confirmation.unreachable_nodes, std::back_inserter(failed_nodes));
  std::ranges::move(co_await send_batch(client, confirmation.pending_nodes, *own_batch),
                    std::back_inserter(failed_nodes));

  std::vector<NodeName> unreachable_relays;
  for (const NodeRecord& node : failed_nodes) {
    if (node.role == Role::Relay) unreachable_relays.push_back(node.name);
  }
  const std::string progress =
      fmt::format("the revocation is in force on {} of {} relays",
                  relay_count - std::ssize(unreachable_relays), relay_count);
  if (!stored_id) {
    co_return make_error(
        stored_id.error().code,
        fmt::format("{}, but etcd has not stored it; repeat the command once it is back ({})",
                    progress, stored_id.error().message));
  }
  if (2 * std::ssize(unreachable_relays) <= relay_count) co_return unreachable_relays;
  co_return make_error(ErrorCode::Unavailable,
                       progress +
                           ". It is stored, and the others apply it when they return; if they are "
                           "running, the ticket may still play");
}

}  // namespace voxcast
