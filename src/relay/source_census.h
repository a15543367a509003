#pragma once

#include <map>
#include <optional>

#include "cluster/membership.h"
#include "protocol/node_messages.h"
#include "protocol/source_hints.h"
#include "transport/transport.h"

namespace voxcast {

// Collects which relays have no frames of one stage, over the stage's backbone connections. A relay
// that is partitioned from the stage cannot reach one that has frames, so it finds those by
// elimination.
//
// Reports to parents depend only on those of children. Subscriptions form no cycle, so a relay that
// has regained its frames leaves every census.
class SourceCensus {
 public:
  explicit SourceCensus(Transport& transport) : transport_(transport) {}

  // membership must stay valid until the next call.
  void set_membership(const Membership& membership, const NodeName& own_name);
  // Call for each control message on a connection of this stage with another relay.
  void record_contact(TimePoint now, ConnectionId connection, bool is_parent);
  // Ignores a connection without record_contact().
  void handle_report(TimePoint now, ConnectionId connection, const CensusReport& report);
  // Call every few tens of milliseconds. A relay that does not subscribe (has_frames is absent)
  // has no frames if its parent has none. Returns true if get_candidates() has changed.
  bool update_census(TimePoint now, std::optional<bool> has_frames);
  // The relays that are missing from the census, of each region of which it covers at least half.
  const std::vector<RelayContact>& get_candidates() const { return candidates_; }

 private:
  using Bitmap = std::vector<std::uint8_t>;

  struct Link {
    bool is_parent = false;
    TimePoint contact_time;
    Bitmap received;
    TimePoint receive_time;
    Bitmap sent;
    TimePoint send_time;
  };

  // Adds the reports of the parents, or of the children, to bitmap.
  void merge_reports(bool from_parents, Bitmap& bitmap) const;
  void send_reports(TimePoint now, bool to_parents, const Bitmap& bitmap);
  std::vector<RelayContact> list_missing_relays() const;

  Transport& transport_;
  std::vector<const NodeRecord*> relays_;
  std::optional<std::size_t> own_index_;  // Absent if the cluster is too small or too large.
  std::uint64_t relay_list_hash_ = 0;
  std::map<ConnectionId, Link> links_;
  std::optional<TimePoint> loss_time_;
  Bitmap census_;  // Empty while this relay has frames.
  TimePoint candidate_update_time_ = no_timeout;
  std::vector<RelayContact> candidates_;
};

}  // namespace voxcast
