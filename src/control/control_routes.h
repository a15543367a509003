#pragma once

#include "core/time.h"

// The HTTPS interface of a control node, which is the only way to reach etcd. See also
// stage_routes.h.
namespace voxcast::control_routes {

// On every node. Body: a LogPoll. Returns a LogPollResponse. Only a control node waits.
inline constexpr const char* poll_log = "/control/log";
inline constexpr Duration max_poll_duration = 2s;
// For control nodes: the caller has written to the log.
inline constexpr const char* refresh_log = "/control/log/refresh";
// On every other node. Body: a CommandId. Once the node has that command, returns the names of the
// relays below it that have it too. Fails with NotFound after max_await_duration.
inline constexpr const char* await_command = "/log/await";
inline constexpr Duration max_await_duration = 500ms;

// Returns a MembershipSnapshot that has every change before the request.
inline constexpr const char* get_membership = "/control/membership";
// On every other node, for operators. Returns the node's own MembershipSnapshot.
inline constexpr const char* get_cached_membership = "/membership";
// Body: a NodeRecord that matches the caller's certificate.
inline constexpr const char* register_node = "/control/nodes/register";
// For operators. Body: a node name.
inline constexpr const char* remove_node = "/control/nodes/remove";
// For operators. Body: a vector of Revocation. Returns the CommandId.
inline constexpr const char* revoke_tickets = "/control/tickets/revoke";

// Body: an ImportRequest. Returns the result of import_records().
inline constexpr const char* import_records = "/control/import";
// On every other node, for operators. Returns an ImportRequest with all that the node has.
inline constexpr const char* export_records = "/log/export";

// For archive nodes: a serialized Transaction, whose keys all start with archive_key_prefix.
inline constexpr const char* archive_transaction = "/control/archive-transaction";
inline constexpr const char* archive_key_prefix = "/voxcast/archive/";
// Without these keys, the archive nodes compare the manifest with their disks before they list it.
inline constexpr const char* archive_marker_prefix = "/voxcast/archive/synchronized/";

}  // namespace voxcast::control_routes
