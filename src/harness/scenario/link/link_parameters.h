#pragma once

#include <limits>
#include <memory>

#include "harness/scenario/link/capacity_trace.h"

namespace voxcast {

// One access link's settings at one instant. The names are those of the scenario file, and the
// initial values are the defaults for omitted fields.
struct LinkParameters {
  double downlink_mbps = 80;
  double uplink_mbps = 10;
  double buffer_kib = 512;
  double rtt_ms = 20;
  double jitter_p50_ms = 0;
  double jitter_p99_ms = 0;
  double loss_percent = 0;
  double loss_burst_packets = 1;
  double rate_sigma = 0;
  double reorder_percent = 0;
  double duplicate_percent = 0;
  double mtu_bytes = 1500;
  double policer_mbps = std::numeric_limits<double>::infinity();
  double policer_burst_kib = 64;
  std::shared_ptr<const CapacityTrace> downlink_trace;  // Replaces downlink_mbps.
};

using LinkField = double LinkParameters::*;

}  // namespace voxcast
