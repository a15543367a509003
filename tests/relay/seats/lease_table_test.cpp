#include "relay/seats/lease_table.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

class LeaseTableTest : public testing::Test {
 protected:
  static Seat make_seat(std::uint64_t viewer_id, const NodeName& home = "") {
    return {.key = {std::to_string(viewer_id), viewer_id},
            .reservation_id = viewer_id,
            .rate_kbps = 1000,
            .home = home};
  }

  void end_session(std::uint64_t viewer_id, SessionEnd end) {
    table_.end_session({}, make_seat(viewer_id).key, viewer_id, end);
  }

  std::int64_t count_free_slots(Duration time = {}) {
    table_.update_leases(TimePoint(time));
    return table_.get_free_slots().count_viewers(1000);
  }

  Seat get_seat(std::uint64_t viewer_id) const { return table_.get_seat(make_seat(viewer_id).key); }

  LeaseTable table_{"own", {2, 100'000}, 60s};
};

TEST_F(LeaseTableTest, SlotOfAViewerThatLeftIsFreeAfterItCouldHaveResumed) {
  for (const int viewer_id : {1, 2}) {
    table_.start_session(make_seat(viewer_id), true);
    end_session(viewer_id, SessionEnd::Closed);
  }
  table_.apply_verdict(TimePoint(1s), {SeatAction::RenewLease, make_seat(2)});
  EXPECT_EQ(count_free_slots(2s), 0);
  EXPECT_EQ(count_free_slots(3s), 1);
}

TEST_F(LeaseTableTest, SlotOfAViewerThatMovedIsKeptUntilItsLeaseExpires) {
  table_.start_session(make_seat(1), true);
  end_session(1, SessionEnd::Moved);
  EXPECT_EQ(count_free_slots(59s), 1);
  table_.apply_verdict(TimePoint(59s), {SeatAction::RenewLease, make_seat(1)});
  EXPECT_EQ(count_free_slots(118s), 1);
  EXPECT_EQ(count_free_slots(119s), 2);
}

TEST_F(LeaseTableTest, ReleaseOfAnEarlierSessionIsIgnored) {
  table_.start_session(make_seat(1), true);
  end_session(1, SessionEnd::Moved);
  const SeatVerdict release{SeatAction::ReleaseSlot, get_seat(1)};
  Seat returned = make_seat(1, "other");
  returned.reservation_id = 7;
  table_.start_session(returned, false);
  table_.end_session({}, returned.key, 7, SessionEnd::Moved);
  table_.apply_verdict({}, release);
  EXPECT_EQ(count_free_slots(), 1);
  table_.apply_verdict({}, {SeatAction::ReleaseSlot, get_seat(1)});
  EXPECT_EQ(count_free_slots(), 2);
}

TEST_F(LeaseTableTest, ViewerInTheReserveGetsTheNextFreeSlot) {
  for (const int viewer_id : {1, 2, 3}) table_.start_session(make_seat(viewer_id, "other"), false);
  EXPECT_EQ(table_.get_home(make_seat(2).key), "own");
  EXPECT_EQ(table_.get_home(make_seat(3).key), "other");
  end_session(1, SessionEnd::Closed);
  EXPECT_EQ(count_free_slots(3s), 0);
  EXPECT_EQ(get_seat(3).hold, SlotHold::Held);
}

TEST_F(LeaseTableTest, RestartedRelayReturnsWhatItTookOverWhenItLearnsItsOwnLeases) {
  for (const int viewer_id : {1, 2}) table_.start_session(make_seat(viewer_id, "other"), false);
  table_.apply_verdict({}, {SeatAction::RenewLease, make_seat(3, "own")});
  EXPECT_EQ(get_seat(3).hold, SlotHold::Owed);
  EXPECT_EQ(count_free_slots(), 0);
  EXPECT_EQ(get_seat(1).hold, SlotHold::None);
  EXPECT_EQ(get_seat(2).hold, SlotHold::Held);
  EXPECT_EQ(get_seat(3).hold, SlotHold::Held);
}

TEST_F(LeaseTableTest, OneTicketCannotCollectSlots) {
  for (std::uint64_t viewer_id = 1; viewer_id < 10; ++viewer_id) {
    Seat seat = make_seat(viewer_id);
    seat.key.ticket_id = "ticket";
    table_.start_session(seat, true);
    table_.end_session({}, seat.key, viewer_id, SessionEnd::Moved);
    EXPECT_EQ(count_free_slots(), 1);
  }
}

}  // namespace
}  // namespace voxcast
