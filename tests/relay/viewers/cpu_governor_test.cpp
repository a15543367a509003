#include "relay/viewers/cpu_governor.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>

#include "core/random.h"
#include "protocol/viewer_messages.h"
#include "transport/utilization_meter.h"

namespace voxcast {
namespace {

// A thread that reads one frame after another, in steps of 1 ms. The work for a frame grows by 30%
// with each layer.
class CpuGovernorTest : public testing::Test {
 protected:
  static constexpr int layer_count = 12;
  static constexpr Duration frame_interval = 33ms;

  // full_detail_load is the utilization that all layers need.
  void run_for(Duration duration, double full_detail_load) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      if (now >= next_frame_time) {
        max_backlog =
            std::max(max_backlog, remaining_work + std::ssize(unread_frames) *
                                                       compute_frame_work(full_detail_load));
        unread_frames.emplace_back(next_frame_time.time_since_epoch());
        next_frame_time += frame_interval;
      }
      const bool is_stopped = is_stalled() || quota_balance < 0us;
      const Duration cpu_time = is_stopped ? 0us : run_step(full_detail_load);
      state.cpu_time += cpu_time;
      state.busy_time += is_stopped ? 1ms : cpu_time;
      quota_balance = std::min(quota_balance - cpu_time + quota_per_step, 33 * quota_per_step);
      max_lag = std::max(max_lag, std::ssize(unread_frames) * frame_interval);
      now += 1ms;
      if (!is_stopped && governor.is_sample_due(now)) governor.add_sample(now, state);
      min_layer_limit = std::min(min_layer_limit, governor.get_layer_limit());
      if (governor.get_layer_limit() < layer_count) shed_duration += 1ms;
    }
  }

  Duration compute_frame_work(double full_detail_load) const {
    return from_seconds(to_seconds(frame_interval) * full_detail_load *
                        get_cost_fraction(std::min(governor.get_layer_limit(), layer_count)));
  }

  Duration run_step(double full_detail_load) {
    if (remaining_work == 0us && !unread_frames.empty()) {
      state.newest_capture_time = unread_frames.front();
      unread_frames.pop_front();
      remaining_work = compute_frame_work(full_detail_load);
    }
    const Duration work = std::min<Duration>(remaining_work, 1ms);
    remaining_work -= work;
    return work;
  }

  // Stops the thread for that fraction of the time, in bursts with a median of 4 ms and at most
  // 120.
  void start_stalls(double fraction) {
    is_stalled = [this, fraction, random = Random(1), start = now, end = now]() mutable {
      if (now >= end) {
        start = now + from_milliseconds(random.draw_exponential(7.7) * (1 / fraction - 1));
        end = start + from_milliseconds(std::min(4 * std::exp(1.164 * random.draw_normal()), 120.));
      }
      return now >= start;
    };
  }

  // As on a cloud host with neighbors that work in phases: in the last 600 ms of every 2 s, stalls
  // are three times as long and take 70% of the time. Otherwise they take 10%.
  void start_stall_phases() {
    is_stalled = [this, random = Random(1), start = now, end = now]() mutable {
      if (now >= end) {
        const bool is_heavy = now.time_since_epoch() % 2s >= 1400ms;
        const double scale = is_heavy ? 3 : 1, fraction = is_heavy ? 0.7 : 0.1;
        start = now + from_milliseconds(scale * random.draw_exponential(7.7) * (1 / fraction - 1));
        end = start +
              from_milliseconds(scale * std::min(4 * std::exp(1.164 * random.draw_normal()), 120.));
      }
      return now >= start;
    };
  }

  void stall_for(Duration duration) {
    is_stalled = [this, end = now + duration] { return now < end; };
  }

  // A crowd takes every spare stream, 100 in each 100 ms. The thread's other work takes 5%.
  void admit_crowd_for(Duration duration, double stream_utilization, bool is_live = true) {
    for (const TimePoint end_time = now + duration; now < end_time;) {
      const int shed_count = layer_count - std::min(governor.get_layer_limit(), layer_count);
      state.served_stream_count =
          is_live ? static_cast<double>(stream_count) / std::pow(1.3, shed_count) : 0;
      run_for(100ms, 0.05 + stream_utilization * static_cast<double>(stream_count));
      stream_count += std::min(governor.count_spare_streams(stream_count), arrival_count);
    }
  }

