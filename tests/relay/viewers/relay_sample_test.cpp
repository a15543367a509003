// A viewer's RelayDirectory against a relay's ViewerDirectory, while the membership changes.
#include <gtest/gtest.h>

#include "client/session/relay_directory.h"
#include "relay/viewers/viewer_directory.h"

namespace voxcast {
namespace {

class RelaySampleTest : public testing::Test {
 protected:
  void add_relays(const std::string& region, int count) {
    for (; count > 0; --count) {
      const std::string name = "relay-" + std::to_string(next_relay_number++);
      const Address address{name + ".example.com", 7400};
      membership.nodes.push_back({.name = name,
                                  .role = Role::Relay,
                                  .region = region,
                                  .address = address,
                                  .web_url = "https://" + address.host});
    }
    publish_membership();
  }

  void publish_membership() {
    relay.apply_configuration({.membership = std::make_shared<Membership>(membership)});
  }

  // Exchanges messages until the viewer requests nothing. Returns the size of the relay's messages.
  std::size_t update_viewer(std::uint64_t sample_id = 1) {
    std::size_t total_size = 0;
    const auto transmit_message = [&]<typename Message>(const Message& message) {
      const Bytes bytes = serialize_message(message);
      EXPECT_LE(bytes.size(), max_downlink_message_size);
      total_size += bytes.size();
      return parse_message<Message>(bytes).value();
    };
    for (int request_count = 0; request_count < 100; ++request_count) {
      if (const auto changes = viewer.make_changes_request(relay.get_version())) {
        viewer.handle_relay_changes(
            transmit_message(relay.draw_relay_changes(changes->known_relay_hash)));
      } else if (const auto page = viewer.make_request(relay.get_version())) {
        KnownRelay sender;
        viewer.handle_relay_list(
            sender, transmit_message(relay.make_relay_page(page->first_relay_index, sample_id)));
        viewer.handle_stage_list(relay.make_stage_lists({}).front());
      } else {
        return total_size;
      }
    }
    ADD_FAILURE() << "the viewer sends more than 100 requests";
    return total_size;
  }

  int count_known_relays(const std::string& region) {
    return static_cast<int>(std::ranges::count_if(membership.nodes, [&](const NodeRecord& node) {
      return node.region == region && viewer.find_relay(node.address) != nullptr;
    }));
  }

  Membership membership;
  int next_relay_number = 10000;
  ViewerDirectory relay{"relay-10000", Random(1)};
  RelayDirectory viewer{{}, false, 1};
};

TEST_F(RelaySampleTest, DownloadDoesNotGrowWithTheCluster) {
  for (const int relay_count : {400, 1600}) {
    for (const char* region : {"home", "a", "b", "c"}) add_relays(region, relay_count / 4);
    viewer = RelayDirectory({}, false, 1);
    const std::size_t join_size = update_viewer();
    EXPECT_LE(join_size, 22'000U);
    std::size_t change_size = 0;
    for (int index = 0; index < 10; ++index) {
      add_relays("a", 1);
      change_size = std::max(change_size, update_viewer());
    }
    EXPECT_LE(change_size, 100U);
    RecordProperty("join_size_" + std::to_string(relay_count), std::to_string(join_size));
    RecordProperty("change_size_" + std::to_string(relay_count), std::to_string(change_size));
  }
}

TEST_F(RelaySampleTest, HalfIsOfTheRelaysRegionAndEveryRegionHasAShare) {
  add_relays("home", 500);
  add_relays("large", 1200);
  add_relays("medium", 297);
  add_relays("small", 3);
  update_viewer();
  EXPECT_EQ(count_known_relays("home"), 128);
  EXPECT_EQ(count_known_relays("large"), 62);
  EXPECT_EQ(count_known_relays("medium"), 62);
  EXPECT_EQ(count_known_relays("small"), 3);
}

TEST_F(RelaySampleTest, SamplesCoverARegionEvenly) {
  add_relays("home", 511);
  std::map<NodeName, int> counts;
  for (std::uint64_t sample_id = 0; sample_id < 400; ++sample_id) {
    for (const RelayContact& contact : relay.make_relay_page(0, sample_id).other_relays)
      ++counts[contact.name];
  }
  // Each has a probability of one half, and the first ten always fit the first page.
  for (int number = 10001; number <= 10010; ++number)
    EXPECT_NEAR(counts["relay-" + std::to_string(number)], 200, 50) << number;
}

TEST_F(RelaySampleTest, ViewerKnowsEveryRelayOfASmallClusterAfterEachChange) {
  add_relays("home", 100);
  update_viewer();
  Random random(2);
  for (int step = 0; step < 50; ++step) {
    // A viewer may miss several versions.
    std::vector<Address> removed_addresses;
    for (std::uint64_t count = 1 + random.draw_index(3); count > 0; --count) {
      add_relays("home", 2);
      const auto removed = membership.nodes.begin() + 1 + std::ptrdiff_t(random.draw_index(50));
      removed_addresses.push_back(removed->address);
      const auto moved = membership.nodes.erase(removed);
      removed_addresses.push_back(moved->address);
      ++moved->address.port;
      publish_membership();
    }
    EXPECT_LE(update_viewer(), 1000U);
    ASSERT_EQ(count_known_relays("home"), std::ssize(membership.nodes) - 1);
    for (const Address& address : removed_addresses) ASSERT_FALSE(viewer.find_relay(address));
  }
}

TEST_F(RelaySampleTest, NewRegionThatGrowsByOneRelayAtATimeDoesNotDisplaceTheOthers) {
  add_relays("home", 200);
  add_relays("old", 200);
  update_viewer();
  viewer.add_round_trip_time(*viewer.add_contact({.name = "near", .region = "home"}), 10ms);
  for (int index = 0; index < 200; ++index) {
    add_relays("new", 1);
    update_viewer();
  }
  EXPECT_NEAR(count_known_relays("home"), 128, 3);
  EXPECT_NEAR(count_known_relays("old"), 64, 3);
  EXPECT_NEAR(count_known_relays("new"), 64, 3);
}

TEST_F(RelaySampleTest, ShrinkingClusterDoesNotDepleteTheSample) {
  add_relays("home", 1000);
  update_viewer();
  while (membership.nodes.size() > 200) {
    membership.nodes.resize(membership.nodes.size() - 20);
    publish_membership();
    update_viewer();
    const int other_count = static_cast<int>(membership.nodes.size()) - 1;
    ASSERT_GE(count_known_relays("home"), other_count < 255 ? other_count : 224);
  }
}

TEST_F(RelaySampleTest, ViewerDownloadsANewSampleAfterTooManyChanges) {
  add_relays("home", 10);
  update_viewer();
  for (int index = 0; index < 40; ++index) add_relays("home", 1);
  update_viewer();
  EXPECT_EQ(count_known_relays("home"), 49);
  add_relays("home", 100);
  update_viewer();
  EXPECT_EQ(count_known_relays("home"), 149);
}

}  // namespace
}  // namespace voxcast
