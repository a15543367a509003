#include "archive/archive_routes.h"
#include "archive/virtual_archive.h"
#include "protocol/field_serialization.h"

namespace voxcast::testing_services {
namespace {

enum class Fault {
  PowerLoss,
  EmptyDisk,
  OldDisk,
  DamagedDisk,
  StalledDisk,
  FullDisk,
  Partition,
  StoreOutage,
  ManifestLoss
};
constexpr int fault_count = 9;

void damage_files(MemoryDisk& disk) {
  for (auto& [path, contents] : disk.files) {
    std::string damaged = *contents;
    damaged[damaged.size() / 2] ^= 1;
    contents = std::make_shared<std::string>(damaged);
  }
}

void record_through_fault(VirtualArchive& archive, VirtualArchive::Node& node, Fault fault,
                          Duration duration) {
  const auto old_files = node.disk.files;
  archive.record_for(duration);
  const bool stops_node = fault <= Fault::DamagedDisk;
  if (stops_node) archive.stop_node(node);
  if (fault == Fault::EmptyDisk) node.disk.files.clear();
  if (fault == Fault::OldDisk) node.disk.files = old_files;
  if (fault == Fault::DamagedDisk) damage_files(node.disk);
  if (fault == Fault::Partition) archive.servers.erase(node.name);
  if (fault == Fault::ManifestLoss) archive.store.entries.clear();
  node.disk.is_stalled = fault == Fault::StalledDisk;
  node.disk.is_full = fault == Fault::FullDisk;
  archive.store.is_available = fault != Fault::StoreOutage;

  archive.record_for(duration);
  node.disk.is_stalled = node.disk.is_full = false;
  archive.store.is_available = true;
  if (stops_node) archive.start_node(node);
  if (fault == Fault::Partition) archive.connect_node(node);
}

// Checks that no frame is missing, that no report has changed, and that each node alone has all.
void expect_complete_archive(VirtualArchive& archive) {
  std::vector<SegmentId> ids;
  while (true) {
    const auto page = archive.list_segments(ids.empty() ? 0 : ids.back().key.interval_index + 1);
    ASSERT_TRUE(page) << page.error().message;
    if (page->empty()) break;
    ids.insert(ids.end(), page->begin(), page->end());
  }
  ASSERT_EQ(ids.size(), archive.recorded_count);
  for (const SegmentRecord& report : archive.reports) {
    EXPECT_EQ(std::ranges::count(ids, report.get_id()), 1);
    EXPECT_TRUE(report == serialize_segment(cut_test_segments(report.key)[0]).record);
  }
  for (const VirtualArchive::Node& node : archive.nodes) {
    std::set<std::string> stored;
    for (const auto& [path, contents] : node.disk.files) stored.insert(*contents);
    for (const SegmentId& id : ids) {
      const SerializedSegment expected = serialize_segment(cut_test_segments(id.key)[0]);
      ASSERT_EQ(id.hash, expected.record.hash) << "gap in interval " << id.key.interval_index;
      ASSERT_TRUE(stored.contains(expected.contents) &&
                  stored.contains(serialize_record(expected.record)))
          << node.name << " lacks interval " << id.key.interval_index;
    }
  }
}

class ArchiveFaultTest : public testing::TestWithParam<int> {};

TEST_P(ArchiveFaultTest, SuccessiveFaultsLeaveNoGapAndThreeCopies) {
  VirtualArchive archive(GetParam());
  archive.follow_reports();
  Random& random = archive.clock.random;
  for (const int fault : {GetParam() % fault_count, GetParam() / fault_count % fault_count}) {
    VirtualArchive::Node& node = archive.nodes[static_cast<int>(random.draw_uniform(0, 3))];
    record_through_fault(archive, node, Fault(fault), from_seconds(random.draw_uniform(0.05, 8)));
    archive.record_for(7s);
  }
  archive.clock.advance_by(5s);
  EXPECT_EQ(archive.reports.size(), archive.recorded_count);
  expect_complete_archive(archive);
}

// Steps of 4 reach each fault as the first and as the second.
INSTANTIATE_TEST_SUITE_P(Seeds, ArchiveFaultTest, testing::Range(0, fault_count* fault_count, 4));

TEST(ArchiveService, ReportsNothingWithOneWritableDisk) {
  VirtualArchive archive;
  archive.follow_reports();
  archive.nodes[0].disk.is_full = archive.nodes[1].disk.is_full = true;
  archive.record_for(12s);
  EXPECT_TRUE(archive.reports.empty());
  EXPECT_TRUE(archive.list_segments()->empty());

  archive.nodes[0].disk.is_full = archive.nodes[1].disk.is_full = false;
  archive.clock.advance_by(5s);
  expect_complete_archive(archive);
}

TEST(ArchiveService, KeepsAMinuteInMemoryWhileEveryDiskIsFull) {
  VirtualArchive archive;
  archive.follow_reports();
  const auto record_on_full_disks = [&](Duration duration) {
    for (VirtualArchive::Node& node : archive.nodes) node.disk.is_full = true;
    archive.record_for(duration);
    for (VirtualArchive::Node& node : archive.nodes) node.disk.is_full = false;
  };
  record_on_full_disks(30s);
  archive.clock.advance_by(10s);
  EXPECT_EQ(archive.reports.size(), 30U);

  record_on_full_disks(80s);
  EXPECT_LE(archive.nodes[0].service->get_status().pending_segment_count, 65U);
}

TEST(ArchiveService, AReportSurvivesTheImmediateLossOfAnyDisk) {
  for (int lost_index = 0; lost_index < 3; ++lost_index) {
    VirtualArchive archive;
    archive.follow_reports();
    archive.nodes[2].disk.is_full = true;
    archive.record_for(1s);
    while (archive.reports.empty()) archive.clock.advance_by(1ms);
    for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
    archive.nodes[lost_index].disk.files.clear();
    for (VirtualArchive::Node& node : archive.nodes) archive.start_node(node);
    archive.expect_replay(archive.reports[0]);
  }
}

TEST(ArchiveService, ALosingCandidateDoesNotReplaceAReportAfterManifestLoss) {
  VirtualArchive archive;
  archive.follow_reports();
  archive.store.is_available = false;
  archive.nodes[0].subscribed_time = ClusterTime(500ms);
  archive.record_for(1500ms);
  archive.stop_node(archive.nodes[0]);
  ASSERT_EQ(archive.nodes[0].disk.files.size(), 1U);
  archive.store.is_available = true;
  archive.clock.advance_by(2s);
  ASSERT_EQ(archive.reports.size(), 1U);

  archive.stop_node(archive.nodes[1]);
  archive.store.entries.clear();
  archive.start_node(archive.nodes[0]);
  archive.clock.advance_by(5s);
  archive.start_node(archive.nodes[1]);
  archive.clock.advance_by(8s);
  expect_complete_archive(archive);
}

TEST(ArchiveService, NeverSaysAbsentWhileTheManifestIsIncomplete) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
  archive.store.entries.clear();
  archive.nodes[0].disk.files.clear();
  archive.start_node(archive.nodes[0]);
  archive.clock.advance_by(5s);
  EXPECT_EQ(archive.list_segments().error().code, ErrorCode::Unavailable);
  EXPECT_EQ(archive.list_shows().error().code, ErrorCode::Unavailable);

