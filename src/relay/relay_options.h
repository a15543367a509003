#pragma once

#include <functional>

#include "cluster/timebase.h"
#include "relay/admission_options.h"

namespace voxcast {

class LogReplica;
class PartCache;
struct ViewingSnapshot;

struct RelayOptions {
  NodeName name;
  AdmissionOptions admission;
  TimebaseOptions timebase;
  std::uint64_t seed = 0;     // Should differ between runs: viewer identifiers derive from it.
  LogReplica* log = nullptr;  // Optional. It holds the revocations, and must outlive the relay.
  PartCache* part_cache = nullptr;  // Optional. It must outlive the relay too.
  // Optional. Each shard calls it on its own thread.
  std::function<void(ViewingSnapshot)> handle_viewing_snapshot = {};
  // Optional, and called likewise. Returns a cap on each viewer's rate, or 0 for none.
  std::function<double()> get_rate_cap_mbps = {};
};

}  // namespace voxcast
