#include "archive/report_follower.h"

#include "archive/virtual_archive.h"

namespace voxcast::testing_services {
namespace {

TEST(ReportFollower, ReturnsEachReportOnceAfterEveryNodeRestarts) {
  VirtualArchive archive;
  archive.record_for(2500ms);
  const auto records = archive.clock.wait_for_callback<Result<std::vector<SegmentRecord>>>(
      [&](auto callback) { archive.client.poll_reports(callback); });
  ASSERT_TRUE(records && !records->empty());
  archive.reports.assign(records->begin(), records->end());

  // Nobody polls these reports before the nodes forget them.
  archive.record_for(3s);
  for (VirtualArchive::Node& node : archive.nodes) archive.stop_node(node);
  archive.store.is_available = false;
  for (VirtualArchive::Node& node : archive.nodes) archive.start_node(node);
  archive.follow_reports();
  archive.clock.advance_by(15s);
  EXPECT_LT(archive.reports.size(), archive.recorded_count);

  archive.store.is_available = true;
  archive.clock.advance_by(15s);
  std::set<SegmentKey> keys;
  for (const SegmentRecord& record : archive.reports) keys.insert(record.key);
  EXPECT_EQ(keys.size(), archive.recorded_count);
  EXPECT_EQ(archive.reports.size(), archive.recorded_count);
}

TEST(ReportFollower, ReturnsAReportWhoseConfirmationWasLostInAnOutageOfTheStore) {
  for (Duration outage_time = 0ms; outage_time < 250ms; outage_time += 3ms) {
    VirtualArchive archive;
    archive.follow_reports();
    archive.record_for(1s);
    archive.clock.advance_by(outage_time);
    archive.store.is_available = false;
    archive.clock.advance_by(7s);
    archive.store.is_available = true;
    archive.clock.advance_by(2s);
    ASSERT_EQ(archive.reports.size(), 1U) << "outage_time " << outage_time.count() << " us";
  }
}

TEST(ReportFeed, APageRevealsAnOverflow) {
  ReportFeed feed(1);
  const ReportCursor cursor = feed.read_reports({}).next_cursor;
  for (std::size_t index = 0; index < ReportFeed::capacity; ++index) feed.add_report({});
  EXPECT_TRUE(feed.read_reports(cursor).starts_at(cursor));
  feed.add_report({});
  EXPECT_FALSE(feed.read_reports(cursor).starts_at(cursor));
}

}  // namespace
}  // namespace voxcast::testing_services
