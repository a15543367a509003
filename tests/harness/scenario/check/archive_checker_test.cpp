#include "harness/scenario/check/archive_checker.h"

#include <gmock/gmock.h>

namespace voxcast {
namespace {

using testing::ElementsAre;

constexpr ClusterTime capture_timestamp(100s);
constexpr RunTime timeline_end = 10s;

Segment make_segment(std::uint8_t payload_byte, std::uint8_t full_layer_count = 1) {
  const EncodedLayer layer{.frame_id = {1, capture_timestamp},
                           .layer_count = 1,
                           .full_layer_count = full_layer_count,
                           .slices = {{.key_payload = {payload_byte}}}};
  return {.key = {"main", get_interval_index(capture_timestamp)},
          .frames = {{std::make_shared<EncodedLayer>(layer)}}};
}

class ArchiveCheckerTest : public testing::Test {
 protected:
  void report_segment(const Segment& segment, RunTime time = 1s) {
    checker_.add_report(time, serialize_segment(segment).record);
  }
  void replay_segment(const Segment& segment, bool is_final_replay = true) {
    checker_.check_replay(segment.key, &segment, is_final_replay);
  }
  std::vector<ArchivedFrameRecord> get_records() const {
    return checker_.make_frame_records("main", {{CaptureRecord{capture_timestamp}}}, timeline_end);
  }

  ArchiveChecker checker_;
  const Segment segment_ = make_segment(1);
};

TEST_F(ArchiveCheckerTest, AcceptsIdenticalReplay) {
  EXPECT_THAT(get_records(), ElementsAre(ArchivedFrameRecord{}));
  report_segment(segment_);
  replay_segment(segment_);
  EXPECT_THAT(get_records(),
              ElementsAre(ArchivedFrameRecord{.is_reported = true, .is_complete = true}));
}

TEST_F(ArchiveCheckerTest, ADetailGapLiesBetweenTwoFramesWithDetail) {
  SegmentRecord record = serialize_segment(segment_).record;
  record.frames.clear();
  for (const std::uint8_t layer_count : {1, 5, 1, 1, 3, 3, 1, 9, 1}) {
    record.frames.push_back({.capture_time = capture_timestamp + std::ssize(record.frames) * 10ms,
                             .layer_count = layer_count});
  }
  checker_.add_report(1s, record);
  EXPECT_THAT(checker_.list_detail_gaps("main"), ElementsAre(30ms, 20ms));
}

TEST_F(ArchiveCheckerTest, CountsNeitherLateReportNorPartialFrame) {
  report_segment(make_segment(1, 2), timeline_end + 2001ms);
  replay_segment(make_segment(1, 2));
  EXPECT_THAT(get_records(), ElementsAre(ArchivedFrameRecord{}));
}

TEST_F(ArchiveCheckerTest, RemembersDifferenceInEarlierReplay) {
  report_segment(segment_);
  replay_segment(make_segment(2), false);
  replay_segment(segment_);
  EXPECT_TRUE(get_records().at(0).is_mismatched);
}

TEST_F(ArchiveCheckerTest, DetectsFrameMissingFromFinalReplay) {
  report_segment(segment_);
  replay_segment(segment_, false);
  EXPECT_TRUE(get_records().at(0).is_mismatched);
  checker_.check_replay(segment_.key, nullptr, true);
  EXPECT_TRUE(get_records().at(0).is_mismatched);
}

TEST_F(ArchiveCheckerTest, DetectsReplayThatDiffersFromTheLiveStream) {
  LiveStreamHashes live_hashes;
  live_hashes.add_layer(*make_segment(2).frames[0][0]);
  checker_.set_live_hashes(live_hashes);
  report_segment(segment_);
  replay_segment(segment_);
  EXPECT_TRUE(get_records().at(0).is_mismatched);
}

TEST_F(ArchiveCheckerTest, DetectsReportThatOverstatesTheLayerCount) {
  SegmentRecord record = serialize_segment(make_segment(1, 2)).record;
  record.frames[0].layer_count = 2;
  checker_.add_report(1s, record);
  replay_segment(make_segment(1, 2));
  EXPECT_TRUE(get_records().at(0).is_mismatched);
}

TEST_F(ArchiveCheckerTest, DetectsConflictingReports) {
  report_segment(segment_);
  report_segment(make_segment(2));
  replay_segment(segment_);
  EXPECT_TRUE(get_records().at(0).is_mismatched);
}

}  // namespace
}  // namespace voxcast
