#include "control/migration/legacy_import.h"

#include <boost/algorithm/hex.hpp>

#include "control/control_fixture.h"
#include "control/store_keys.h"

namespace voxcast::testing_services {
namespace {

using Names = std::vector<std::string>;

// As release 0.2.0 wrote them.
constexpr const char* node_record =
    R"({"address":"added:1","has_audio":false,"has_images":false,"name":"added","region":"eu",
        "role":"relay","stage":"","web_url":""})";
constexpr const char* held_stage =
    R"({"name":"side","state":"hold","state_change_time":5000000,"frame_rate_hz":25,
        "state_changes":[[0,"ended",false],[5000000,"hold",false]],"settings_change_time":5000000,
        "state_command_version":3000000000001,"settings_command_version":3000000000000})";
constexpr const char* removed_stage =
    R"({"name":"main","state":"ended","state_change_time":6000000,"is_removed":true,
        "state_command_version":3000000000002})";

std::string format_snapshot(const std::string& holder, const std::string& store_id = "old") {
  std::string holder_record = node_record;
  holder_record.replace(holder_record.find(R"("added",)"), 7, '"' + holder + '"');
  return R"({"membership":{"nodes":[)" + std::string(node_record) + "," + holder_record +
         R"(],"revoked_tickets":["refunded"],"stages":[)" + removed_stage + "," + held_stage +
         R"(]},"node_versions":{"added":3000000000000,"configured":3000000000000},"revision":7,)" +
         R"("store_id":")" + store_id + R"("})";
}

std::string sign_snapshot(std::string text, Role role = Role::Control) {
  const std::string signature = *make_test_document_signer(role, "signer").sign_text(text);
  return text.replace(0, 1, R"({"signature":")" + boost::algorithm::hex(signature) + R"(",)");
}

NodeDisk make_disk(const std::string& text, const Names& signed_copies = {}) {
  NodeDisk disk{.legacy_snapshot = *parse_legacy_snapshot(text)};
  disk.legacy_snapshot->signed_copies = signed_copies;
  return disk;
}

class LegacyImportTest : public ControlFixture {
 protected:
  static void expect_records(const Membership& membership) {
    ASSERT_NE(find_node(membership, "added"), nullptr);
    EXPECT_EQ(find_node(membership, "added")->region, "eu");
    EXPECT_EQ(find_node(membership, "configured"), nullptr);
    ASSERT_EQ(membership.stages.size(), 1U);
    EXPECT_EQ(membership.stages[0].state, StageState::Hold);
    EXPECT_EQ(membership.stages[0].frame_rate_hz, 25);
    EXPECT_EQ(membership.removed_stages.size(), 1U);
  }

  void expect_stored_records() {
    expect_records(get_stored());
    EXPECT_TRUE(get_stored_log().get_revocations().contains_ticket("refunded"));
  }

  void open_legacy_store() {
    using namespace store_keys;
    std::map<std::string, KeyValue> entries;
    for (const auto& [key, value] :
         std::map<std::string, std::string>{{store_id_key, "old"},
                                            {version_key, ""},
                                            {node_prefix + "added", node_record},
                                            {stage_prefix + "main", removed_stage},
                                            {stage_prefix + "side", held_stage},
                                            {revoked_ticket_prefix + "refunded", "refunded"},
                                            {revocation_list_prefix + "1", R"(["a","ü"])"}})
      entries[key] = {key, value, 7};
    rebuild_store(entries);
  }
};

TEST_F(LegacyImportTest, MigratesAStoreOnceAndDeletesItsOldKeys) {
  open_legacy_store();
  expect_stored_records();
  EXPECT_EQ(list_revoked_tickets(get_stored_log()), (Names{"a", "refunded", "ü"}));
  for (const auto& [key, entry] : stores.back().entries)
    EXPECT_TRUE(key == store_keys::store_id_key || key.starts_with("/voxcast/log/")) << key;
  const std::uint64_t digest = get_stored_log().get_digest();
  start_control_node("control-2");
  clock.advance_by(1s);
  EXPECT_EQ(get_stored_log().get_digest(), digest);
}

// Release 0.1.0 left no tombstone for "configured".
TEST_F(LegacyImportTest, ARemovalWithoutATombstoneSurvivesARebuild) {
  open_legacy_store();
  start_node(Role::Relay, "relay");
  rebuild_store();
  expect_stored_records();
}

