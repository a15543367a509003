#pragma once

#include <array>
#include <cstdint>
#include <string_view>

// The CPU time of each operation of a node that has a core count. docs/simulator.md has the method,
// and benchmarks/cpu_costs/measure_costs.py prints these values.
namespace voxcast::simulation {

enum class CpuOperation : std::uint8_t {
  Wakeup,
  ViewerDatagramReceived,
  NodeDatagramReceived,
  BurstSent,
  DatagramSent,
  ServerFlight,
  HandshakeCompleted,
  TicketCheck,
  SeatReportByte,
  SeatScanByte,
  MembershipNode,
  MembershipRevocation,
  SampleReceived,
  SampleFused,
  SampleSubsampled,
  BasePointEncoded,
  KeyPointEncoded,
  DeltaPointEncoded,
};

struct CpuCost {
  std::string_view name;
  double nanoseconds;
};

// In the order of CpuOperation.
inline constexpr CpuCost cpu_costs[] = {
    {"wakeup", 15'000},
    {"viewer_datagram_received", 4000},
    {"node_datagram_received", 2000},
    {"burst_sent", 8000},
    {"datagram_sent", 600},
    {"server_flight", 110'000},
    {"handshake_completed", 80'000},
    {"ticket_check", 60'000},
    {"seat_report_byte", 8},
    {"seat_scan_byte", 4.8},
    {"membership_node", 20'000},
    {"membership_revocation", 4400},
    {"sample_received", 5},
    {"sample_fused", 26},
    {"sample_subsampled", 4.3},
    {"base_point_encoded", 300},
    {"key_point_encoded", 22},
    {"delta_point_encoded", 30},
};

// The part of an encoder's step that does not run in parallel.
inline constexpr double encoder_serial_fraction = 1.0 / 7;

using OperationCounts = std::array<double, std::size(cpu_costs)>;

}  // namespace voxcast::simulation
