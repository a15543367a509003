#include <gmock/gmock.h>

#include "harness/simulator/test_site.h"

namespace voxcast::simulation {
namespace {

using testing::ElementsAre;

struct SimulatedNetwork : testing::Test, TestSite {
  void send_request(Duration timeout) {
    relay.http.send_request(get_simulated_address("encoder-1"), Role::Encoder, {}, timeout,
                            [this](TimePoint, Result<HttpResponse> response) {
                              relay.log_event(response ? response->body : response.error().message);
                            });
  }

  LoggingProcess& encoder = add_process("encoder-1");
  LoggingProcess& relay = add_process("relay-1");
};

// DtlsHandshakeTest expects the same times of the real transport.
TEST_F(SimulatedNetwork, FirstDatagramLeavesAfterOneRoundTrip) {
  relay.connect_to(encoder, TransportKind::Datagram);
  kernel.run_until(21ms);
  relay.send_text("request");
  kernel.run_until(10s);
  EXPECT_THAT(relay.log, ElementsAre("20 connected"));
  EXPECT_THAT(encoder.log, ElementsAre("30 connected", "31 request"));
}

TEST_F(SimulatedNetwork, CookieAddsOneRoundTripBeyondTheBudget) {
  constexpr int budget = UnvalidatedHandshakeBudget::max_handshake_count;
  for (int index = 0; index <= budget; ++index) relay.connect_to(encoder, TransportKind::Datagram);
  kernel.run_until(1s);
  EXPECT_EQ(std::ranges::count(relay.log, "20 connected"), budget);
  EXPECT_EQ(relay.log.back(), "40 connected");
}

TEST_F(SimulatedNetwork, PartitionLosesDatagramsAndCrashIsSilent) {
  relay.connect_to(encoder, TransportKind::Datagram);
  kernel.run_until(60s);
  isolate_node("relay-1");
  encoder.send_text("lost");
  heal_partitions();
  encoder.send_text("last");
  endpoints[0].stop_process();
  kernel.run_until(100s);
  EXPECT_THAT(relay.log, ElementsAre("20 connected", "60010 last", "91000 closed"));
}

TEST_F(SimulatedNetwork, PartitionDelaysStreamAndCrashResetsIt) {
  relay.connect_to(encoder, TransportKind::WebSocket);
  kernel.run_until(1s);
  isolate_node("relay-1");
  encoder.send_text("first");
  kernel.run_until(1300ms);
  heal_partitions();
  encoder.send_text("second");
  EXPECT_GT(encoder.transport.get_queued_size(encoder.connection), 0);
  kernel.run_until(2s);
  endpoints[0].stop_process();
  kernel.run_until(3s);
  EXPECT_THAT(relay.log, ElementsAre("60 connected", "1610 first", "1610 second", "2010 closed"));
}

TEST_F(SimulatedNetwork, PausedOrSlowMachineHandlesInputLater) {
  relay.connect_to(encoder, TransportKind::Datagram);
  kernel.run_until(1s);
  machines[1].set_paused(true);
  encoder.send_text("a");
  kernel.run_until(2s);
  machines[1].set_paused(false);
  machines[0].set_packet_cost(5ms);
  encoder.send_text("b");
  kernel.run_until(2001ms);
  encoder.send_text("c");
  kernel.run_until(3s);
  // "c" waits for the cost of "b" and of the transport's tick at 2 s.
  EXPECT_THAT(relay.log, ElementsAre("20 connected", "2000 a", "2010 b", "2020 c"));
}

TEST_F(SimulatedNetwork, ThrottledSenderDoesNotDelayAnotherOnTheSameLink) {
  LoggingProcess& other_relay = add_process("relay-2");
  LoggingProcess& viewer = add_process("viewer");
  viewer.connect_to(relay, TransportKind::Datagram);
  viewer.connect_to(other_relay, TransportKind::Datagram);
  kernel.run_until(1099ms);
  viewer.log.clear();
  relay.endpoint.machine.set_packet_cost(201ms);
  kernel.run_until(1100ms - 5us);  // One packet before the throttle's check.
  relay.send_text("before");
  relay.send_text("after");
  kernel.run_until(1200ms);
  other_relay.send_text("other");
  kernel.run_until(2s);
  EXPECT_THAT(viewer.log, ElementsAre("1110 before", "1210 other", "1310 after"));
}

TEST_F(SimulatedNetwork, NewAddressReceivesOnlyAfterValidation) {
  LoggingProcess& viewer = add_process("viewer");
  viewer.connect_to(relay, TransportKind::Datagram);
  kernel.run_until(1s);
  viewer.transport.change_address();
  viewer.send_text("ping");
  kernel.run_until(1020ms);
  relay.send_text("lost");
  kernel.run_until(1040ms);
  relay.send_text("received");
  kernel.run_until(2s);
  EXPECT_THAT(viewer.log, ElementsAre("20 connected", "1050 received"));
}

TEST_F(SimulatedNetwork, UnknownMessageToEncoderCountsAsKeyframeRequest) {
  relay.connect_to(encoder, TransportKind::Datagram);
  kernel.run_until(1s);
  relay.send_text("?");
  kernel.run_until(2s);
  EXPECT_EQ(endpoints[0].counters.keyframe_request_count, 1);
}

TEST_F(SimulatedNetwork, RequestMayExecuteAfterItsTimeout) {
  encoder.http.set_handler(
      [this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
        encoder.log_event(request.peer_name);
        respond({.body = "done"});
      });
  send_request(1s);
  kernel.run_until(1s);
  isolate_node("relay-1");
  send_request(100ms);
  heal_partitions();
  kernel.run_until(2s);
  EXPECT_THAT(encoder.log, ElementsAre("10 relay-1", "1210 relay-1"));
  endpoints[0].stop_process();
  send_request(1s);
  kernel.run_until(4s);
  EXPECT_THAT(relay.log,
              ElementsAre("20 done", "1100 the request timed out", "2020 connection refused"));
}

}  // namespace
}  // namespace voxcast::simulation
