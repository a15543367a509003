#pragma once

#include <array>
#include <string>

// The control plane's keys in etcd.
namespace voxcast::store_keys {

inline const std::string membership_prefix = "/voxcast/membership/";
// Written last when a store is filled, and changed when it is recovered.
inline const std::string store_id_key = membership_prefix + "store-id";
inline const std::string cluster_time_key = "/voxcast/cluster-time";

inline const std::string log_entry_prefix = "/voxcast/log/entries/";
// The nonce of the last entry. Every write to the log is conditional on its revision.
inline const std::string log_end_key = "/voxcast/log/end";
// A recent wall time of each control node.
inline const std::string wall_time_prefix = "/voxcast/log/wall-times/";
// The store's id and the revision of version_key, when the keys below were migrated.
inline const std::string migrated_version_key = "/voxcast/log/migrated-version";

// The keys of earlier releases. They are deleted together, once the log has their records.
inline const std::string version_key = membership_prefix + "version";
inline const std::string node_prefix = membership_prefix + "nodes/";
inline const std::string node_version_prefix = membership_prefix + "node-versions/";
inline const std::string stage_prefix = membership_prefix + "stages/";
inline const std::string revoked_ticket_prefix = membership_prefix + "revoked-tickets/";
// Each value is a JSON array of ticket ids.
inline const std::string revocation_list_prefix = membership_prefix + "revocation-lists/";
inline const std::string restored_node_prefix = membership_prefix + "restored-nodes/";
inline const std::array legacy_prefixes = {restored_node_prefix,  node_prefix,
                                           node_version_prefix,   stage_prefix,
                                           revoked_ticket_prefix, revocation_list_prefix};

}  // namespace voxcast::store_keys