TEST_F(LegacyImportTest, ADamagedCopyYieldsToTheStoreThatItWasReadFrom) {
  open_legacy_store();
  NodeDisk disk = make_disk(format_snapshot("encoder"));
  disk.legacy_snapshot->stages[1].state = StageState::Live;
  disk.legacy_snapshot->stages[1].state_change_time += 28h;
  expect_records(start_node(Role::Encoder, "encoder", disk).get_membership());
  expect_stored_records();
}

TEST_F(LegacyImportTest, ANodeAppliesItsOldFileUntilAControlNodeAnswers) {
  servers.erase("control");
  const MembershipFollower& relay =
      start_node(Role::Relay, "relay", make_disk(format_snapshot("relay")));
  expect_records(relay.get_membership());
  EXPECT_EQ(list_revoked_tickets(relay.get_log()), Names{"refunded"});
  EXPECT_TRUE(stop_last_node().legacy_snapshot);
}

TEST_F(LegacyImportTest, ARelaysSignedCopyRestoresAnEmptyStoreAndIsThenReplacedByTheLog) {
  const std::string text = format_snapshot("relay");
  handle_change = [&] {
    EXPECT_NE(find_node(followers.back().get_membership(), "added"), nullptr);
  };
  start_node(Role::Relay, "relay", make_disk(text, {sign_snapshot(text)}));
  expect_stored_records();
  const NodeDisk disk = stop_last_node();
  EXPECT_FALSE(disk.legacy_snapshot);
  servers.erase("control");
  expect_records(start_node(Role::Relay, "relay", disk).get_membership());
  EXPECT_EQ(list_revoked_tickets(followers.back().get_log()), Names{"refunded"});
}

TEST_F(LegacyImportTest, FurtherCopiesAddNoCommand) {
  const std::string text = format_snapshot("relay");
  const NodeDisk disk = make_disk(text, {sign_snapshot(text)});
  start_node(Role::Relay, "relay", disk);
  const std::uint64_t digest = get_stored_log().get_digest();
  start_node(Role::Relay, "relay", disk);
  EXPECT_EQ(get_stored_log().get_digest(), digest);
}

TEST_F(LegacyImportTest, ARelaysUnsignedOrAlteredCopyCountsOnlyOnThatRelay) {
  const std::string text = format_snapshot("relay");
  std::string altered = sign_snapshot(text);
  altered[altered.find("refunded")] = 'd';
  start_node(Role::Relay, "relay", make_disk(text, {altered, sign_snapshot(text, Role::Relay)}));
  EXPECT_TRUE(followers.back().is_connected());
  EXPECT_TRUE(list_revoked_tickets(get_stored_log()).empty());
  EXPECT_EQ(find_stage(get_stored(), "side"), nullptr);
  EXPECT_EQ(list_revoked_tickets(followers.back().get_log()), Names{"refunded"});
  EXPECT_TRUE(stop_last_node().legacy_snapshot);
}

TEST_F(LegacyImportTest, AnUnsignedBackupIsReportedUntilTheOperatorImportsIt) {
  const MembershipFollower& archive =
      start_node(Role::Archive, "archive", make_disk(format_snapshot("archive")));
  EXPECT_TRUE(archive.is_connected() && archive.has_unsigned_records());
  EXPECT_EQ(find_stage(archive.get_membership(), "side")->state, StageState::Hold);
  request_count = 0;
  clock.advance_by(10s);
  EXPECT_LE(request_count, 8);
  ASSERT_EQ(import_node_records("archive"), 200);
  expect_stored_records();
  EXPECT_FALSE(archive.has_unsigned_records());
  EXPECT_FALSE(stop_last_node().legacy_snapshot);
}

TEST_F(LegacyImportTest, ABackupOnAMachineWithAnotherNameRestoresNoLostMachine) {
  start_node(Role::Archive, "new", make_disk(format_snapshot("lost")));
  ASSERT_EQ(import_node_records("new"), 200);
  for (const char* name : {"lost", "added", "configured"})
    EXPECT_EQ(find_node(followers.back().get_membership(), name), nullptr) << name;
  EXPECT_EQ(list_revoked_tickets(get_stored_log()), Names{"refunded"});
}

TEST_F(LegacyImportTest, AnOldCopyDoesNotUndoALaterRegistration) {
  start_node(Role::Relay, "added");
  const std::string text = format_snapshot("relay");
  stop_last_node();
  start_node(Role::Relay, "relay", make_disk(text, {sign_snapshot(text)}));
  EXPECT_EQ(find_node(get_stored(), "added")->region, "");
}

}  // namespace
}  // namespace voxcast::testing_services
