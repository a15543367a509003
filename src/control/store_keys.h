#pragma once

#include <string>

// The membership's keys in etcd.
namespace voxcast::store_keys {

inline const std::string membership_prefix = "/voxcast/membership/";
// Written last when a store is filled, and changed when it is recovered.
inline const std::string store_id_key = membership_prefix + "store-id";
// Written by every change, so that polling reads two small keys.
inline const std::string version_key = membership_prefix + "version";
inline const std::string node_prefix = membership_prefix + "nodes/";
inline const std::string node_version_prefix = membership_prefix + "node-versions/";
inline const std::string stage_prefix = membership_prefix + "stages/";
inline const std::string revoked_ticket_prefix = membership_prefix + "revoked-tickets/";
// Restored revocations. Each value is a JSON array of ticket ids, and its key ends in its digest.
inline const std::string revocation_list_prefix = membership_prefix + "revocation-lists/";
// For each node that has called control_routes::finish_restore, the store's id at that time.
inline const std::string restored_node_prefix = membership_prefix + "restored-nodes/";
// Outside the membership, since it changes every second.
inline const std::string cluster_time_key = "/voxcast/cluster-time";

}  // namespace voxcast::store_keys
