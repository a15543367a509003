#include "client/session/relay_directory.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(RelayDirectoryTest, ParsesWebOrigins) {
  EXPECT_EQ(*parse_web_origin("https://a.example"), (Address{"a.example", 443}));
  EXPECT_EQ(*parse_web_origin("http://a.example:81/"), (Address{"a.example", 81}));
  EXPECT_EQ(*parse_web_origin("http://[::1]"), (Address{"::1", 80}));
  EXPECT_FALSE(parse_web_origin(""));
  EXPECT_FALSE(parse_web_origin("ftp://a.example"));
}

TEST(RelayDirectoryTest, BrowserIgnoresARelayWithoutAWebUrl) {
  RelayDirectory directory({}, true, 1);
  EXPECT_FALSE(directory.add_contact({.name = "a", .address = {"a", 1}}));
  EXPECT_TRUE(directory.add_contact({.name = "b", .address = {"b", 1}, .web_url = "https://b"}));
  EXPECT_TRUE(directory.find_relay({"b", 443}));
}

TEST(RelayDirectoryTest, CompleteListRemovesOtherRelaysButNoInitialAddress) {
  RelayDirectory directory({{"first", 1}}, false, 1);
  KnownRelay sender{.address = {"sender", 1}};
  directory.add_contact({.address = {"removed", 1}});
  EXPECT_EQ(directory.make_request(7)->first_relay_index, 0U);
  EXPECT_TRUE(directory.handle_relay_list(sender, {7, {}, {{.address = {"a", 1}}}, {{0, false}}}));
  EXPECT_EQ(directory.make_request(7)->first_relay_index, 1U);
  EXPECT_TRUE(directory.find_relay({"removed", 1}));
  EXPECT_FALSE(directory.handle_relay_list(sender, {7, {}, {{.address = {"b", 1}}}, {{1, true}}}));
  EXPECT_FALSE(directory.find_relay({"removed", 1}));
  for (const char* host : {"first", "a", "b"}) EXPECT_TRUE(directory.find_relay({host, 1}));
}

TEST(RelayDirectoryTest, NativeWebSocketStartsWithTheHttpsPort) {
  RelayDirectory directory({}, false, 1);
  const KnownRelay relay = *directory.add_contact({.address = {"a", 1}, .web_url = "https://a"});
  EXPECT_EQ(relay.get_address(TransportKind::WebSocket), (Address{"a", 443}));
  EXPECT_EQ(relay.get_address(TransportKind::Datagram), (Address{"a", 1}));
}

TEST(RelayDirectoryTest, PublishesOnlyACompleteStageListOfOneVersion) {
  RelayDirectory directory({}, false, 1);
  KnownRelay sender;
  directory.make_request(1);
  directory.handle_relay_list(sender, {.directory_version = 1, .page = {{.is_last = true}}});
  directory.handle_stage_list({1, 2, 0, {{"a"}}});
  directory.handle_stage_list({2, 2, 1, {{"other version"}}});
  EXPECT_TRUE(directory.get_stages().empty());
  EXPECT_TRUE(directory.make_request(1));
  directory.handle_stage_list({1, 2, 1, {{"b"}}});
  EXPECT_EQ(directory.get_stages(), (std::vector<StageListEntry>{{"a"}, {"b"}}));
  EXPECT_FALSE(directory.make_request(1));
}

TEST(RelayDirectoryTest, AChangeOfOnlyTheStagesRequestsNoRelay) {
  RelayDirectory directory({}, false, 1);
  KnownRelay sender;
  directory.make_request(make_directory_version(7, 1));
  // The stages change during the download.
  const std::uint64_t version = make_directory_version(7, 2);
  directory.handle_relay_list(sender, {version, {}, {{.address = {"a", 1}}}, {{0, true}}});
  EXPECT_EQ(directory.make_request(version)->first_relay_index, DirectoryRequest::only_stages);
  directory.handle_relay_list(sender, {version});
  directory.handle_stage_list({version, 1, 0, {{"main"}}});
  EXPECT_FALSE(directory.make_request(version));
  EXPECT_TRUE(directory.find_relay({"a", 1}));
  EXPECT_FALSE(directory.make_changes_request(version));
  EXPECT_EQ(directory.make_changes_request(make_directory_version(8, 2))->known_relay_hash, 7U);
  directory.handle_relay_changes({.known_relay_hash = 7});
  EXPECT_EQ(directory.make_request(make_directory_version(8, 2))->first_relay_index, 0U);
}

TEST(RelayDirectoryTest, RestartsTheListIfALaterPageComesFromAnotherRelay) {
  RelayDirectory directory({}, false, 1);
  KnownRelay sender;
  directory.add_contact({.address = {"b", 1}});
  directory.make_request(7);
  directory.handle_relay_list(sender, {7, {"first"}, {{.address = {"a", 1}}}, {{0, false}}});
  directory.handle_relay_list(sender, {7, {"second"}, {{.address = {"a", 1}}}, {{1, true}}});
  EXPECT_TRUE(directory.find_relay({"b", 1}));
  EXPECT_EQ(directory.make_request(7)->first_relay_index, 0U);
}

}  // namespace
}  // namespace voxcast
