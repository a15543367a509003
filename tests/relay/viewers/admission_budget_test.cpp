#include "relay/viewers/admission_budget.h"

#include <gtest/gtest.h>

#include <thread>

namespace voxcast {
namespace {

constexpr double viewer_mbps = 1.16;  // The default base-layer cap, and audio.

AdmissionRequest make_request(std::uint64_t viewer_id, bool was_admitted = false) {
  return {.ticket_id = std::to_string(viewer_id),
          .viewer_id = viewer_id,
          .was_admitted = was_admitted,
          .base_layer_cap_mbps = 1};
}

int count_admissions(AdmissionBudget& budget, std::uint64_t first_viewer_id, bool was_admitted) {
  int admitted_count = 0;
  for (std::uint64_t id = first_viewer_id; id < first_viewer_id + 300; ++id) {
    const JoinResult result = budget.reserve_session(make_request(id, was_admitted)).result;
    admitted_count += result == JoinResult::Admitted ? 1 : 0;
  }
  return admitted_count;
}

TEST(AdmissionBudget, KeepsTheReserveOfEgressAndOfViewers) {
  for (AdmissionOptions options :
       {AdmissionOptions{.egress_mbps = 100 * viewer_mbps}, {.max_viewer_count = 100}}) {
    options.failover_reserve_fraction = 0.6;
    AdmissionBudget budget(options);
    EXPECT_EQ(count_admissions(budget, 0, false), 40);
    EXPECT_EQ(budget.get_status().spare_viewer_count, 0U);
    EXPECT_EQ(budget.get_status().spare_failover_count, 160U);
    EXPECT_EQ(count_admissions(budget, 1000, true), 160);
  }
}

TEST(AdmissionBudget, ShardsOnSeveralThreadsShareOneLimit) {
  AdmissionBudget budget({.egress_mbps = 300 * viewer_mbps});
  {
    std::vector<std::jthread> threads;
    for (std::uint64_t index = 0; index < 3; ++index) {
      threads.emplace_back([&budget, index] { count_admissions(budget, 1000 * index, true); });
    }
  }
  EXPECT_EQ(budget.get_status().viewer_count, 600U);
}

TEST(AdmissionBudget, FullRelayAllowsAStageSwitchUnlessTheCapIsHigher) {
  AdmissionBudget budget({.egress_mbps = viewer_mbps / 2});
  AdmissionRequest request = make_request(1, true);
  for (int switch_index = 0; switch_index < 2; ++switch_index) {
    request.replaced_id = budget.reserve_session(request).reservation_id;
    ASSERT_NE(request.replaced_id, 0U);
  }
  request.base_layer_cap_mbps = 2;
  EXPECT_EQ(budget.reserve_session(request).result, JoinResult::Full);
  EXPECT_EQ(budget.get_status().reserved_mbps, viewer_mbps);
  EXPECT_TRUE(budget.get_superseded_ids().empty());
  budget.release_session({}, request.replaced_id, SessionEnd::Closed);
  EXPECT_EQ(budget.get_status().reserved_mbps, 0);
}

TEST(AdmissionBudget, BusyRelayRedirectsOnlyANewViewerThatAllowsIt) {
  AdmissionBudget budget({.egress_mbps = 10});
  const auto join_relay = [&](AdmissionRequest request, bool allows_redirect) {
    request.allows_redirect = allows_redirect;
    return budget.reserve_session(request).result;
  };
  EXPECT_EQ(join_relay(make_request(1), true), JoinResult::Admitted);
  EXPECT_EQ(join_relay(make_request(2), true), JoinResult::Redirected);
  EXPECT_EQ(budget.get_status().viewer_count, 1U);
  EXPECT_EQ(join_relay(make_request(2), false), JoinResult::Admitted);
  EXPECT_EQ(join_relay(make_request(3, true), true), JoinResult::Admitted);
}

// Two held slots would make the registrars release the home's, which would be sold again.
TEST(AdmissionBudget, ViewerInTheReserveGainsNoSlotByRejoiningWithItsTicket) {
  AdmissionBudget budget({.max_viewer_count = 2}, "own");
  ASSERT_EQ(budget.reserve_session(make_request(1)).result, JoinResult::Admitted);
  AdmissionRequest failover = make_request(2, true);
  failover.home_relay = "other";
  ASSERT_EQ(budget.reserve_session(failover).result, JoinResult::Admitted);
  ASSERT_EQ(budget.reserve_session(make_request(2)).result, JoinResult::Admitted);
  budget.update_leases({});
  EXPECT_EQ(budget.get_seat({"2", 2}).hold, SlotHold::None);
  EXPECT_EQ(budget.get_home({"2", 2}), "other");
}

TEST(AdmissionBudget, WithholdsFreedCapacityAtOnce) {
  AdmissionBudget budget({.max_viewer_count = 2});
  budget.release_session({}, budget.reserve_session(make_request(1)).reservation_id,
                         SessionEnd::Closed);
  EXPECT_EQ(budget.reserve_session(make_request(2)).result, JoinResult::Full);
  budget.update_leases(TimePoint(3s));
  EXPECT_EQ(budget.reserve_session(make_request(2)).result, JoinResult::Admitted);
}

TEST(AdmissionBudget, WithholdsCapacityOnceForEachExpiredTicketBeyondAQuarter) {
  AdmissionBudget budget({.max_viewer_count = 80});
  const auto count_withheld_slots = [&](Duration time) {
    budget.update_leases(TimePoint(time));
    const AdmissionStatus status = budget.get_status();
    return 40 - status.viewer_count - status.spare_viewer_count;
  };
  const auto expire_sessions = [&](Duration time, int first_id, int end_id) {
    for (int id = first_id; id < end_id; ++id) {
      budget.release_session(TimePoint(time),
                             budget.reserve_session(make_request(id, true)).reservation_id,
                             SessionEnd::Silent);
    }
    return count_withheld_slots(time);
  };
  EXPECT_EQ(expire_sessions(0min, 0, 10), 0U);
  EXPECT_EQ(expire_sessions(1min, 5, 25), 15U);
  budget.reserve_session(make_request(7, true));
  EXPECT_EQ(count_withheld_slots(1min), 14U);
  EXPECT_EQ(expire_sessions(2min, 25, 50), 39U);
  EXPECT_EQ(count_withheld_slots(13min), 0U);
}

TEST(AdmissionBudget, LimitsStandbySessionsPerTicket) {
  AdmissionBudget budget({.max_sessions_per_ticket = 1});
  for (std::uint64_t viewer_id = 1; viewer_id <= 4; ++viewer_id)
    EXPECT_EQ(budget.reserve_session({"id", viewer_id, true}).result, JoinResult::Standby);
  EXPECT_EQ(budget.reserve_session({"id", 5, true}).result, JoinResult::SessionLimit);
}

TEST(AdmissionBudget, EachThreadGetsAtLeastTheEgressThatItsViewersHaveReserved) {
  AdmissionBudget budget({.egress_mbps = 58});
  std::vector<ReservationId> ids;
  for (std::uint64_t viewer_id = 1; viewer_id <= 17; ++viewer_id) {
    AdmissionRequest request = make_request(viewer_id);
    if (viewer_id == 1) request.base_layer_cap_mbps = 10;
    ids.push_back(budget.reserve_session(request).reservation_id);
  }
  const double share_mbps = budget.get_egress_share_mbps(std::span(ids).first(1));
  EXPECT_GE(share_mbps, 10 + AdmissionBudget::audio_cap_mbps);
  EXPECT_DOUBLE_EQ(share_mbps + budget.get_egress_share_mbps(std::span(ids).subspan(1)), 58);
}

TEST(AdmissionBudget, ThreadsShareTheUnreservedEgressByViewerCount) {
  AdmissionBudget budget({.egress_mbps = 18});
  std::vector<ReservationId> ids;
  for (const double cap_mbps : {0.25, 8.0}) {
    AdmissionRequest request = make_request(ids.size() + 1);
    request.base_layer_cap_mbps = cap_mbps;
    ids.push_back(budget.reserve_session(request).reservation_id);
  }
  EXPECT_NEAR(budget.get_egress_share_mbps(std::span(ids).first(1)), 0.25 + (18 - 8.25) / 2, 0.01);
}

TEST(AdmissionBudget, StandbysTakeNoPartOfTheEgress) {
  AdmissionBudget budget({.egress_mbps = 100});
  std::vector<ReservationId> ids;
  for (std::uint64_t viewer_id = 1; viewer_id <= 12; ++viewer_id) {
    AdmissionRequest request = make_request(viewer_id);
    request.is_standby = viewer_id > 4;
    const AdmissionDecision decision = budget.reserve_session(request);
    ASSERT_EQ(decision.result, request.is_standby ? JoinResult::Standby : JoinResult::Admitted);
    if (!request.is_standby) ids.push_back(decision.reservation_id);
  }
  EXPECT_DOUBLE_EQ(budget.get_egress_share_mbps(std::span(ids).first(1)), 25);
  EXPECT_DOUBLE_EQ(budget.get_egress_share_mbps(std::span(ids).subspan(1)), 75);
}

}  // namespace
}  // namespace voxcast
