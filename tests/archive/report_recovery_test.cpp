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

}  // namespace
}  // namespace voxcast::testing_services