  archive.start_node(archive.nodes[1]);
  archive.clock.advance_by(2s);
  EXPECT_EQ(archive.list_segments()->size(), 3U);
}

TEST(ArchiveService, WaitsForTheSlowSweepOfTheOnlyDiskWithData) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
  archive.store.entries.clear();
  for (const int index : {0, 1}) archive.nodes[index].disk.files.clear();
  archive.nodes[2].disk.is_stalled = true;
  for (VirtualArchive::Node& node : archive.nodes) archive.start_node(node);
  archive.clock.advance_by(10s);
  EXPECT_FALSE(archive.list_segments());

  archive.nodes[2].disk.is_stalled = false;
  archive.clock.advance_by(2s);
  EXPECT_EQ(archive.list_segments()->size(), 3U);
}

TEST(ArchiveService, ListsOneShowWhileASegmentIsCommitted) {
  for (Duration delay{}; delay < 200ms; delay += 4ms) {
    VirtualArchive archive;
    archive.record_for(3s + delay);
    EXPECT_EQ(archive.list_shows()->size(), 1U) << "delay " << delay.count() << " us";
  }
}

TEST(ArchiveService, DetectsAManifestRestoredFromABackup) {
  VirtualArchive archive;
  archive.record_for(2500ms);
  const auto backup = std::pair(archive.store.entries, archive.store.revision);
  archive.record_for(4s);
  std::tie(archive.store.entries, archive.store.revision) = backup;
  EXPECT_FALSE(archive.list_segments());
  archive.clock.advance_by(3s);
  expect_complete_archive(archive);
}

