#pragma once

#include <deque>
#include <map>

#include "core/random.h"
#include "protocol/relay_changes.h"
#include "protocol/source_hints.h"
#include "relay/shard_messages.h"
#include "security/access_verifier.h"

namespace voxcast {

// The other relays and the stages, as a relay tells them to viewers.
class ViewerDirectory {
 public:
  ViewerDirectory(NodeName relay_name, Random random)
      : own_contact_{.name = std::move(relay_name)},
        random_(random),
        sample_random_(random.derive_stream("samples")) {}

  void apply_configuration(const ShardConfiguration& configuration);
  // A hash of the relays, the stages and their states, since a viewer compares it across relays.
  std::uint64_t get_version() const { return make_directory_version(relay_hash_, stage_hash_); }

  // Each message fits one datagram.
  RelayList draw_relay_list();
  // The pages with one sample_id list one random sample of at most max_relay_sample_size relays.
  RelayList make_relay_page(std::uint32_t first_index, std::uint64_t sample_id) const;
  RelayChanges draw_relay_changes(std::uint32_t known_relay_hash);
  std::vector<StageList> make_stage_lists(const Ticket& ticket) const;
  void set_source_candidates(const ShardSourceCandidates& candidates);
  // Prefers this relay's region.
  SourceHints draw_source_hints(StageId stage_id);
  // Returns a relay of the same region, unless there is none or allows_other_region is true. It
  // then prefers those of the same top-level region.
  std::optional<RelayContact> draw_redirect(bool allows_other_region);
  // The other relays of this region.
  std::size_t count_local_relays() const { return local_relays_.size(); }

 private:
  // The other relays of one region.
  struct RegionQuota {
    std::size_t relay_count = 0;
    std::size_t sample_size = 0;
  };
  struct PreviousVersion {
    std::uint32_t relay_hash = 0;
    // The relays that have joined, left or changed since. The value is true if it had the relay.
    std::map<NodeName, bool> changed_relays;
  };

  void apply_membership(const Membership& membership);
  void record_changes(const Membership& previous, std::uint32_t previous_relay_hash);
  void assign_quotas();
  std::vector<const RelayContact*> draw_remote_relays();
  std::vector<const RelayContact*> select_sample(std::uint64_t sample_id) const;
  std::vector<const RelayContact*> shuffle_relays(const std::vector<RelayContact>& relays);

  RelayContact own_contact_;
  Random random_;
  Random sample_random_;
  std::shared_ptr<const Membership> membership_;
  std::vector<RelayContact> local_relays_;
  std::vector<RelayContact> remote_relays_;
  // Into remote_relays_, in any order.
  std::map<std::string, std::vector<std::size_t>, std::less<>> remote_indexes_by_top_region_;
  std::map<std::string, std::size_t> region_indexes_;  // Into quotas_.
  std::vector<RegionQuota> quotas_;                    // This relay's region is the first.
  std::vector<std::size_t> remote_region_indexes_;     // For each of remote_relays_.
  std::deque<PreviousVersion> previous_versions_;      // The newest is the first.
  std::map<StageId, std::vector<RelayContact>> source_candidates_;
  std::vector<StageListEntry> stages_;
  std::uint32_t relay_hash_ = 0;
  std::uint32_t stage_hash_ = 0;
};

}  // namespace voxcast
