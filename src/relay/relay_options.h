#pragma once

#include "cluster/timebase.h"
#include "relay/admission_options.h"

namespace voxcast {

class LogReplica;

struct RelayOptions {
  NodeName name;
  AdmissionOptions admission;
  TimebaseOptions timebase;
  std::uint64_t seed = 0;     // Should differ between runs: viewer identifiers derive from it.
  LogReplica* log = nullptr;  // Optional. It holds the revocations, and must outlive the relay.
};

}  // namespace voxcast
