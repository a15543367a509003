#include "delivery/sender/byte_budget.h"

#include <deque>

#include <gtest/gtest.h>

#include "delivery/sender/link_estimator.h"

namespace voxcast {
namespace {

constexpr Duration frame_interval = 33333us;
constexpr double base_size = 1500;
constexpr Backlog no_backlog{.max_delay = 250ms};

// Streams behind one FIFO with a round trip of 40 ms.
class SharedLinkTest : public testing::Test {
 protected:
  struct Stream {
    LinkEstimator link;
    ByteBudget budget{0};
    AcknowledgedPacket last_packet;
    std::deque<AcknowledgedPacket> packets_in_flight;
    double rate_mbps = 0;  // The mean of the last run_for().
  };

  // Returns the longest wait in the queue.
  Duration run_for(Duration duration) {
    Duration max_delay{};
    for (Stream& stream : streams) stream.rate_mbps = 0;
    for (const TimePoint end_time = now + duration; now < end_time; now += frame_interval) {
      max_delay = std::max(max_delay, drain_time - now);
      for (Stream& stream : streams) {
        deliver_feedback(stream);
        stream.rate_mbps += to_megabits_per_second(send_frame(stream) / to_seconds(duration));
      }
    }
    return max_delay;
  }

  void expect_fair_shares(double min_utilization) const {
    double sum_mbps = 0;
    for (const Stream& stream : streams) {
      EXPECT_GT(stream.rate_mbps, 0.6 * capacity_mbps / streams.size());
      sum_mbps += stream.rate_mbps;
    }
    EXPECT_GT(sum_mbps, min_utilization * capacity_mbps);
  }

  double capacity_mbps = 40;
  double content_rate = unlimited_rate;  // The most that a stream can use.
  Duration foreign_delay{};
  std::deque<Stream> streams;

 private:
  void deliver_feedback(Stream& stream) const {
    auto& packets = stream.packets_in_flight;
    const std::size_t initial_count = packets.size();
    Duration round_trip_time{};
    for (; !packets.empty() && TimePoint(Duration(packets[0].receive_time_us)) + 40ms <= now;
         packets.pop_front()) {
      stream.link.add_packet(packets[0]);
      round_trip_time =
          TimePoint(Duration(packets[0].receive_time_us)) + 40ms - packets[0].send_time;
    }
    if (packets.size() == initial_count) return;
    stream.link.update_state(round_trip_time, 0);
    stream.budget.update_rate(now, stream.link.get_state(),
                              {std::min(stream.budget.get_rate(), content_rate)});
  }

  // Returns the wire bytes.
  double send_frame(Stream& stream) {
    AcknowledgedPacket& packet = stream.last_packet;
    stream.budget.start_frame(frame_interval, base_size, packet.sent_size, {});
    Backlog backlog = no_backlog;
    backlog.queue_delay = stream.link.get_state().last_delay;
    if (!stream.budget.admit_frame(backlog)) return 0;
    const double mean_size =
        std::min(stream.budget.get_mean_size(), to_frame_size(content_rate, frame_interval));
    const double detail_size =
        std::max(std::min(mean_size - base_size, stream.budget.get_detail_limit(backlog)), 0.0);
    stream.budget.charge_detail(detail_size);
    const double size =
        to_wire_rate(base_size + detail_size, frame_interval) * to_seconds(frame_interval);
    packet.send_time = now;
    ++packet.train_id;
    for (const double part_size : {1.0 * full_packet_size, size - full_packet_size}) {
      drain_time =
          std::max(drain_time, now) + from_seconds(part_size / to_bytes_per_second(capacity_mbps));
      packet.receive_time_us =
          static_cast<std::uint32_t>((drain_time + foreign_delay).time_since_epoch().count());
      packet.delivered_size = packet.sent_size += static_cast<std::uint64_t>(part_size);
      stream.packets_in_flight.push_back(packet);
    }
    return size;
  }

