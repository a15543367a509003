#include "archive/virtual_archive.h"

namespace voxcast::testing_services {
namespace {

TEST(ArchiveQuorum, ANodeAtTheAddressOfALostNodeCountsAsOneCopy) {
  VirtualArchive archive;
  archive.follow_reports();
  for (const int index : {1, 2}) archive.stop_node(archive.nodes[index]);
  archive.membership.nodes[1].address = archive.membership.nodes[0].address;
  archive.broadcast_membership();
  archive.record_for(3s);
  archive.clock.advance_by(10s);
  EXPECT_EQ(archive.nodes[0].service->get_status().reported_segment_count, 0U);
  archive.start_node(archive.nodes[2]);
  archive.clock.advance_by(15s);
  EXPECT_EQ(archive.reports.size(), 3U);
}

}  // namespace
}  // namespace voxcast::testing_services
