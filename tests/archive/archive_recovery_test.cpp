#include "archive/archive_routes.h"
#include "archive/storage/archive_names.h"
#include "archive/virtual_archive.h"
#include "protocol/field_serialization.h"

namespace voxcast::testing_services {
namespace {

std::size_t count_segment_files(const MemoryDisk& disk) {
  return std::ranges::count_if(disk.files,
                               [](const auto& file) { return file.first.ends_with(".vxs"); });
}

void delete_first_show(VirtualArchive& archive) {
  ASSERT_EQ(archive.request_status(Role::Operator, archive_routes::delete_show,
                                   serialize_fields(archive.list_shows()->at(0))),
            200);
}

void restart_nodes(VirtualArchive& archive) {
  for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
  for (VirtualArchive::Node& node : archive.nodes) archive.start_node(node);
}

TEST(ArchiveRecovery, WaitsForTheSlowHolderOfTheOnlyCompleteCandidate) {
  for (int healthy_index = 0; healthy_index < 3; ++healthy_index) {
    VirtualArchive archive;
    archive.follow_reports();
    VirtualArchive::Node& healthy = archive.nodes[healthy_index];
    for (VirtualArchive::Node& node : archive.nodes) node.subscribed_time = ClusterTime(200ms);
    healthy.subscribed_time = {};
    archive.servers[healthy.name] = [&](TimePoint, HttpRequest request, HttpResponder responder) {
      archive.clock.run_after(
          450ms, [&, request, responder] { healthy.service->handle_request(request, responder); });
    };
    archive.record_for(1s);
    archive.clock.advance_by(4s);
    EXPECT_EQ(archive.reports.at(0).frames.size(), 10U) << healthy.name;
  }
}

TEST(ArchiveRecovery, ANodeThatMissedTheRequestRemovesAnOldShowWithinOneSweep) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.clock.now += 1000s;
  archive.record_for(10s);
  delete_first_show(archive);
  archive.stop_node(archive.nodes[0]);
  archive.clock.advance_by(5s);
  for (const int index : {1, 2}) EXPECT_EQ(count_segment_files(archive.nodes[index].disk), 10U);
}

TEST(ArchiveRecovery, AConfirmedDeletionSurvivesAnImmediateCrashAndManifestLoss) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  delete_first_show(archive);
  archive.store.entries.clear();
  restart_nodes(archive);
  archive.clock.advance_by(6s);
  EXPECT_TRUE(archive.list_shows()->empty());
  for (const VirtualArchive::Node& node : archive.nodes)
    EXPECT_EQ(count_segment_files(node.disk), 0U);
}

TEST(ArchiveRecovery, ATombstoneWithADamagedNameDeletesNothing) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.nodes[0].disk.files[encode_stage_name(VirtualArchive::stage) +
                              "/0000000000000-0000000000900.deleted"] =
      std::make_shared<std::string>();
  restart_nodes(archive);
  archive.clock.advance_by(6s);
  EXPECT_EQ(archive.list_segments()->size(), 3U);
}

// Lists and stores intervals 0 to count - 1 on every node, without running their commits.
void add_reported_intervals(VirtualArchive& archive, IntervalIndex count) {
  const std::string stage_name = encode_stage_name(VirtualArchive::stage);
  const auto contents = std::make_shared<std::string>();
  for (IntervalIndex index = 0; index < count; ++index) {
    // The hash is that of no bytes. The size paces the scrub.
    const SegmentRecord record{{VirtualArchive::stage, index}, 0x2d06800538d394c2, 4'000'000};
    const std::string name = format_interval_index(index);
    const std::string key = "/voxcast/archive/segments/" + stage_name + "/" + name;
    archive.store.entries[key] = {key, "1" + serialize_fields(record.get_id()), 1};
    const std::string path =
        stage_name + "/" + format_interval_index(get_bucket_start(index)) + "/" + name;
    const auto commit_record = std::make_shared<std::string>(serialize_record(record));
    for (VirtualArchive::Node& node : archive.nodes) {
      node.disk.files[path + ".2d06800538d394c2.vxs"] = contents;
      node.disk.files[path + ".commit"] = commit_record;
    }
  }
}

TEST(ArchiveRecovery, SlowRestartWithThreeRecordedHoursListsWithinASecond) {
  VirtualArchive archive;
  add_reported_intervals(archive, 3 * 3600);
  archive.clock.advance_by(20s);
  restart_nodes(archive);
  archive.clock.advance_by(700ms);
  const auto shows = archive.list_shows();
  ASSERT_TRUE(shows) << shows.error().message;
  EXPECT_EQ(shows->at(0).last_interval_index, 3 * 3600 - 1U);
}

TEST(ArchiveRecovery, StoredCoverageIsVoidOnceTheMarkersAreRemoved) {
  VirtualArchive archive;
  add_reported_intervals(archive, 2000);
  archive.clock.advance_by(20s);
  std::erase_if(archive.store.entries, [](const auto& entry) {
    return entry.first.ends_with("/0000000001900") || entry.second.value == "1";
  });
  restart_nodes(archive);
  Result<std::vector<SegmentId>> page = archive.list_segments(1900);
  while (!page) page = archive.list_segments(1900);
  EXPECT_EQ(page->at(0).key.interval_index, 1900U);
}

}  // namespace
}  // namespace voxcast::testing_services
