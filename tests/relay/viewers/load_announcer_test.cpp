#include "relay/viewers/load_announcer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

class LoadRecorder : public Transport {
 public:
  ConnectionId open_connection(TimePoint, const Address&, TransportKind, Role) override {
    return 0;
  }
  void send_message(ConnectionId connection, std::span<const ByteSpan> parts) override {
    loads[connection] = parse_message<EgressLoad>(parts[0]).value();
  }
  void close_connection(ConnectionId) override {}
  std::size_t get_queued_size(ConnectionId) const override { return 0; }

  std::map<ConnectionId, EgressLoad> loads;
};

TEST(LoadAnnouncer, MovesHalfOfTheDifferenceBetweenTwoRelays) {
  std::vector<ConnectionId> viewers(24);
  std::iota(viewers.begin(), viewers.end(), 1);
  const std::vector<ConnectionId> standbys{100};
  LoadRecorder crowded;
  LoadRecorder other;
  announce_load(crowded, 240, viewers, {});
  announce_load(other, 120, std::span(viewers).first(12), standbys);

  const EgressLoad standby_load = other.loads.at(standbys[0]);
  EXPECT_EQ(standby_load.arrival_percent, 130U);
  EXPECT_EQ(standby_load.departure_percent, 0U);
  const auto is_moved = [&](ConnectionId viewer) {
    return standby_load.arrival_percent < crowded.loads.at(viewer).departure_percent;
  };
  EXPECT_EQ(std::ranges::count_if(viewers, is_moved), 6);
}

}  // namespace
}  // namespace voxcast
