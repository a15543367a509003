#pragma once

#include "core/time.h"

// The HTTPS interface of a control node, which is the only way to reach etcd.
namespace voxcast::control_routes {

// Body: MembershipSnapshot::get_version(). Returns a snapshot as soon as the version differs, or an
// empty body after max_poll_duration.
inline constexpr const char* poll_membership = "/control/membership";
inline constexpr Duration max_poll_duration = 2s;
// On every other node, for operators and relays. Returns the node's last MembershipSnapshot.
// With a body, see format_peer_revocations().
inline constexpr const char* get_cached_membership = "/membership";
// Body: a NodeRecord that matches the caller's certificate.
inline constexpr const char* register_node = "/control/nodes/register";
// For operators. Bodies: a node name, a StageStateRequest and a stage name.
inline constexpr const char* remove_node = "/control/nodes/remove";
inline constexpr const char* put_stage = "/control/stages/put";
inline constexpr const char* remove_stage = "/control/stages/remove";
// For operators. Body: a StageRecord, of which only the settings and their time are stored.
inline constexpr const char* put_stage_settings = "/control/stages/put-settings";
// For operators. Body: the stored StageRecord, whose state_change_time is in the future.
inline constexpr const char* reset_stage_time = "/control/stages/reset-time";
// For encoders and archive nodes, until their finish_restore. Body: a StageRecord that etcd has
// lost; it is merged with the stored one. Only an encoder's puts a stage on air.
inline constexpr const char* restore_stage = "/control/stages/restore";
// For encoders. The same for a JSON array of a stage name and a signed snapshot with its record.
inline constexpr const char* restore_signed_stage = "/control/stages/restore-signed";
// For encoders and archive nodes. Body: the id of a store to which the caller has returned its
// records, which are unsigned if its disk is of 0.1.0. That store then takes only signed ones from
// it.
inline constexpr const char* finish_restore = "/control/membership/finish-restore";
// For every node. Body: a signed snapshot with records that etcd has lost.
inline constexpr const char* restore_snapshot = "/control/membership/restore";
// For operators, and for the callers of restore_stage. Body: format_ticket_ids().
inline constexpr const char* revoke_tickets = "/control/tickets/revoke";
// On every other node, for operators. Body: a snapshot with only revoked_tickets, signed by the
// operator, so that the node can pass it to its peers and to etcd.
inline constexpr const char* add_signed_revocations = "/control/signed-revocations";
// For encoders. Body: the cluster time in microseconds.
inline constexpr const char* report_cluster_time = "/control/time/report";
inline constexpr Duration time_report_interval = 1s;
// For operators. Returns ClusterTimeRecord::estimate_time() in microseconds.
inline constexpr const char* estimate_cluster_time = "/control/time/estimate";
// For archive nodes: a serialized Transaction, whose keys all start with archive_key_prefix.
inline constexpr const char* archive_transaction = "/control/archive-transaction";
inline constexpr const char* archive_key_prefix = "/voxcast/archive/";
// Without these keys, the archive nodes compare the manifest with their disks before they list it.
inline constexpr const char* archive_marker_prefix = "/voxcast/archive/synchronized/";

}  // namespace voxcast::control_routes
