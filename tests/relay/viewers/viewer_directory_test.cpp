#include "relay/viewers/viewer_directory.h"

#include <set>

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(ViewerDirectory, PagesFitAMessageAndListEveryOtherRelayOnce) {
  Membership membership;
  for (int index = 0; index < 256; ++index) {
    const std::string name = "relay-" + std::to_string(1000 + index);
    membership.nodes.push_back({.name = name,
                                .role = Role::Relay,
                                .region = index % 3 == 0 ? "near" : "far",
                                .address = {name + ".example", 443}});
  }
  ViewerDirectory directory("relay-1000", Random(1));
  directory.apply_configuration({.membership = std::make_shared<Membership>(membership)});
  EXPECT_LE(serialize_message(directory.draw_relay_list()).size(), max_downlink_message_size);

  std::set<NodeName> names;
  for (bool is_last = false; !is_last;) {
    const RelayList list = directory.make_relay_page(names.size(), 1);
    ASSERT_LE(serialize_message(list).size(), max_downlink_message_size);
    for (const RelayContact& contact : list.other_relays)
      ASSERT_TRUE(names.insert(contact.name).second);
    is_last = list.page.value().is_last;
  }
  EXPECT_EQ(names.size(), 255U);
  EXPECT_TRUE(directory.make_relay_page(UINT32_MAX - 1, 1).other_relays.empty());
  const RelayList stage_request = directory.make_relay_page(DirectoryRequest::only_stages, 1);
  EXPECT_TRUE(stage_request.other_relays.empty() && !stage_request.page);
}

// Region "small" has 3 relays, "near/a" and "near/b" have 2 each, and "large" has 200.
ViewerDirectory make_nested_directory() {
  Membership membership;
  for (int index = 0; index < 207; ++index) {
    const std::string name = "relay-" + std::to_string(1000 + index);
    const char* region = index < 2   ? "near/a"
                         : index < 4 ? "near/b"
                         : index < 7 ? "small"
                                     : "large";
    membership.nodes.push_back(
        {.name = name, .role = Role::Relay, .region = region, .address = {name + ".example", 443}});
  }
  ViewerDirectory directory("relay-1000", Random(1));
  directory.apply_configuration({.membership = std::make_shared<Membership>(membership)});
  return directory;
}

TEST(ViewerDirectory, EachListHasEveryRelayOfASmallRegion) {
  ViewerDirectory directory = make_nested_directory();
  std::set<NodeName> names;
  for (int index = 0; index < 200; ++index) {
    const RelayList list = directory.draw_relay_list();
    ASSERT_EQ(std::ranges::count(list.other_relays, "small", &RelayContact::region), 3);
    for (const RelayContact& contact : list.other_relays) names.insert(contact.name);
  }
  EXPECT_GT(names.size(), 200U);
}

TEST(ViewerDirectory, MostRedirectsToAnotherRegionStayInTheTopLevelRegion) {
  ViewerDirectory directory = make_nested_directory();
  std::map<std::string, int> counts;
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(directory.draw_redirect(false)->region, "near/a");
    ++counts[directory.draw_redirect(true)->region];
  }
  EXPECT_GT(counts["near/b"], 120);
  EXPECT_GT(counts["large"], 20);
}

TEST(ViewerDirectory, RelaysHaveEqualVersionsExactlyIfTheirContentsAreEqual) {
  const auto make_configuration = [](std::initializer_list<const char*> names, StageState state) {
    Membership membership;
    for (const char* name : names) membership.nodes.push_back({.name = name, .role = Role::Relay});
    return ShardConfiguration{.stages = {{.name = "main", .state = {state}}},
                              .membership = std::make_shared<Membership>(membership)};
  };
  ViewerDirectory first("a", Random(1));
  ViewerDirectory second("b", Random(2));
  first.apply_configuration(make_configuration({"a", "b"}, StageState::Live));
  second.apply_configuration(make_configuration({"a", "b", "c"}, StageState::Live));
  EXPECT_NE(first.get_version(), second.get_version());
  second.apply_configuration(make_configuration({"a", "b"}, StageState::Hold));
  EXPECT_NE(first.get_version(), second.get_version());
  EXPECT_EQ(get_relay_hash(first.get_version()), get_relay_hash(second.get_version()));
  second.apply_configuration(make_configuration({"a", "b"}, StageState::Live));
  EXPECT_EQ(first.get_version(), second.get_version());
}

}  // namespace
}  // namespace voxcast