  int count_admitted_hellos(Duration duration) {
    int count = 0;
    for (const TimePoint end_time = now + duration; now < end_time; run_for(1ms, 0.3))
      count += governor.admit_hello(now);
    return count;
  }

  CpuGovernor governor;
  ThreadState state{.layer_count = layer_count};
  TimePoint now, next_frame_time;
  std::deque<ClusterTime> unread_frames;
  std::function<bool()> is_stalled = [] { return false; };
  Duration quota_per_step = 1ms, quota_balance{};
  std::function<double(int)> get_cost_fraction = [](int layer_limit) {
    return std::pow(1.3, layer_limit - layer_count);
  };
  Duration remaining_work{}, max_lag{}, shed_duration{};
  Duration max_backlog{};  // The work that is left when a frame arrives.
  int min_layer_limit = max_layer_count;
  std::size_t stream_count = 0, arrival_count = 100;
};

TEST_F(CpuGovernorTest, ASingleStallOfAnyLengthShedsNothing) {
  for (const Duration stall : {60ms, 120ms, 400ms, 4000ms}) {
    run_for(2s, 0.6);
    stall_for(stall);
    run_for(stall + 10s, 0.6);
    EXPECT_EQ(min_layer_limit, max_layer_count) << to_milliseconds(stall);
  }
}

TEST_F(CpuGovernorTest, CrowdedHostShedsNothingFromALightThread) {
  start_stalls(0.35);
  run_for(60s, 0.12);
  EXPECT_EQ(min_layer_limit, max_layer_count);
  EXPECT_LT(governor.get_load(), 0.5);
  EXPECT_TRUE(governor.admit_hello(now));
}

TEST_F(CpuGovernorTest, RunsOfStallsShedNoLayerBeyondTheirBacklog) {
  start_stall_phases();
  run_for(10s, 0.4);
  shed_duration = {};
  run_for(120s, 0.4);
  EXPECT_LT(shed_duration, 3s);
}

TEST_F(CpuGovernorTest, CrowdedHostShedsWhatTheRemainingTimeCannotCarry) {
  start_stalls(0.5);
  run_for(20s, 0.8);
  EXPECT_LT(min_layer_limit, layer_count - 1);
  EXPECT_LT(max_lag, 400ms);
}

TEST_F(CpuGovernorTest, LoadIsTheUsedPartOfTheSustainableUtilization) {
  run_for(2s, CpuGovernor::full_utilization / 2);
  EXPECT_NEAR(governor.get_load(), 0.5, 0.01);
  run_for(2s, 0.85);
  EXPECT_NEAR(governor.get_load(), 0.99, 0.005);
  EXPECT_EQ(min_layer_limit, max_layer_count);
}

// As on a machine whose other processes preempt the thread.
TEST_F(CpuGovernorTest, RecoversFromAnOverloadWhileSingleFramesAreBusy) {
  run_for(330ms, 3);
  ASSERT_LT(governor.get_layer_limit(), layer_count);
  for (int index = 0; index < 30; ++index) {
    stall_for(15ms);
    run_for(4 * frame_interval, 0.4);
  }
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, RestoresDetailSoonAfterAnIsolatedOverload) {
  run_for(1s, 0.4);
  run_for(next_frame_time - now, 0.4);
  run_for(2 * frame_interval + 1ms, 1);
  EXPECT_NEAR(governor.get_rate_fraction(), 0.78, 0.01);
  EXPECT_EQ(governor.get_layer_limit(), layer_count - 1);
  run_for(4 * frame_interval, 0.4);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
  EXPECT_EQ(governor.get_rate_fraction(), 1);
}

TEST_F(CpuGovernorTest, RestoresDetailWithinTwelveFramesOfAShortOverloadOfTwiceItsCapacity) {
  run_for(1s, 0.4);
  while (governor.get_rate_fraction() == 1) run_for(1ms, 2);
  EXPECT_NEAR(governor.get_rate_fraction(), 0.78, 0.01);
  EXPECT_LT(governor.get_layer_limit(), layer_count);
  run_for(12 * frame_interval, 0.4);
  EXPECT_GE(min_layer_limit, layer_count - 3);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
  EXPECT_EQ(governor.get_rate_fraction(), 1);
}

