#pragma once

#include <optional>
#include <set>

#include "control/membership_json.h"
#include "control/signed_stage_state.h"

namespace voxcast {

// No operator can have set a state_change_time that is ahead of the cluster time by more than the
// error between two nodes' clocks.
bool has_future_change_time(const StageRecord& stage, ClusterTime cluster_now);

// What a node starts from: its file, or else the configuration.
struct CachedMembership {
  MembershipSnapshot snapshot;
  bool has_checksum = true;
};

// Which cached stage records count although etcd has not answered.
enum class CacheTrust { NoRecords, OffAirRecords, AllRecords };

// Combines what etcd holds with what one node knew before. A stage record never steps back if etcd
// is lost or rolled back, but a cached one yields to the store that it was read from.
//
// Nodes pass the latest stage state among themselves, so a wrong state_change_time would reach all
// of them. A time is therefore withheld, that is, reported as zero, while it is unconfirmed or not
// known to be in the past. The node still applies such a state until it hears of another.
class MembershipView {
 public:
  // Unless restores_live_state, a cached change to Live counts only while etcd has not answered.
  explicit MembershipView(CachedMembership cache, bool restores_live_state = true);

  // These return true on a change. cluster_now is nullopt until the node is synchronized.
  bool merge_stored_snapshot(MembershipSnapshot stored, std::optional<ClusterTime> cluster_now);
  bool check_times(std::optional<ClusterTime> cluster_now);
  // Takes the state that the node applies, which may come from a peer. An off-air one overrides an
  // earlier record in get_membership().
  bool merge_applied_state(const StageName& name, const StageStateVersion& state,
                           std::optional<ClusterTime> cluster_now);
  const std::vector<StageRecord>& get_peer_states() const { return peer_states_; }
  // ids must be sorted. Like cached revocations, they stay in force whatever etcd holds.
  void add_revoked_tickets(const std::vector<std::string>& ids);
  // Takes effect in the next check_times(), and never for a cache without a checksum.
  void raise_cache_trust(CacheTrust trust);

  bool is_confirmed() const { return is_confirmed_; }
  // False while the view is only the configuration, or a file without a checksum.
  bool is_cacheable() const {
    return is_confirmed_ || (has_cache_checksum_ && stored_.revision != 0);
  }
  bool has_later_stage() const { return !later_stages_.empty(); }
  bool has_withheld_time() const { return !withheld_stages_.empty(); }
  // The last answer of etcd, or the cache before the first one.
  const MembershipSnapshot& get_stored_snapshot() const { return stored_; }
  // Its store_id is empty while it has a record that the store lacks.
  const MembershipSnapshot& get_snapshot() const { return merged_; }
  // Omits tombstones and withheld times.
  Membership get_membership() const;
  // Returns the checked records that are later than the stored ones. Before the node is
  // synchronized, also returns the off-air ones that replace no state with an exact time.
  std::vector<StageRecord> list_lost_stages() const;
  // Returns the revoked tickets that etcd lacks.
  std::vector<std::string> list_lost_revocations() const;

 private:
  void apply_peer_state(StageRecord& stage) const;
  bool is_trusted(const StageRecord& stage) const;
  void rebuild_merged_snapshot();

  std::vector<StageRecord> peer_states_;  // As in MembershipSnapshot.
  MembershipSnapshot stored_;
  std::vector<StageRecord> later_stages_;  // Than those of stored_.
  MembershipSnapshot merged_;
  std::set<StageName> withheld_stages_;
  bool has_cache_checksum_;
  bool restores_live_state_;
  CacheTrust cache_trust_ = CacheTrust::NoRecords;
  bool has_cluster_time_ = false;
  bool is_confirmed_ = false;  // etcd has answered since the node started.
};

}  // namespace voxcast
