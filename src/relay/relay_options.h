#pragma once

#include "cluster/timebase.h"
#include "relay/admission_options.h"

namespace voxcast {

class MembershipFollower;

struct RelayOptions {
  NodeName name;
  AdmissionOptions admission;
  TimebaseOptions timebase;
  std::uint64_t seed = 0;  // Should differ between runs: viewer identifiers derive from it.
  MembershipFollower* follower = nullptr;  // Holds the revocations to exchange with other nodes.
};

}  // namespace voxcast
