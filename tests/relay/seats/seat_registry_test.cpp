#include "relay/seats/seat_registry.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

Seat make_seat(std::uint64_t viewer_id, Duration claim_time, Duration receive_time) {
  return {.key = {"ticket", viewer_id},
          .seat_count = 2,
          .claim_time = ClusterTime(claim_time),
          .receive_time = ClusterTime(receive_time),
          .hold = SlotHold::Held};
}

Seat make_lease(SeatState state, SlotHold hold, Duration primary_time) {
  return {.key = {"ticket", 1},
          .state = state,
          .hold = hold,
          .primary_time = ClusterTime(primary_time),
          .home = "1"};
}

class SeatRegistryTest : public testing::Test {
 protected:
  using Targets = std::set<std::pair<ConnectionId, std::uint64_t>>;  // Relays and viewer ids.

  void report_seats(ConnectionId relay, std::vector<Seat> seats) {
    registry_.add_report(now_, relay, std::to_string(relay % 100),
                         {std::move(seats), ++sequence_number_});
  }

  // Returns those of the next check.
  Targets collect_verdicts(SeatAction action = SeatAction::EvictDisplaced) {
    registry_.take_verdicts();
    registry_.handle_timeout(now_ += 500ms);
    Targets targets;
    for (const auto& [relay, verdicts] : registry_.take_verdicts()) {
      for (const SeatVerdict& verdict : verdicts) {
        if (verdict.action == action) targets.emplace(relay, verdict.seat.key.viewer_id);
      }
    }
    return targets;
  }

  SeatRegistry registry_;
  TimePoint now_{11s};
  std::uint64_t sequence_number_ = 0;
};

TEST_F(SeatRegistryTest, ReloadOnOneDeviceDoesNotDisplaceTheOther) {
  report_seats(1, {make_seat(1, 1s, 11s)});
  report_seats(2, {make_seat(2, 2s, 10s)});
  report_seats(3, {make_seat(3, 10s, 11s)});
  EXPECT_EQ(collect_verdicts(), Targets());
  report_seats(2, {make_seat(2, 2s, 11s)});
  EXPECT_EQ(collect_verdicts(), (Targets{{1, 1}}));
}

TEST_F(SeatRegistryTest, IgnoresTheSeatsOfASilentRelay) {
  report_seats(2, {make_seat(2, 2s, 11s), make_seat(3, 2s, 11s)});
  now_ += 3s;
  report_seats(1, {make_seat(1, 1s, 11s)});
  EXPECT_EQ(collect_verdicts(), Targets());
}

TEST_F(SeatRegistryTest, AsksForAnOldSeatBeforeItEvicts) {
  report_seats(2, {make_seat(2, 2s, 11s), make_seat(3, 2s, 11s)});
  now_ += 3s;
  report_seats(2, {});
  report_seats(1, {make_seat(1, 1s, 14s)});
  EXPECT_EQ(collect_verdicts(), Targets());
  EXPECT_EQ(collect_verdicts(SeatAction::Refresh), (Targets{{1, 1}, {2, 2}, {2, 3}}));
  report_seats(2, {make_seat(2, 2s, 14s), make_seat(3, 2s, 14s)});
  EXPECT_EQ(collect_verdicts(), (Targets{{1, 1}}));
}

TEST_F(SeatRegistryTest, ViewerThatKeepsRejoiningDoesNotHideTheOthers) {
  for (const std::uint64_t viewer_id : {1, 2, 3, 4})
    report_seats(1, {make_seat(viewer_id, viewer_id * 1s, 10'900ms)});
  report_seats(2, {make_seat(5, 10'960ms, 11s)});
  EXPECT_EQ(collect_verdicts(), (Targets{{1, 1}, {1, 2}}));
}

TEST_F(SeatRegistryTest, RepeatedReloadsOnOneDeviceOccupyOneSeat) {
  report_seats(1, {make_seat(1, 1s, 11s)});
  for (const std::uint64_t viewer_id : {8, 9, 10})
    report_seats(2, {make_seat(viewer_id, viewer_id * 1s, (viewer_id + 1) * 1s)});
  EXPECT_EQ(collect_verdicts(), Targets());
}

TEST_F(SeatRegistryTest, ViewersWithinTheirLimitsNeedNoChecks) {
  report_seats(1, {make_seat(1, 1s, 11s), make_seat(2, 1s, 11s)});
  EXPECT_TRUE(registry_.take_verdicts().empty());
  EXPECT_EQ(registry_.get_next_timeout(), no_timeout);
}

TEST_F(SeatRegistryTest, OvertakenReportIsIgnored) {
  EXPECT_TRUE(registry_.add_report(now_, 1, "1", {{}, 2}));
  EXPECT_FALSE(registry_.add_report(now_, 1, "1",
                                    {{make_lease(SeatState::Playing, SlotHold::None, 1s)}, 1}));
  EXPECT_EQ(registry_.get_next_timeout(), no_timeout);
}

TEST_F(SeatRegistryTest, ReleasesOnlyTheOlderOfTwoSlots) {
  report_seats(1, {make_lease(SeatState::Away, SlotHold::Held, 1s)});
  report_seats(2, {make_lease(SeatState::Playing, SlotHold::Owed, 3s)});
  EXPECT_EQ(collect_verdicts(SeatAction::ReleaseSlot), (Targets{{2, 1}}));
  report_seats(2, {make_lease(SeatState::Away, SlotHold::Held, 3s)});
  EXPECT_EQ(collect_verdicts(SeatAction::ReleaseSlot), (Targets{{1, 1}}));
}

TEST_F(SeatRegistryTest, ReturnsALeaseToTheNextRunOfItsHome) {
  report_seats(1, {make_lease(SeatState::Away, SlotHold::Held, 1s)});
  report_seats(2, {make_lease(SeatState::Playing, SlotHold::None, 2s)});
  EXPECT_EQ(collect_verdicts(SeatAction::RenewLease), Targets());
  report_seats(101, {});
  EXPECT_EQ(collect_verdicts(SeatAction::RenewLease), (Targets{{101, 1}}));
}

TEST_F(SeatRegistryTest, ClosedPrimaryReleasesOnlyTheSlotsOfEarlierSessions) {
  report_seats(1, {make_lease(SeatState::Away, SlotHold::Held, 2s)});
  report_seats(2, {make_lease(SeatState::Left, SlotHold::None, 1s)});
  EXPECT_EQ(collect_verdicts(SeatAction::ReleaseSlot), Targets());
  report_seats(2, {make_lease(SeatState::Left, SlotHold::None, 3s)});
  EXPECT_EQ(collect_verdicts(SeatAction::ReleaseSlot), (Targets{{1, 1}}));
}

TEST_F(SeatRegistryTest, ForgetsTheSeatsOfAClosedConnection) {
  report_seats(1, {make_seat(1, 1s, 11s), make_seat(2, 2s, 11s), make_seat(3, 3s, 11s)});
  registry_.remove_relay(1);
  for (int check = 0; check < 2; ++check) EXPECT_EQ(collect_verdicts(), Targets());
  EXPECT_EQ(registry_.get_next_timeout(), no_timeout);
}

}  // namespace
}  // namespace voxcast