// Node 0 misses the segments that the rollback removes, and the others cannot restore them yet.
TEST(ArchiveService, DoesNotTrustTheMarkersOfARolledBackManifest) {
  for (const bool restarts_after_rollback : {false, true}) {
    VirtualArchive archive;
    archive.record_for(2500ms);
    const auto backup = std::pair(archive.store.entries, archive.store.revision);
    archive.nodes[0].disk.is_full = true;
    archive.record_for(4s);
    archive.clock.advance_by(1s);
    for (const int index : {1, 2}) archive.stop_node(archive.nodes[index]);
    archive.clock.advance_by(100ms);
    std::tie(archive.store.entries, archive.store.revision) = backup;
    if (restarts_after_rollback) {
      archive.stop_node(archive.nodes[0]);
      archive.start_node(archive.nodes[0]);
    }
    archive.clock.advance_by(3s);
    EXPECT_FALSE(archive.list_segments());

    archive.start_node(archive.nodes[1]);
    archive.clock.advance_by(2s);
    EXPECT_EQ(archive.list_segments()->size(), 6U);
  }
}

TEST(ArchiveService, KeepsListingWhileTwoRestartedNodesSweepTheirDisks) {
  VirtualArchive archive;
  archive.record_for(2500ms);
  for (const int index : {0, 1}) {
    archive.stop_node(archive.nodes[index]);
    archive.nodes[index].disk.is_stalled = true;
    archive.start_node(archive.nodes[index]);
  }
  archive.clock.advance_by(2s);
  EXPECT_EQ(archive.list_segments()->size(), 2U);
}

TEST(ArchiveService, RepairsSegmentsWithTheFewestCopiesFirst) {
  VirtualArchive archive;
  archive.record_for(20500ms);
  MemoryDisk& partial_disk = archive.nodes[1].disk;
  partial_disk.is_full = true;
  const std::string single_copy_name = "/0000000000019.";
  std::erase_if(partial_disk.files, [&](const auto& file) {
    return file.first.find(single_copy_name) != std::string::npos;
  });
  VirtualArchive::Node& emptied = archive.nodes[0];
  archive.stop_node(emptied);
  emptied.disk.files.clear();
  emptied.disk.written_paths.clear();
  archive.start_node(emptied);
  archive.clock.advance_by(2s);
  ASSERT_EQ(emptied.disk.written_paths.size(), 40U);
  EXPECT_NE(emptied.disk.written_paths[0].find(single_copy_name), std::string::npos);
}

