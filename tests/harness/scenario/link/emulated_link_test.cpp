#include "harness/scenario/link/emulated_link.h"

#include <gtest/gtest.h>

#include "harness/scenario/link/egress_queue.h"
#include "harness/scenario/metrics/histogram.h"

namespace voxcast {
namespace {

constexpr std::size_t payload_size = 1250 - udp_ipv4_header_size;  // 10,000 bits on the wire.

struct Transfer {
  double rate_mbps = 0;
  double lost_count = 0, burst_count = 0, reordered_count = 0, duplicated_count = 0;
  Histogram delays_ms;
};

Transfer send_at_rate(const LinkPlan& plan, double rate_mbps, Duration duration = 10s) {
  EmulatedLink link(plan);
  Transfer transfer;
  RunTime latest_arrival_time{};
  bool was_lost = false;
  for (RunTime now{}; now < duration; now += from_seconds(0.01 / rate_mbps)) {
    const LinkDelivery delivery = link.send_downlink(now, payload_size);
    const bool is_lost = delivery.copy_count == 0;
    transfer.lost_count += is_lost;
    transfer.burst_count += !std::exchange(was_lost, is_lost) && is_lost;
    if (is_lost) continue;
    if (delivery.arrival_time < duration) transfer.rate_mbps += 0.01 / to_seconds(duration);
    transfer.duplicated_count += delivery.copy_count - 1;
    transfer.reordered_count +=
        delivery.arrival_time < std::exchange(latest_arrival_time, delivery.arrival_time);
    transfer.delays_ms.add_value(to_milliseconds(delivery.arrival_time - now));
  }
  return transfer;
}

TEST(EmulatedLink, DelayIsSerializationPlusHalfRoundTrip) {
  const LinkPlan plan{.parameters = {.downlink_mbps = 10, .uplink_mbps = 1, .rtt_ms = 40}};
  EmulatedLink link(plan);
  EXPECT_EQ(link.send_downlink(0s, payload_size).arrival_time, 21ms);
  EXPECT_EQ(link.send_downlink(0s, payload_size).arrival_time, 22ms);
  EXPECT_EQ(link.send_uplink(0s, payload_size).arrival_time, 30ms);
}

TEST(EmulatedLink, FullBufferDropsAtTail) {
  const Transfer transfer =
      send_at_rate({.parameters = {.downlink_mbps = 7, .buffer_kib = 128}}, 20);
  EXPECT_NEAR(transfer.rate_mbps, 7, 0.02);
  EXPECT_NEAR(*transfer.delays_ms.get_percentile(100), 10 + 128 * 8.192 / 7, 2);
}

TEST(EmulatedLink, DropsPacketAboveMtu) {
  EXPECT_EQ(send_at_rate({.parameters = {.mtu_bytes = 1249}}, 1).rate_mbps, 0);
  EXPECT_EQ(send_at_rate({.parameters = {.mtu_bytes = 1250}}, 1).lost_count, 0);
}

TEST(EmulatedLink, LossReorderingAndDuplicationHaveTheirRates) {
  const Transfer transfer = send_at_rate({.parameters = {.loss_percent = 5,
                                                         .loss_burst_packets = 4,
                                                         .reorder_percent = 2,
                                                         .duplicate_percent = 3}},
                                         10, 100s);
  EXPECT_NEAR(transfer.lost_count, 5000, 500);
  EXPECT_NEAR(transfer.lost_count / transfer.burst_count, 4, 0.3);
  EXPECT_NEAR(transfer.reordered_count, 1860, 150);
  EXPECT_NEAR(transfer.duplicated_count, 2850, 200);
}

TEST(EmulatedLink, JitterHasItsPercentilesAndKeepsOrder) {
  const LinkPlan plan{
      .parameters = {.downlink_mbps = 1e5, .rtt_ms = 0, .jitter_p50_ms = 5, .jitter_p99_ms = 70}};
  const Transfer transfer = send_at_rate(plan, 0.05, 4000s);
  EXPECT_NEAR(*transfer.delays_ms.get_percentile(50), 5, 0.3);
  EXPECT_NEAR(*transfer.delays_ms.get_percentile(99), 70, 7);
  EXPECT_NEAR(*transfer.delays_ms.get_percentile(100), 140, 0.01);
  EXPECT_EQ(send_at_rate(plan, 10).reordered_count, 0);
}

TEST(EmulatedLink, PolicerDropsWithoutDelay) {
  const Transfer transfer = send_at_rate({.parameters = {.policer_mbps = 6}}, 20);
  EXPECT_NEAR(transfer.rate_mbps, 6, 0.1);
  EXPECT_LT(*transfer.delays_ms.get_percentile(100), 11);
}

TEST(EmulatedLink, VaryingRateIsClamped) {
  const LinkPlan plan{.parameters = {.downlink_mbps = 20, .rate_sigma = 1}};
  Histogram rates;
  for (RunTime time{}; time < 1000s; time += 500ms) {
    rates.add_value(get_link_state(plan, true, time).rate_mbps);
  }
  EXPECT_EQ(rates.get_percentile(1), 5);
  EXPECT_NEAR(*rates.get_percentile(50), 20, 2);
  EXPECT_EQ(rates.get_percentile(100), 80);
}

TEST(EmulatedLink, ChangeRampsAndReverts) {
  const LinkPlan plan{.parameters = {.downlink_mbps = 60},
                      .changes = {{{{1s, 5s}, 200ms}, {{&LinkParameters::downlink_mbps, 8}}}}};
  EXPECT_DOUBLE_EQ(get_link_state(plan, true, 1100ms).rate_mbps, 34);
  EXPECT_NEAR(send_at_rate(plan, 100).rate_mbps, 0.6 * 60 + 0.4 * 8, 0.1);
  EXPECT_EQ(get_min_fair_share_mbps(plan, {4s, 6s}, 2), 4);
  EXPECT_EQ(get_min_fair_share_mbps(plan, {6s, 8s}, 1), 60);
}

TEST(EmulatedLink, StallQueuesAndOutageDropsInOneDirection) {
  const LinkPlan plan{
      .interruptions = {{.interval = {1s, 2s}, .is_stall = true}, {.interval = {3s, 4s}}}};
  EmulatedLink link(plan);
  EXPECT_EQ(link.send_downlink(1500ms, payload_size).arrival_time, 2s + 10125us);
  EXPECT_EQ(link.send_downlink(3500ms, payload_size).copy_count, 0);
  EXPECT_EQ(link.send_uplink(3500ms, payload_size).copy_count, 1);
  EXPECT_EQ(link.send_downlink(4s, payload_size).copy_count, 1);
}

TEST(EmulatedLink, TraceRepeatsAndUnusedCapacityExpires) {
  const auto trace =
      std::make_shared<CapacityTrace>(*CapacityTrace::parse_text("\xEF\xBB\xBF"
                                                                 "1\r\n1\r\n6\r\n"));
  EXPECT_EQ(trace->count_opportunities_before(6ms), 2);
  EXPECT_EQ(trace->count_opportunities_before(6001us), 3);
  EXPECT_EQ(trace->get_opportunity_time(4), 7ms);
  const LinkPlan plan{.parameters = {.downlink_trace = trace}};
  EXPECT_NEAR(send_at_rate(plan, 20).rate_mbps, 6, 0.02);
  EXPECT_NEAR(get_min_fair_share_mbps(plan, {0s, 2s}, 1), 6, 0.1);
  EmulatedLink link(plan);
  for (int index = 1; index < 60; ++index) link.send_downlink(5s, payload_size);
  EXPECT_NEAR(to_milliseconds(link.send_downlink(5s, payload_size).arrival_time), 5110, 6);
  for (const char* text : {"", "0", "2\n1", "1\nx"}) {
    EXPECT_FALSE(CapacityTrace::parse_text(text)) << text;
  }
}

TEST(EmulatedLink, FairShareOfATraceDoesNotAnticipateAFade) {
  std::string text;
  for (int time_ms = 1; time_ms <= 4000; ++time_ms) text += std::to_string(time_ms) + "\n";
  const auto trace = std::make_shared<CapacityTrace>(*CapacityTrace::parse_text(text + "5000\n"));
  const LinkPlan plan{.parameters = {.downlink_trace = trace}};
  const RunTime fade_time = 9s - get_link_state(plan, true, 0s).trace_offset;
  EXPECT_NEAR(get_min_fair_share_mbps(plan, {fade_time - 2s, fade_time + 1us}, 1), 12, 0.1);
}

TEST(EmulatedLink, BulkFlowKeepsBufferOccupiedWhileItRuns) {
  const LinkPlan plan{.parameters = {.downlink_mbps = 10, .buffer_kib = 256},
                      .cross_traffic = {{{0s, 30s}, 1}}};
  const Transfer transfer = send_at_rate(plan, 1, 40s);
  EXPECT_GT(*transfer.delays_ms.get_percentile(50), 100);
  EXPECT_LT(*transfer.delays_ms.get_percentile(20), 12);
  EXPECT_EQ(get_min_fair_share_mbps(plan, {0s, 2s}, 1), 5);
}

TEST(EgressQueue, LimitsRateAndQueueDelay) {
  EgressQueue queue(100);
  queue.set_multiplier(0.1);
  for (int count = 1; count <= 50; ++count) {
    EXPECT_EQ(queue.enqueue_packet(0s, payload_size), count * 1ms);
  }
  EXPECT_FALSE(queue.enqueue_packet(0s, payload_size));
}

}  // namespace
}  // namespace voxcast
