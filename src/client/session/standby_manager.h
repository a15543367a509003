#pragma once

#include "client/session/relay_pool.h"

namespace voxcast {

// Keeps two idle sessions ready for a failover: one in the viewer's region and one in the nearest
// other region that answers.
class StandbyManager {
 public:
  StandbyManager(RelayPool& pool, const ViewerOptions& options) : pool_(pool), options_(options) {}

  // Call at the first admission. A join that took longer than its round trips met a crowd, so the
  // first standby handshakes wait for a random time that grows with the excess.
  void defer_handshakes(TimePoint now, Duration join_duration, Duration round_trip_time);
  // Replaces the standbys that have failed. The methods below require a primary.
  void replace_failed_standbys(TimePoint now);
  // Closes the connections that a search has left over.
  void close_surplus_standbys(TimePoint now);

 private:
  bool is_primary_answering(TimePoint now) const;
  // The standbys form one group for each RegionClass.
  bool is_in_group(const KnownRelay& relay, RegionClass group) const;
  bool is_in_group(const RelayConnection& connection, RegionClass group) const;
  int get_target_count(RegionClass group) const;
  // Negative if the group has too many.
  int count_missing_standbys(RegionClass group) const;
  void open_standby(TimePoint now, RegionClass group);
  void probe_datagram_path(TimePoint now);

  RelayPool& pool_;
  const ViewerOptions& options_;
  TimePoint first_handshake_time_ = TimePoint::min();
  TimePoint next_datagram_probe_time_ = TimePoint::min();
};

}  // namespace voxcast