TEST_F(CpuGovernorTest, KeepsMostLayersAndForwardsAllInASmallOverload) {
  run_for(1s, 1.1);
  min_layer_limit = max_layer_count;
  max_lag = {};
  run_for(10s, 1.1);
  EXPECT_LE(max_lag, 2 * frame_interval);
  EXPECT_LT(min_layer_limit, layer_count);
  EXPECT_GE(min_layer_limit, layer_count - 2);
  EXPECT_LT(max_backlog, frame_interval);
  EXPECT_EQ(governor.get_forwarded_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, DrainsTheBacklogOfALargeOverloadAndRecovers) {
  run_for(100ms, 0.5);
  run_for(660ms, 3);
  EXPECT_LT(max_lag, 200ms);
  EXPECT_LT(max_backlog, 200ms);
  max_backlog = max_lag = {};
  run_for(frame_interval, 3);
  EXPECT_EQ(max_backlog, 0us);
  run_for(10s, 3);
  EXPECT_LE(max_lag, 2 * frame_interval);
  EXPECT_LT(max_backlog, frame_interval);
  EXPECT_LT(governor.get_load(), RelayLoad::base_only_ratio - 1);
  EXPECT_EQ(governor.get_forwarded_layer_limit(), max_layer_count);
  run_for(3300ms, 0.5);
  EXPECT_EQ(governor.get_layer_limit(), max_layer_count);
}

TEST_F(CpuGovernorTest, CpuQuotaShedsLayersFromALightThread) {
  run_for(1s, 0.1);
  quota_per_step = 20us;
  run_for(8s, 0.1);
  EXPECT_LT(min_layer_limit, layer_count - 5);
  EXPECT_LT(max_lag, 400ms);
}

TEST_F(CpuGovernorTest, SkipsFramesOnlyWhileTheBaseLayerIsTooMuch) {
  run_for(1s, 30);
  EXPECT_DOUBLE_EQ(30 * governor.get_frame_fraction(), 20);
  EXPECT_EQ(governor.get_forwarded_layer_limit(), 1);
  // The first whole sample after the backlog restores all frames.
  for (const TimePoint deadline = now + 3s; remaining_work > 0us || !unread_frames.empty();) {
    ASSERT_LT(now, deadline);
    run_for(1ms, 12);
  }
  run_for(2 * CpuGovernor::min_sample_duration, 12);
  EXPECT_EQ(governor.get_frame_fraction(), 1);
  EXPECT_EQ(governor.get_load(), RelayLoad::base_only_ratio);
  EXPECT_EQ(governor.get_layer_limit(), 1);
}

TEST_F(CpuGovernorTest, ABusyBaseOnlyThreadProbesSeldomButDoesNotStayThere) {
  run_for(1s, 30);
  run_for(2s, 12);  // Two thirds of the time at the base layer.
  EXPECT_EQ(governor.get_layer_limit(), 1);
  Duration base_only_duration{};
  for (; governor.get_layer_limit() == 1 && base_only_duration < 10s; base_only_duration += 10ms)
    run_for(10ms, 12);
  EXPECT_LT(base_only_duration, 4s);
}

TEST_F(CpuGovernorTest, AdmitsHellosGraduallyAfterALag) {
  EXPECT_EQ(count_admitted_hellos(1s), 1000);
  run_for(500ms, 30);
  EXPECT_FALSE(governor.admit_hello(now));
  while (!governor.admit_hello(now)) run_for(1ms, 0.3);
  EXPECT_LE(count_admitted_hellos(100ms), 2);
  run_for(1s, 0.3);
  EXPECT_EQ(count_admitted_hellos(1s), 1000);
}

TEST_F(CpuGovernorTest, OnlyManyHellosAtABusyThreadAreAJoinStorm) {
  const auto has_storm = [&](Duration hello_interval, double load) {
    run_for(2s, load);
    EXPECT_FALSE(governor.has_join_storm());
    for (const TimePoint end_time = now + 100ms; now < end_time; run_for(hello_interval, load))
      governor.admit_hello(now);
    return governor.has_join_storm();
  };
  EXPECT_TRUE(has_storm(1ms, 0.4));
  EXPECT_FALSE(has_storm(5ms, 0.4));
  EXPECT_FALSE(has_storm(1ms, 0.1));
}

TEST_F(CpuGovernorTest, StormFillsAThreadToItsTargetAtAnyCost) {
  for (const double stream_utilization : {0.0003, 0.0008, 0.002}) {
    governor = {};
    stream_count = static_cast<std::size_t>(0.3 / stream_utilization);
    arrival_count = 0;
    admit_crowd_for(5s, stream_utilization);
    arrival_count = 100;
    admit_crowd_for(10s, stream_utilization);
    const double utilization = 0.05 + stream_utilization * static_cast<double>(stream_count);
    EXPECT_GT(utilization, CpuGovernor::target_utilization - 0.01) << stream_utilization;
    EXPECT_LT(utilization, overload_utilization) << stream_utilization;
  }
}

TEST_F(CpuGovernorTest, CrowdedHostAdmitsInProportionToTheTimeThatItOffers) {
  start_stalls(0.3);
  run_for(10s, 0.05);
  admit_crowd_for(20s, 0.0008);
  const double utilization = (0.05 + 0.0008 * static_cast<double>(stream_count)) / 0.7;
  EXPECT_GT(utilization, CpuGovernor::target_utilization - 0.05);
  EXPECT_LT(utilization, overload_utilization);
}

// A stream without media costs only its keepalives, here a fortieth of a live one.
TEST_F(CpuGovernorTest, AnAudienceThatJoinsOffAirFitsOnceTheStageIsLive) {
  constexpr double live_stream_utilization = 0.0016;
  admit_crowd_for(5s, live_stream_utilization / 40, false);
  EXPECT_LT(live_stream_utilization * static_cast<double>(stream_count), overload_utilization);
  EXPECT_GT(stream_count, 300U);
}

TEST_F(CpuGovernorTest, SheddingMakesNoRoomAndOnePauseTakesLittle) {
  stream_count = 300;
  arrival_count = 0;
  admit_crowd_for(5s, 0.0008);
  state.busy_time += 10s;
  governor.add_sample(next_frame_time = now += 10s, state);
  EXPECT_GT(governor.count_spare_streams(stream_count), 200U);
  admit_crowd_for(5s, 0.008);
  EXPECT_EQ(governor.count_spare_streams(stream_count), 0U);
}

TEST_F(CpuGovernorTest, ThreadThatIsBusyWithOtherWorkStillTakesAFewViewers) {
  run_for(5s, 1);
  EXPECT_GT(governor.count_spare_streams(20), 0U);
}

// Most of a stream's cost is paid for any detail at all, so only the last layer ends the backlog.
TEST_F(CpuGovernorTest, FailoverShedsAllDetailQuicklyAndDoesNotReturnItWithTheFirstIdleTime) {
  run_for(2s, 0.4);
  get_cost_fraction = [](int layer_limit) { return layer_limit > 1 ? 1 : 0.45; };
  run_for(400ms, 1.6);
  EXPECT_EQ(governor.get_layer_limit(), 1);
  run_for(400ms, 1.6);
  max_backlog = {};
  run_for(2s, 1.6);
  EXPECT_EQ(governor.get_layer_limit(), 1);
  EXPECT_LT(max_backlog, frame_interval);
}

// As a relay does, this thread reads every frame at once, and omits the work that does not fit.
TEST_F(CpuGovernorTest, StallDoesNotExcuseTheOverloadThatFollowsIt) {
  run_for(2s, 0.5);
  const auto add_busy_sample = [&](Duration duration, Duration cpu_time) {
    state.busy_time += duration;
    state.cpu_time += cpu_time;
    state.newest_capture_time += duration;
    governor.add_sample(now += duration, state);
  };
  add_busy_sample(500ms, 10ms);
  for (int index = 0; index < 12; ++index) add_busy_sample(frame_interval, frame_interval);
  EXPECT_EQ(governor.get_layer_limit(), 1);
}

TEST_F(CpuGovernorTest, HellosShedNothingFromAThreadWithIdleTime) {
  for (int index = 0; index < 2000; ++index) {
    governor.admit_hello(now);
    run_for(1ms, 0.8);
  }
  EXPECT_EQ(min_layer_limit, max_layer_count);
}

}  // namespace
}  // namespace voxcast
