#pragma once

#include "broadcast.h"

// Each function delivers a broadcast through the plan's emulated links and returns what the viewers
// displayed.
namespace voxcast {

// The roofline: a sender that knows each link's future, every loss included, and the scoring rule.
RunRecord run_oracle(const Broadcast& broadcast);

struct SrtSettings {
  double rate_mbps = 8;
  int latency_ms = 200;
};

// libsrt in live mode, over loopback sockets and in real time.
RunRecord run_srt(const Broadcast& broadcast, const SrtSettings& settings);

}  // namespace voxcast
