#include "relay/source_census.h"

#include <deque>
#include <utility>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Relay i > 0 is a child of relay (i - 1) / 3. Connection 100 * i + j leads from relay i to j.
class SourceCensusTest : public testing::Test, public Transport {
 protected:
  void create_relays(int relay_count) {
    for (int index = 0; index < relay_count; ++index)
      membership.nodes.push_back({.name = std::to_string(index), .role = Role::Relay});
    for (const NodeRecord& node : membership.nodes)
      censuses.emplace_back(*this).set_membership(membership, node.name);
    has_frames.assign(censuses.size(), false);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 50ms) {
      for (std::size_t child = 1; child < censuses.size(); ++child) {
        const std::size_t parent = (child - 1) / 3;
        if (child == partitioned_index) continue;
        censuses[child].record_contact(now, 100 * child + parent, true);
        censuses[parent].record_contact(now, 100 * parent + child, false);
      }
      for (std::size_t index = 0; index < censuses.size(); ++index)
        censuses[index].update_census(now, has_frames[index]);
      for (const auto& [connection, report] : std::exchange(reports, {})) {
        const ConnectionId source = connection / 100, destination = connection % 100;
        if (source != partitioned_index && destination != partitioned_index)
          censuses[destination].handle_report(now, 100 * destination + source, report);
      }
    }
  }

  std::vector<NodeName> list_candidates(std::size_t index) const {
    std::vector<NodeName> names;
    for (const RelayContact& relay : censuses[index].get_candidates()) names.push_back(relay.name);
    return names;
  }

  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 0;
  }
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    reports.emplace_back(connection, parse_message<CensusReport>(parts.front()).value());
    ++report_count;
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  TimePoint now{1h};
  Membership membership;
  std::deque<SourceCensus> censuses;
  std::vector<std::optional<bool>> has_frames;
  std::size_t partitioned_index = SIZE_MAX;
  std::vector<std::pair<ConnectionId, CensusReport>> reports;
  int report_count = 0;
};

TEST_F(SourceCensusTest, EveryRelayNamesTheUnreachableOneWithinASecond) {
  create_relays(40);
  partitioned_index = 39;
  run_for(1s);
  for (std::size_t index = 0; index < 39; ++index)
    EXPECT_THAT(list_candidates(index), ElementsAre("39"));
  // It knows only itself.
  EXPECT_THAT(list_candidates(39), IsEmpty());
}

TEST_F(SourceCensusTest, NamesNoRelayAtAnyTimeIfAllLoseTheirFrames) {
  create_relays(40);
  for (int step = 0; step < 40; ++step) {
    run_for(50ms);
    for (std::size_t index = 0; index < 40; ++index) ASSERT_THAT(list_candidates(index), IsEmpty());
  }
}

TEST_F(SourceCensusTest, NamesARelayThatRegainsItsFramesOrStopsReporting) {
  create_relays(40);
  run_for(2s);
  has_frames[20] = true;
  run_for(600ms);
  EXPECT_THAT(list_candidates(39), ElementsAre("20"));
  partitioned_index = 30;
  run_for(1400ms);
  EXPECT_THAT(list_candidates(39), ElementsAre("20", "30"));
  has_frames[39] = true;
  run_for(50ms);
  EXPECT_THAT(list_candidates(39), IsEmpty());
}

TEST_F(SourceCensusTest, CountsRelaysWithoutASubscriptionBelowOneWithoutFrames) {
  create_relays(40);
  has_frames.assign(40, std::nullopt);
  has_frames[0] = false;
  partitioned_index = 39;
  run_for(1s);
  EXPECT_THAT(list_candidates(0), ElementsAre("39"));
  has_frames[0] = true;
  run_for(500ms);
  report_count = 0;
  run_for(1s);
  EXPECT_EQ(report_count, 0);
}

TEST_F(SourceCensusTest, SendsNothingInASmallCluster) {
  create_relays(min_census_relay_count - 1);
  run_for(1s);
  EXPECT_EQ(report_count, 0);
}

TEST_F(SourceCensusTest, IgnoresAReportOfAnotherMembershipOrSize) {
  create_relays(40);
  partitioned_index = 39;
  run_for(1s);
  censuses[12].update_census(now += 250ms, false);
  const std::uint64_t hash = reports.front().second.relay_list_hash;
  for (const CensusReport& report :
       {CensusReport{hash + 1, Bytes(5, 0xff)}, CensusReport{hash, Bytes(6, 0xff)}}) {
    censuses[12].record_contact(now, 1239, false);
    censuses[12].handle_report(now, 1239, report);
    run_for(500ms);
    EXPECT_THAT(list_candidates(12), ElementsAre("39"));
  }
}

}  // namespace
}  // namespace voxcast
