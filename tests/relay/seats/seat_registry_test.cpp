#include "relay/seats/seat_registry.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

Seat make_seat(std::uint64_t viewer_id, Duration claim_time, Duration receive_time) {
  return {{"ticket", viewer_id}, 2, ClusterTime(claim_time), ClusterTime(receive_time)};
}

TEST(SeatRegistry, ReloadOnOneDeviceDoesNotDisplaceTheOther) {
  SeatRegistry registry;
  const TimePoint now(11s);
  registry.add_seat(now, 1, make_seat(1, 1s, 11s));
  registry.add_seat(now, 2, make_seat(2, 2s, 10s));
  registry.add_seat(now, 3, make_seat(3, 10s, 11s));
  EXPECT_TRUE(registry.collect_evictions(now).empty());

  registry.add_seat(now, 2, make_seat(2, 2s, 11s));
  const SeatRegistry::EvictionsByRelay expected = {
      {1, {{{"ticket", 1}, EvictionCause::Displaced}}}};
  EXPECT_EQ(registry.collect_evictions(now), expected);
}

TEST(SeatRegistry, ForgetsASeatThatIsNoLongerReported) {
  SeatRegistry registry;
  for (const std::uint64_t viewer_id : {2, 3})
    registry.add_seat(TimePoint(0s), 2, make_seat(viewer_id, 2s, 11s));
  registry.add_seat(TimePoint(3s), 1, make_seat(1, 1s, 11s));
  EXPECT_TRUE(registry.collect_evictions(TimePoint(3s)).empty());
}

TEST(SeatRegistry, ViewerThatKeepsRejoiningDoesNotHideTheOthers) {
  SeatRegistry registry;
  const TimePoint now(11s);
  for (const std::uint64_t viewer_id : {1, 2, 3, 4})
    registry.add_seat(now, 1, make_seat(viewer_id, viewer_id * 1s, 10'900ms));
  registry.add_seat(now, 2, make_seat(5, 10'960ms, 11s));
  const SeatRegistry::EvictionsByRelay expected = {
      {1, {{{"ticket", 1}, EvictionCause::Displaced}, {{"ticket", 2}, EvictionCause::Displaced}}}};
  EXPECT_EQ(registry.collect_evictions(now), expected);
}

TEST(SeatRegistry, RepeatedReloadsOnOneDeviceOccupyOneSeat) {
  SeatRegistry registry;
  const TimePoint now(11s);
  registry.add_seat(now, 1, make_seat(1, 1s, 11s));
  for (const std::uint64_t viewer_id : {8, 9, 10})
    registry.add_seat(now, 2, make_seat(viewer_id, viewer_id * 1s, (viewer_id + 1) * 1s));
  EXPECT_TRUE(registry.collect_evictions(now).empty());
}

}  // namespace
}  // namespace voxcast