TEST(ArchiveService, DeletesOnlyTheShowThatAnOperatorNames) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.clock.now += 1000s;
  archive.record_for(2s);
  const std::vector<Show> shows = {{VirtualArchive::stage, 0, 2},
                                   {VirtualArchive::stage, 1003, 1004}};
  ASSERT_TRUE(*archive.list_shows() == shows);

  archive.stop_node(archive.nodes[1]);
  EXPECT_EQ(archive.request_status(Role::Archive, archive_routes::delete_show,
                                   serialize_fields(shows[0])),
            403);
  EXPECT_EQ(archive.request_status(Role::Operator, archive_routes::delete_show,
                                   serialize_fields(shows[0])),
            200);
  archive.start_node(archive.nodes[1]);
  archive.clock.advance_by(3s);
  EXPECT_TRUE(*archive.list_shows() == std::vector{shows[1]});
  // Two segments, their commit records and the tombstone.
  EXPECT_EQ(archive.nodes[0].disk.files.size(), 5U);
  EXPECT_EQ(archive.nodes[1].disk.files.size(), 5U);
}

TEST(ArchiveService, ANodeThatMissedADeletionDoesNotRestoreTheShowAfterManifestLoss) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.stop_node(archive.nodes[1]);
  ASSERT_EQ(archive.request_status(Role::Operator, archive_routes::delete_show,
                                   serialize_fields(archive.list_shows()->at(0))),
            200);
  archive.clock.advance_by(5s);

  archive.store.entries.clear();
  archive.start_node(archive.nodes[1]);
  archive.clock.advance_by(10s);
  EXPECT_TRUE(archive.list_shows()->empty());
  for (const VirtualArchive::Node& node : archive.nodes) {
    ASSERT_EQ(node.disk.files.size(), 1U) << node.name;
    EXPECT_TRUE(node.disk.files.begin()->first.ends_with("/0000000000000-0000000000002.deleted"));
  }
}

TEST(ArchiveService, RefusesOtherRoles) {
  VirtualArchive archive;
  archive.record_for(1500ms);
  const std::string record = serialize_fields(archive.list_segments()->at(0));
  EXPECT_EQ(archive.request_status(Role::Operator, archive_routes::read_segment, record), 200);
  EXPECT_EQ(archive.request_status(Role::Operator, archive_routes::store_segment, record), 403);
  for (const Role role : {Role::Viewer, Role::Rig, Role::Encoder, Role::Relay, Role::Control}) {
    EXPECT_EQ(archive.request_status(role, archive_routes::read_segment, record), 403);
  }
}

TEST(ArchiveCatalog, ListsAManifestEntryThatHoldsAWholeCommitRecord) {
  VirtualArchive archive;
  archive.follow_reports();
  archive.record_for(1900ms);
  archive.store.entries.lower_bound("/voxcast/archive/segments/")->second.value =
      "1" + serialize_record(archive.reports.at(0));
  EXPECT_TRUE(*archive.list_segments() == std::vector{archive.reports[0].get_id()});
}

TEST(ArchiveCatalog, SeeksInAThreeHourShowWithoutScanningIt) {
  VirtualArchive archive;
  archive.clock.advance_by(500ms);
  Manifest manifest(archive.store);
  TaskGroup tasks;
  for (VirtualArchive::Node& node : archive.nodes)
    node.disk.is_stalled = true;  // Stops the sweeps.
  for (IntervalIndex index = 0; index < 3 * 3600; ++index) {
    tasks.start_task(manifest.swap_entry({{.key = {VirtualArchive::stage, index}}, true}));
    archive.clock.advance_by(2ms);
  }
  archive.clock.advance_by(1s);

  archive.store.read_entry_count = 0;
  EXPECT_EQ(archive.list_segments(9000)->at(0).key.interval_index, 9000U);
  EXPECT_EQ(archive.list_shows()->at(0).last_interval_index, 3 * 3600 - 1U);
  EXPECT_LT(archive.store.read_entry_count, 128U);
}

}  // namespace
}  // namespace voxcast::testing_services
