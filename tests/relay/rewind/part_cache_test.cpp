#include "relay/rewind/part_cache.h"

#include <algorithm>

#include <gtest/gtest.h>

#include "relay/rewind/part_server.h"

namespace voxcast {
namespace {

constexpr std::size_t cache_capacity = 1 << 20, part_size = 100'000;

class PartCacheTest : public testing::Test, public Transport {
 protected:
  PartCacheTest() {
    membership->stages = {{.name = "main", .allows_rewind = true}, {.name = "other"}};
  }

  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 0;
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }
  void send_message(ConnectionId, std::span<const ByteSpan> parts) override {
    if (const auto refusal = parse_message<PartRefusal>(parts[0]))
      refusals.push_back(refusal->cause);
    if (parts.size() > 1) sent_size += parts[1].size();
  }

  void finish_fetches() {
    for (const PartFetch& fetch : std::exchange(fetches, {})) {
      cache.finish_fetch(
          now, fetch,
          fetch.key.id.is_timeline() ? serialize_timeline(timeline) : std::string(part_size, 'x'));
    }
  }

  PartLookup find_part(SegmentIndex index) {
    return cache.find_part(now, membership, "main", {index});
  }

  // The first miss is of the timeline.
  PartLookup fetch_part(SegmentIndex index) {
    for (int count = 0; count < 2; ++count) {
      find_part(index);
      finish_fetches();
    }
    return find_part(index);
  }

  // Returns the rate of a viewer that asks for as much of part as it can get.
  double measure_rate_mbps(const PartId& part, const SpareCapacity& capacity) {
    for (int step = 0; step < 10'000; ++step, now += 1ms) {
      if (step == 5000) sent_size = 0;
      if (step % 100 == 0) server.update_rate_limit(now, capacity);
      server.serve_request(now, 1, {1, part, 0, 30'000}, membership, "main", true, allowance);
      finish_fetches();
    }
    return 8e-6 * static_cast<double>(sent_size) / 5;
  }

  TimePoint now{1h};
  std::shared_ptr<Membership> membership = std::make_shared<Membership>();
  ShowTimeline timeline{{{ClusterTime(10s), ClusterTime(100s)}}};
  std::vector<PartFetch> fetches;
  PartCache cache{cache_capacity, [this](PartFetch fetch) { fetches.push_back(std::move(fetch)); }};
  PartServer server{*this, &cache};
  PartAllowance allowance;
  std::vector<PartRefusalCause> refusals;
  std::size_t sent_size = 0;
};

TEST_F(PartCacheTest, FetchesAPartAndItsSuccessorOnceForAnyNumberOfViewers) {
  find_part(20);
  finish_fetches();
  for (int count = 0; count < 100; ++count)
    EXPECT_EQ(find_part(20).cause, PartRefusalCause::Fetching);
  EXPECT_EQ(fetches.size(), 2);
  finish_fetches();
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(find_part(20).part);
  EXPECT_TRUE(fetches.empty());
}

TEST_F(PartCacheTest, PromotesAPartThatIsBeingReadAheadOnceWhenAViewerRequestsIt) {
  fetch_part(20);
  find_part(21);
  ASSERT_EQ(fetches.size(), 1);
  EXPECT_TRUE(fetches[0].is_read_ahead);
  find_part(22);
  find_part(22);
  EXPECT_EQ(std::ranges::count(fetches, true, &PartFetch::is_promotion), 1);
  EXPECT_EQ(fetches.at(1).key, fetches[0].key);
}

TEST_F(PartCacheTest, StaysWithinItsCapacity) {
  for (SegmentIndex index = 10; index < 60; ++index) {
    EXPECT_TRUE(fetch_part(index).part);
    EXPECT_LE(cache.get_status().size, cache_capacity);
  }
  EXPECT_FALSE(find_part(10).part);
}

TEST_F(PartCacheTest, ServesNothingOnceItsTimelineIsOlderThanTheLease) {
  ASSERT_TRUE(fetch_part(20).part);
  now += timeline_lease_duration - 1ms;
  EXPECT_TRUE(find_part(20).part);
  now += 1ms;
  EXPECT_FALSE(find_part(20).part);
  // An answer that took longer than the lease renews nothing.
  now += timeline_lease_duration;
  finish_fetches();
  EXPECT_FALSE(find_part(20).part);
}

TEST_F(PartCacheTest, ACachedPartIsNotServedAfterItsTimeIsDeletedOrOffAir) {
  ASSERT_TRUE(fetch_part(20).part);
  timeline.ranges = {{ClusterTime(10s), ClusterTime(20500ms)}};
  now += 1s;
  find_part(20);
  finish_fetches();
  EXPECT_EQ(find_part(20).part, nullptr);
  EXPECT_EQ(fetches.at(0).key.on_air_ranges.at(0).end_time, ClusterTime(20500ms));
  EXPECT_EQ(find_part(21).cause, PartRefusalCause::NotFound);

  finish_fetches();
  timeline.ranges.clear();
  now += 1s;
  EXPECT_EQ(fetch_part(20).cause, PartRefusalCause::NotFound);
  EXPECT_EQ(cache.get_status().size, 0);
}

TEST_F(PartCacheTest, ServesPartsOnlyToATimeShiftedViewerOfAStageWithRewind) {
  ASSERT_TRUE(fetch_part(20).part);
  server.serve_request(now, 1, {1, {20}, 0, 1000}, membership, "other", true, allowance);
  server.serve_request(now, 1, {1, {20}, 0, 1000}, membership, "main", false, allowance);
  EXPECT_EQ(refusals, (std::vector{PartRefusalCause::Disabled, PartRefusalCause::RateLimited}));
  EXPECT_EQ(sent_size, 0);
  server.serve_request(now, 1, {1, {20}, 0, UINT32_MAX}, membership, "main", true, allowance);
  EXPECT_EQ(sent_size, max_request_fragment_count * part_fragment_size);
}

TEST_F(PartCacheTest, DetailTakesOnlySpareCapacityWhileHeadsKeepFlowing) {
  const PartId head{20}, detail{20, 2};
  EXPECT_GT(measure_rate_mbps(detail, {1, 0.2, 1000}), 100);
  EXPECT_LT(measure_rate_mbps(detail, {1, 0.2, 20}), 20);
  EXPECT_LT(measure_rate_mbps(detail, {1, 0.9, 1000}), 2.1);
  EXPECT_LT(measure_rate_mbps(detail, {1, 0.2, 1000, true}), 2.1);
  EXPECT_GT(measure_rate_mbps(head, {1, 0.9, 0, true}), 1.5);
  EXPECT_LT(measure_rate_mbps(detail, {1, 0.2, 1000, false, 12}), 8);
  allowance.rate_cap_mbps = 5;
  EXPECT_NEAR(measure_rate_mbps(detail, {1, 0.2, 1000}), 4.6, 0.4);
}

}  // namespace
}  // namespace voxcast
