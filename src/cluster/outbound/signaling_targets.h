#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/membership.h"

namespace voxcast {

// Chooses the nodes that an outbound-only encoder signals: the archive nodes, the relays that take
// their time from it, and the best-ranked relays of each stage and region. Any other relay turns to
// an encoder only if those fail it, so a whole region is signaled only while there is such a sign.
class SignalingTargets {
 public:
  explicit SignalingTargets(Address encoder_address)
      : encoder_address_(std::move(encoder_address)) {}

  void set_membership(const Membership& membership);
  // A node is responsive until a signaling connection to it times out.
  void set_responsive(const NodeName& name, bool is_responsive);
  // Call when the node requests a connection.
  void record_request(TimePoint now, const NodeName& name);
  // The pointers are valid until the next set_membership().
  std::vector<const NodeRecord*> list_nodes(TimePoint now) const;

 private:
  // The best-ranked relays of one stage in one region.
  struct RelayGroup {
    std::string region;
    std::vector<NodeName> names;
  };

  Address encoder_address_;
  std::vector<NodeRecord> nodes_;  // The relays and archive nodes.
  std::vector<RelayGroup> groups_;
  std::set<NodeName> regular_names_;  // Of nodes that connect even without a fault.
  // Relays that connect only if those above them fail, with their regions.
  std::map<NodeName, std::string> fallback_regions_;
  std::set<NodeName> unresponsive_names_;
  std::map<std::string, TimePoint>
      region_expiry_times_;  // Until then, all its relays are signaled.
};

}  // namespace voxcast
