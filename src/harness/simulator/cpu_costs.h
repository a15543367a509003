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
  MembershipChange,
  MembershipNode,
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
    {"wakeup", 85'600},
    {"viewer_datagram_received", 4130},
    {"node_datagram_received", 10'500},
    {"burst_sent", 10'900},
    {"datagram_sent", 690},
    {"server_flight", 171'000},
    {"handshake_completed", 90'700},
    {"ticket_check", 80'600},
    {"seat_report_byte", 42.9},
    {"membership_change", 2'220'000},
    {"membership_node", 19'100},
    {"sample_received", 7.99},
    {"sample_fused", 17},
    {"sample_subsampled", 2.83},
    {"base_point_encoded", 755},
    {"key_point_encoded", 55.4},
    {"delta_point_encoded", 25.7},
};

// The part of an encoder's step that does not run in parallel.
inline constexpr double encoder_serial_fraction = 0.03;

using OperationCounts = std::array<double, std::size(cpu_costs)>;

}  // namespace voxcast::simulation
