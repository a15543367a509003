#pragma once

#include "core/random.h"
#include "protocol/viewer_messages.h"
#include "relay/shard_messages.h"
#include "security/access_verifier.h"

namespace voxcast {

// The other relays and the stages, as a relay tells them to viewers.
class ViewerDirectory {
 public:
  ViewerDirectory(NodeName relay_name, Random random)
      : own_contact_{.name = std::move(relay_name)}, random_(random) {}

  void apply_configuration(const ShardConfiguration& configuration);
  // A hash of the relays, the stages and their states, since a viewer compares it across relays.
  std::uint64_t get_version() const { return make_directory_version(relay_hash_, stage_hash_); }

  // Each message fits one datagram.
  RelayList draw_relay_list();
  RelayList make_relay_page(std::uint32_t first_index) const;
  std::vector<StageList> make_stage_lists(const Ticket& ticket) const;
  // Returns a relay of the same region, unless there is none or allows_other_region is true.
  std::optional<RelayContact> draw_redirect(bool allows_other_region);
  // The other relays of this region.
  std::size_t count_local_relays() const { return local_relays_.size(); }

 private:
  void apply_membership(const Membership& membership);
  std::vector<const RelayContact*> shuffle_relays(const std::vector<RelayContact>& relays);

  RelayContact own_contact_;
  Random random_;
  std::shared_ptr<const Membership> membership_;
  std::vector<RelayContact> local_relays_;
  std::vector<RelayContact> remote_relays_;
  std::vector<StageListEntry> stages_;
  std::uint32_t relay_hash_ = 0;
  std::uint32_t stage_hash_ = 0;
};

}  // namespace voxcast
