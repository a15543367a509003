#pragma once

#include <map>
#include <memory>

#include "backbone/subscriber/upstream_link.h"

namespace voxcast {

// The subscriptions of a root relay or an archive node to a stage's tile encoders: one for each
// encoder that either base encoder has listed lately. They need no health check, since the planner
// replaces a failed encoder and the base layer covers its box meanwhile.
class TileLinks {
 public:
  explicit TileLinks(Transport& transport) : transport_(transport) {}

  void set_membership(const Membership& membership, const StageName& stage);
  // Returns true if list has a new encoder, so that update_links() is due.
  bool add_encoders(TimePoint now, const TileEncoderList& list);
  // Opens and closes links, and passes request to each. Call every 100 ms and at
  // get_request_time().
  void update_links(TimePoint now, SubscribeRequest request);
  TimePoint get_request_time() const;

  std::size_t count_silent_encoders() const;
  UpstreamLink* find_link(ConnectionId connection) const;
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const;

 private:
  struct ListedEncoder {
    TimePoint expiry_time;
    std::unique_ptr<UpstreamLink> link;  // Null until the membership has had the encoder.
  };

  Transport& transport_;
  // The keys are as in TileEncoderList.
  std::map<std::uint64_t, UpstreamCandidate> candidates_;
  std::map<std::uint64_t, ListedEncoder> encoders_;
  std::vector<UpstreamLink*> links_;  // Those of encoders_.
};

}  // namespace voxcast
