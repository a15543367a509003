#pragma once

#include <map>
#include <memory>

#include "rig/rig_subscriber.h"

namespace voxcast {

// An encoder's connections to the rigs of stages that subscribers may ask it to start. They carry
// no images, so a search of the whole pool does not load the venue.
class RigProbes : public StateMachine {
 public:
  RigProbes(Transport& transport, const Timebase& timebase)
      : transport_(transport), timebase_(timebase) {}

  // Starts the stage's probe, or keeps it for another second.
  void renew_probe(TimePoint now, const Membership& membership, const StageName& stage);
  // Returns RigContact::Missing for a stage without a probe.
  RigContact get_rig_contact(const StageName& stage) const;

  // These ignore other connections; handle_message() then returns false.
  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  void handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Probe {
    std::unique_ptr<RigSubscriber> rigs;
    TimePoint expiry_time;
  };

  Transport& transport_;
  const Timebase& timebase_;
  std::map<StageName, Probe> probes_;
};

}  // namespace voxcast