  TimePoint now;
  TimePoint drain_time;
};

TEST_F(SharedLinkTest, OneStreamFollowsTheCapacityWithoutAQueue) {
  streams.resize(1);
  EXPECT_EQ(run_for(3s), 0ms);
  EXPECT_GT(to_megabits_per_second(streams[0].budget.get_rate()), 0.8 * capacity_mbps);
  for (const double rate_mbps : {8, 40}) {
    capacity_mbps = rate_mbps;
    run_for(3s);
    EXPECT_EQ(run_for(1s), 0ms);
    expect_fair_shares(0.75);
  }
}

TEST_F(SharedLinkTest, LateStreamsGetTheirShareAndKeepItThroughARateDrop) {
  for (int count = 1; count <= 4; ++count) {
    streams.resize(count);
    EXPECT_LT(run_for(4s), 150ms);
  }
  run_for(20s);
  EXPECT_LT(run_for(10s), 100ms);
  expect_fair_shares(0.8);
  capacity_mbps = 15;
  run_for(2s);
  EXPECT_LT(run_for(5s), 100ms);
  expect_fair_shares(0.8);
}

TEST_F(SharedLinkTest, StreamsRememberTheirSharesThroughALightScene) {
  capacity_mbps = 30;
  streams.resize(4);
  run_for(20s);
  content_rate = to_bytes_per_second(5);
  run_for(10s);
  content_rate = unlimited_rate;
  EXPECT_LT(run_for(3s), 90ms);
  expect_fair_shares(0.75);
}

TEST_F(SharedLinkTest, AStreamAloneQuadruplesItsRateWithinHalfASecondOfACut) {
  capacity_mbps = 80;
  content_rate = to_bytes_per_second(5);
  streams.resize(1);
  run_for(10s);
  content_rate = unlimited_rate;
  EXPECT_EQ(run_for(450ms), 0ms);
  EXPECT_GT(to_megabits_per_second(streams[0].budget.get_rate()), 4 * 8);
}

TEST_F(SharedLinkTest, DetailReturnsOnlySeveralFramesAfterTheFeedbackThatEndsAStall) {
  streams.resize(1);
  run_for(3s);
  ByteBudget& budget = streams[0].budget;
  const double full_limit = budget.get_detail_limit(no_backlog);
  const auto get_limit_after = [&](int frame_count) {
    for (int index = 0; index < frame_count; ++index) budget.admit_frame(no_backlog);
    return budget.get_detail_limit(no_backlog);
  };
  budget.admit_frame({.feedback_lateness = 1s, .max_delay = no_backlog.max_delay});
  EXPECT_LT(get_limit_after(5), 0.05 * full_limit);
  EXPECT_EQ(get_limit_after(4), full_limit);
}

TEST_F(SharedLinkTest, FiftyStreamsJoinWithinTwoSecondsAndShareOneLink) {
  capacity_mbps = 100;
  for (int count = 1; count <= 50; ++count) {
    streams.resize(count);
    EXPECT_LT(run_for(frame_interval), 250ms);
  }
  EXPECT_LT(run_for(5s), 250ms);
  EXPECT_LT(run_for(10s), 150ms);
  expect_fair_shares(0.8);
}

TEST_F(SharedLinkTest, AStreamTakesOverTheShareOfThoseThatLeft) {
  streams.resize(3);
  run_for(10s);
  streams.resize(1);
  run_for(10s);
  run_for(1s);
  expect_fair_shares(0.8);
}

TEST_F(SharedLinkTest, AStreamKeepsAPartOfTheLinkBehindAQueueThatDoesNotDrain) {
  streams.resize(1);
  run_for(3s);
  foreign_delay = 150ms;
  run_for(3s);
  run_for(5s);
  EXPECT_GT(streams[0].rate_mbps, 0.25 * capacity_mbps);
  EXPECT_LT(streams[0].rate_mbps, 0.5 * capacity_mbps);
}

TEST_F(SharedLinkTest, DetailFadesOutAsADownloadsQueueApproachesTheDeadline) {
  streams.resize(1);
  run_for(3s);
  foreign_delay = 120ms;
  run_for(8s);
  run_for(1s);
  while (foreign_delay < no_backlog.max_delay + 20ms) {
    const double previous_mbps = streams[0].rate_mbps;
    foreign_delay += 10ms;
    run_for(1s);
    EXPECT_LT(previous_mbps - streams[0].rate_mbps, 0.1 * capacity_mbps) << foreign_delay / 1ms;
  }
  EXPECT_LT(streams[0].rate_mbps, 1);
}

TEST_F(SharedLinkTest, BaseLayersThatExceedTheCapacityKeepTheirQueueBelowTheDeadline) {
  streams.resize(10);
  const double base_mbps = to_megabits_per_second(to_wire_rate(base_size, frame_interval));
  for (const double fraction : {0.9, 0.8, 0.7}) {
    capacity_mbps = 40;
    run_for(8s);
    capacity_mbps = fraction * base_mbps * streams.size();
    run_for(10s);
    EXPECT_LT(run_for(20s), no_backlog.max_delay) << fraction;
    expect_fair_shares(0.9);
  }
  capacity_mbps = 40;
  run_for(10s);
  run_for(2s);
  expect_fair_shares(0.7);
}

ByteBudget make_budget(double rate_mbps) {
  ByteBudget budget(0);
  budget.resume_rate(to_bytes_per_second(rate_mbps));
  budget.start_frame(frame_interval, base_size, 0, {});
  return budget;
}

TEST(ByteBudget, ChargesExtraPacketsAndOtherStreams) {
  ByteBudget budget = make_budget(10);
  double sent_size = 0, rate = 0;
  for (int index = 0; index < 200; ++index) {
    budget.start_frame(frame_interval, base_size, static_cast<std::uint64_t>(sent_size),
                       {.other_stream_count = 2});
    budget.admit_frame(no_backlog);
    budget.charge_detail(budget.get_mean_size() - base_size);
    rate = 1.3 * to_wire_rate(budget.get_mean_size(), frame_interval);
    sent_size += rate * to_seconds(frame_interval);
  }
  EXPECT_NEAR(to_megabits_per_second(rate + 2 * to_wire_rate(base_size, frame_interval)), 10, 0.1);
}

// Runs frame_count frames of content that can use content_mbps, on a steady link of 80 Mbit/s.
// Returns the last frame's budget in Mbit/s.
double run_content(ByteBudget& budget, int& frame_index, int frame_count, double content_mbps) {
  for (const int end_index = frame_index + frame_count; frame_index < end_index; ++frame_index) {
    const double rate = std::min(budget.get_rate(), to_bytes_per_second(content_mbps));
    budget.update_rate(TimePoint(frame_index * frame_interval),
                       {.capacity = to_bytes_per_second(80), .send_rate = rate}, {rate});
    budget.start_frame(frame_interval, base_size, 0, {});
  }
  return to_megabits_per_second(to_wire_rate(budget.get_mean_size(), frame_interval));
}

TEST(ByteBudget, FramesGrowGraduallyAfterACutToAMoreComplexScene) {
  ByteBudget budget = make_budget(10);
  int frame_index = 0;
  EXPECT_GT(run_content(budget, frame_index, 150, 40), 40);
  EXPECT_GT(run_content(budget, frame_index, 90, 10), 12);
  EXPECT_LT(run_content(budget, frame_index, 1, 40), 18);
  EXPECT_GT(run_content(budget, frame_index, 20, 40), 40);
  // An empty stage leaves enough for a detailed first frame.
  EXPECT_GT(run_content(budget, frame_index, 150, 0.3), 7.9);
}

TEST(ByteBudget, FollowsTheForecastOfAVaryingLink) {
  ByteBudget budget = make_budget(8);
  const double rate = to_bytes_per_second(4);
  budget.update_rate(
      {},
      {.capacity = 10 * rate, .sustainable_rate = rate, .low_rate = rate / 2, .send_rate = rate},
      {budget.get_rate()});
  budget.start_frame(frame_interval, base_size, 0, {});
  EXPECT_NEAR(to_wire_rate(budget.get_mean_size(), frame_interval), max_link_share * rate, 1);
  EXPECT_EQ(budget.get_drain_rate(), rate / 2);
}

TEST(ByteBudget, SkipsFramesEvenlyOnlyForTheRelaysAllowance) {
  const auto get_pattern = [](double skip_phase, const RateLimits& limits) {
    ByteBudget budget(skip_phase);
    std::string pattern;
    double sent_size = 0;
    for (int index = 0; index < 6; ++index) {
      sent_size += to_wire_rate(pattern.ends_with('1') ? base_size : 0, frame_interval) *
                   to_seconds(frame_interval);
      budget.start_frame(frame_interval, base_size, static_cast<std::uint64_t>(sent_size), limits);
      pattern += budget.admit_frame(no_backlog) ? '1' : '0';
    }
    return pattern;
  };
  const RateLimits half{.allowance = to_wire_rate(base_size / 2, frame_interval)};
  EXPECT_EQ(get_pattern(0.2, half), "010101");
  EXPECT_EQ(get_pattern(0.7, half), "101010");
  EXPECT_EQ(get_pattern(0.2, {.allowance = 0}), "001001");
  EXPECT_EQ(get_pattern(0.2, {.detail_limit = 0}), "111111");
}

TEST(ByteBudget, CutsDetailGraduallyAsTheBacklogGrows) {
  const ByteBudget budget = make_budget(20);
  Backlog backlog = no_backlog;
  double limit = budget.get_detail_limit(backlog);
  EXPECT_GT(limit, 1.5 * budget.get_mean_size());
  for (; backlog.queue_delay < 200ms; backlog.queue_delay += 10ms) {
    const double previous_limit = std::exchange(limit, budget.get_detail_limit(backlog));
    EXPECT_GT(limit, 0.7 * previous_limit);
  }
  EXPECT_LT(limit, 0.15 * budget.get_mean_size());
}

}  // namespace
}  // namespace voxcast
