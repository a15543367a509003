#include "harness/simulator/network/machine.h"

#include <gtest/gtest.h>

#include "harness/simulator/test_site.h"

namespace voxcast::simulation {
namespace {

double get_cost_s(CpuOperation operation) {
  return 1e-9 * cpu_costs[static_cast<int>(operation)].nanoseconds;
}

struct MeteredMachine : testing::Test, TestSite {
  void connect_relay(int thread_count) {
    machine.start_metering(thread_count);
    relay.connect_to(encoder, TransportKind::Datagram);
    kernel.run_until(100ms);
    relay.log.clear();
  }

  void occupy_loop(Duration cpu_time) {
    machine.charge_operation(CpuOperation::SeatReportByte,
                             to_seconds(cpu_time) / get_cost_s(CpuOperation::SeatReportByte));
  }

  LoggingProcess& encoder = add_process("encoder-1");
  LoggingProcess& relay = add_process("relay-1");
  Machine& machine = relay.endpoint.machine;
};

TEST_F(MeteredMachine, WorkDelaysInputAndCountsAsBusyTime) {
  connect_relay(2);
  occupy_loop(100ms);
  encoder.send_text("late");
  kernel.run_until(200ms);
  EXPECT_EQ(relay.log, std::vector<std::string>{"150 late"});
  EXPECT_NEAR(to_milliseconds(relay.transport.get_busy_time({})), 50, 0.5);
}

TEST_F(MeteredMachine, WorkDelaysOutput) {
  connect_relay(1);
  occupy_loop(30ms);
  relay.send_text("late");
  kernel.run_until(200ms);
  EXPECT_EQ(encoder.log.back(), "140 late");
}

// The counts are those that Linux keeps with a SO_RCVBUF of 4 MiB.
TEST_F(MeteredMachine, SocketBufferOverflowsAtTheRealCapacity) {
  connect_relay(1);
  for (const auto& [size, expected_count] : {std::pair(10, 10'082), {1100, 3640}}) {
    occupy_loop(100ms);
    for (int index = 0; index < 12'000; ++index) encoder.send_text(std::string(size, 'a'));
    kernel.run_until(kernel.get_time() + 400ms);
    EXPECT_EQ(std::exchange(relay.log, {}).size(), expected_count);
  }
}

TEST_F(MeteredMachine, HandshakesAreLimitedByTheirCost) {
  constexpr int handshake_count = 500;
  encoder.endpoint.machine.start_metering(1);
  for (int index = 0; index < handshake_count; ++index)
    relay.connect_to(encoder, TransportKind::Datagram);
  const double total_cost_s = handshake_count * (get_cost_s(CpuOperation::ServerFlight) +
                                                 get_cost_s(CpuOperation::HandshakeCompleted));
  kernel.run_until(from_seconds(total_cost_s));
  EXPECT_LT(encoder.log.size(), handshake_count);
  kernel.run_until(3s);
  EXPECT_EQ(encoder.log.size(), handshake_count);
}

TEST_F(MeteredMachine, ACoreLimitStretchesWork) {
  connect_relay(1);
  machine.set_core_limit(0.25);
  occupy_loop(20ms);
  encoder.send_text("late");
  kernel.run_until(175ms);
  EXPECT_TRUE(relay.log.empty());
  kernel.run_until(185ms);
  EXPECT_EQ(relay.log.size(), 1);
}

}  // namespace
}  // namespace voxcast::simulation
