#include "operator/membership_change.h"

#include <fmt/format.h>

#include "cluster/topology.h"
#include "control/control_routes.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

constexpr Duration retry_interval = 100ms;
// Short, since an operator who cannot go off air must turn to the rigs.
constexpr Duration fetch_timeout = 3s;
constexpr Duration commit_timeout = 10s;
constexpr Duration import_timeout = 60s;

}  // namespace

Task<Result<Membership>> fetch_membership_with_retries(OperatorClient& client) {
  const TimePoint deadline = get_monotonic_time() + fetch_timeout;
  while (true) {
    Result<Membership> membership = co_await client.fetch_membership();
    if (membership || get_monotonic_time() >= deadline) co_return membership;
    co_await client.get_timer().sleep_for(retry_interval);
  }
}

Task<Status> commit_change(OperatorClient& client, std::string target, std::string body,
                           std::function<bool(const Membership&)> is_applied) {
  const TimePoint deadline = get_monotonic_time() + commit_timeout;
  while (true) {
    const Status status = co_await client.change_membership(target, body);
    if (status) co_return status;
    const Result<Membership> membership = co_await fetch_membership_with_retries(client);
    if (membership && is_applied(*membership)) co_return Status();
    if (membership && status.error().code != ErrorCode::Unavailable) co_return status;
    if (get_monotonic_time() >= deadline) {
      co_return make_error(ErrorCode::Unavailable,
                           "etcd did not confirm the change, which may still take effect: " +
                               status.error().message);
    }
    co_await client.get_timer().sleep_for(retry_interval);
  }
}

Task<Status> remove_node(OperatorClient& client, NodeName name) {
  const auto is_removed = [&name](const Membership& membership) {
    return find_node(membership, name) == nullptr;
  };
  const Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  if (is_removed(*membership))
    co_return make_error(ErrorCode::NotFound,
                         fmt::format("the cluster has no node {}", quote_text(name)));
  co_return co_await commit_change(client, control_routes::remove_node, name, is_removed);
}

Task<Status> import_node_records(OperatorClient& client, NodeName name) {
  const Result<Membership> membership = co_await fetch_membership_with_retries(client);
  VOXCAST_CO_RETURN_IF_ERROR(membership);
  const NodeRecord* node = find_node(*membership, name);
  if (node == nullptr || node->role == Role::Control) {
    co_return make_error(
        ErrorCode::NotFound,
        fmt::format("the cluster has no rig, encoder, relay or archive node {}", quote_text(name)));
  }
  const HttpCall export_call{control_routes::export_records, "", import_timeout};
  const Result<std::string> records =
      co_await call_node(client.get_http_client(), *node, export_call);
  VOXCAST_CO_RETURN_IF_ERROR(records);
  const HttpCall import_call{control_routes::import_records, *records, import_timeout};
  VOXCAST_CO_RETURN_IF_ERROR(co_await client.call_control_node(import_call));
  co_return Status();
}

}  // namespace voxcast
