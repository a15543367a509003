#include "control/membership_view.h"

#include <algorithm>
#include <utility>

#include "cluster/topology.h"
#include "control/stage_record.h"

namespace voxcast {
namespace {

constexpr Duration max_change_time_lead = 2s;

// A record from a configuration file has time zero too, so it is never the later one.
ClusterTime get_change_time(const MembershipSnapshot& snapshot, const StageName& name) {
  const StageRecord* stage = find_stage(snapshot.membership, name);
  return stage != nullptr ? stage->state_change_time : ClusterTime();
}

bool has_exact_change_time(const MembershipSnapshot& snapshot, const StageName& name) {
  return get_change_time(snapshot, name) != ClusterTime() &&
         !find_stage(snapshot.membership, name)->has_estimated_time;
}

// A peer's state has no command version. Its time stands in for one, as for a record of 0.1.0.
bool supersedes_peer_state(const MembershipSnapshot& snapshot, const StageRecord& peer_state) {
  const StageRecord* stage = find_stage(snapshot.membership, peer_state.name);
  if (stage == nullptr) return false;
  const ClusterTime command_time(
      Duration(stage->has_estimated_time ? stage->state_command_version : 0));
  return std::max(stage->state_change_time, command_time) >= peer_state.state_change_time;
}

}  // namespace

bool has_future_change_time(const StageRecord& stage, ClusterTime cluster_now) {
  return stage.state_change_time > cluster_now + max_change_time_lead;
}

MembershipView::MembershipView(CachedMembership cache, bool restores_live_state)
    : peer_states_(std::exchange(cache.snapshot.peer_states, {})),
      stored_(std::move(cache.snapshot)),
      merged_(stored_),
      has_cache_checksum_(cache.has_checksum),
      restores_live_state_(restores_live_state) {
  check_times(std::nullopt);
}

bool MembershipView::merge_stored_snapshot(MembershipSnapshot stored,
                                           std::optional<ClusterTime> cluster_now) {
  const MembershipSnapshot known = merged_;
  const bool was_confirmed = std::exchange(is_confirmed_, true);
  const bool supersedes_cache =
      !was_confirmed && stored.store_id == known.store_id && stored.revision >= known.revision;
  stored_ = std::move(stored);
  later_stages_.clear();
  for (const StageRecord& stage : known.membership.stages) {
    if (supersedes_cache || is_from_configuration(stage)) continue;
    const StageRecord* stored_stage = find_stage(stored_.membership, stage.name);
    StageRecord merged =
        stored_stage != nullptr ? merge_stage_records(*stored_stage, stage) : stage;
    if (!was_confirmed && !restores_live_state_) merged = merge_old_stage_copy(stored_stage, stage);
    if (stored_stage == nullptr || merged != *stored_stage)
      later_stages_.push_back(std::move(merged));
  }
  rebuild_merged_snapshot();
  return check_times(cluster_now) || !was_confirmed || merged_ != known;
}

bool MembershipView::check_times(std::optional<ClusterTime> cluster_now) {
  has_cluster_time_ = cluster_now.has_value();
  const auto is_in_future = [&](const StageRecord& stage) {
    return cluster_now && has_future_change_time(stage, *cluster_now);
  };
  // Without a state that an operator has set, the node's own is still the best one to apply.
  std::size_t erased_count = std::erase_if(later_stages_, [&](const StageRecord& stage) {
    return is_in_future(stage) && get_change_time(stored_, stage.name) != ClusterTime();
  });
  if (erased_count > 0) rebuild_merged_snapshot();
  erased_count += std::erase_if(peer_states_, [&](const StageRecord& stage) {
    return is_in_future(stage) || supersedes_peer_state(merged_, stage);
  });

  std::set<StageName> withheld_stages;
  for (StageRecord stage : merged_.membership.stages) {
    apply_peer_state(stage);
    if (stage.state_change_time == ClusterTime()) continue;
    if (!cluster_now || is_in_future(stage) || !is_trusted(stage))
      withheld_stages.insert(stage.name);
  }
  return std::exchange(withheld_stages_, withheld_stages) != withheld_stages || erased_count > 0;
}

bool MembershipView::merge_applied_state(const StageName& name, const StageStateVersion& state,
                                         std::optional<ClusterTime> cluster_now) {
  StageRecord stage{.name = name, .state_change_time = get_change_time(merged_, name)};
  apply_peer_state(stage);
  if (state.change_time <= stage.state_change_time) return false;
  set_state_version(stage, state);
  if (cluster_now && has_future_change_time(stage, *cluster_now)) return false;
  const std::size_t erased_count =
      std::erase_if(peer_states_, [&](const StageRecord& other) { return other.name == name; });
  const bool is_off_air = state.state != StageState::Live;
  if (is_off_air) peer_states_.push_back(std::move(stage));
  return check_times(cluster_now) || is_off_air || erased_count > 0;
}

void MembershipView::apply_peer_state(StageRecord& stage) const {
  const auto state = std::ranges::find(peer_states_, stage.name, &StageRecord::name);
  if (state != peer_states_.end()) set_state_version(stage, get_state_version(*state));
}

void MembershipView::raise_cache_trust(CacheTrust trust) {
  if (has_cache_checksum_) cache_trust_ = std::max(cache_trust_, trust);
}

Membership MembershipView::get_membership() const {
  Membership membership = merged_.get_current_membership();
  for (StageRecord& stage : membership.stages) {
    apply_peer_state(stage);
    if (withheld_stages_.contains(stage.name)) stage.state_change_time = ClusterTime();
  }
  return membership;
}

std::vector<StageRecord> MembershipView::list_lost_stages() const {
  std::vector<StageRecord> stages = later_stages_;
  std::erase_if(stages, [this](const StageRecord& stage) {
    // The cluster time starts together with the media, which is too late for an off-air state.
    const bool is_urgent = !has_cluster_time_ &&
                           (stage.state != StageState::Live || stage.is_removed) &&
                           !has_exact_change_time(stored_, stage.name);
    return withheld_stages_.contains(stage.name) && !is_urgent;
  });
  return stages;
}

void MembershipView::add_revoked_tickets(const std::vector<std::string>& ids) {
  std::vector<std::string>& revoked_tickets = merged_.membership.revoked_tickets;
  std::ranges::set_union(std::exchange(revoked_tickets, {}), ids,
                         std::back_inserter(revoked_tickets));
}

std::vector<std::string> MembershipView::list_lost_revocations() const {
  std::vector<std::string> ids;
  std::ranges::set_difference(merged_.membership.revoked_tickets,
                              stored_.membership.revoked_tickets, std::back_inserter(ids));
  return ids;
}

bool MembershipView::is_trusted(const StageRecord& stage) const {
  const bool is_live = stage.state == StageState::Live;
  return is_confirmed_ ||
         cache_trust_ >= (is_live ? CacheTrust::AllRecords : CacheTrust::OffAirRecords);
}

void MembershipView::rebuild_merged_snapshot() {
  const std::vector<std::string> revoked_tickets = std::move(merged_.membership.revoked_tickets);
  merged_ = stored_;
  add_revoked_tickets(revoked_tickets);
  std::vector<StageRecord>& stages = merged_.membership.stages;
  for (const StageRecord& later : later_stages_) {
    const auto stage = std::ranges::lower_bound(stages, later.name, {}, &StageRecord::name);
    const bool is_listed = stage != stages.end() && stage->name == later.name;
    stages.insert(is_listed ? stages.erase(stage) : stage, later);
    merged_.store_id.clear();
  }
}

}  // namespace voxcast
