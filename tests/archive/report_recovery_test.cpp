#include "archive/storage/archive_names.h"
#include "archive/virtual_archive.h"

namespace voxcast::testing_services {
namespace {

std::size_t count_polled_reports(VirtualArchive& archive, ArchiveClient& client, int poll_count) {
  std::size_t report_count = 0;
  for (int index = 0; index < poll_count; ++index) {
    const auto records = archive.clock.wait_for_callback<Result<std::vector<SegmentRecord>>>(
        [&](auto callback) { client.poll_reports(callback); });
    report_count += records ? records->size() : 0;
    archive.clock.advance_by(500ms);
  }
  return report_count;
}

TEST(ReportFollower, RecoversTheReportsBeforeTheFirstThatItSaw) {
  VirtualArchive archive;
  archive.clock.advance_by(1s);
  ASSERT_EQ(count_polled_reports(archive, archive.client, 2), 0U);
  archive.record_for(3500ms);
  for (VirtualArchive::Node& node : archive.nodes) {
    archive.stop_node(node);
    archive.start_node(node);
  }
  archive.record_for(2s);
  EXPECT_EQ(count_polled_reports(archive, archive.client, 20), archive.recorded_count);
}

TEST(ReportFollower, RecoversAReportThatOnlyAnUnreachableFeedHas) {
  VirtualArchive archive;
  archive.record_for(1500ms);
  ASSERT_EQ(count_polled_reports(archive, archive.client, 2), 1U);
  archive.nodes[2].service->add_segment(cut_test_segments({VirtualArchive::stage, 1})[0]);
  archive.clock.advance_by(3s);
  archive.stop_node(archive.nodes[2]);
  EXPECT_EQ(count_polled_reports(archive, archive.client, 20), 1U);
}

void restart_nodes(VirtualArchive& archive) {
  for (VirtualArchive::Node& node : archive.nodes) {
    archive.stop_node(node);
    archive.start_node(node);
  }
  archive.clock.advance_by(3s);
}

TEST(ReportFollower, RecoversTheBackfillOfAGapThatPrecedesItsStart) {
  for (const bool has_initial_reports : {false, true}) {
    SCOPED_TRACE(has_initial_reports);
    VirtualArchive archive;
    archive.record_for(2s);
    archive.clock.advance_by(3s);
    archive.record_for(2s);
    archive.clock.advance_by(1s);
    // Interval 0 is lost, so it is listed as a gap although it has been reported.
    for (VirtualArchive::Node& node : archive.nodes) {
      std::erase_if(node.disk.files, [](const auto& file) {
        return file.first.find("/" + format_interval_index(0) + ".") != std::string::npos;
      });
    }
    restart_nodes(archive);
    if (has_initial_reports) archive.record_for(1s);
    archive.clock.advance_by(5s);
    archive.client.track_gaps();
    ASSERT_EQ(count_polled_reports(archive, archive.client, 4), has_initial_reports ? 1U : 0U);

    for (VirtualArchive::Node& node : archive.nodes) {
      for (const IntervalIndex index : {2, 4})
        node.service->add_segment(cut_test_segments({VirtualArchive::stage, index})[0]);
    }
    archive.clock.advance_by(3s);
    restart_nodes(archive);
    archive.follow_reports();
    // The second recovery must not repeat the reports.
    for (int round = 0; round < 2; ++round) {
      archive.clock.advance_by(5s);
      for (const IntervalIndex index : {2, 4}) {
        const SegmentKey key{VirtualArchive::stage, index};
        EXPECT_EQ(std::ranges::count(archive.reports, key, &SegmentRecord::key), 1) << index;
      }
      restart_nodes(archive);
    }
  }
}

}  // namespace
}  // namespace voxcast::testing_services
