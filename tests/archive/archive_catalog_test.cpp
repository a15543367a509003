#include "archive/virtual_archive.h"

namespace voxcast::testing_services {
namespace {

TEST(ArchiveCatalog, ReportsTheGapsOfAShow) {
  VirtualArchive archive;
  archive.record_for(3500ms);
  archive.clock.advance_by(100s);
  archive.record_for(2s);
  archive.clock.advance_by(1s);
  archive.record_for(6s);
  const Show show = archive.list_shows()->at(0);
  const auto gaps = archive.clock.wait_for_callback<Result<std::vector<IntervalRange>>>(
      [&](auto callback) { archive.client.list_gaps(show, callback); });
  EXPECT_TRUE(*gaps == (std::vector<IntervalRange>{{show.stage, 3, 102}, {show.stage, 105, 105}}));
  for (const VirtualArchive::Node& node : archive.nodes)
    EXPECT_EQ(node.service->count_missing_intervals(show.stage), 101U);
}

}  // namespace
}  // namespace voxcast::testing_services
