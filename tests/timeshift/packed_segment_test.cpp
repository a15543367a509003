#include "timeshift/packed_segment.h"

#include <gtest/gtest.h>

#include "codec/frame_units.h"
#include "timeshift/lru_cache.h"
#include "timeshift/test_recording.h"

namespace voxcast {
namespace {

TEST(PackedSegmentTest, PartsHoldEveryUnitUnchanged) {
  const std::vector<RecordedFrame> frames = TestRecorder().encode_segment(9);
  const PackedSegment parts = pack_segment(frames, TestRecorder::make_audio(9));
  const Result<SegmentHead> head = parse_head(as_byte_span(parts.at(0)), 9);
  ASSERT_TRUE(head);
  EXPECT_EQ(head->audio_packets, TestRecorder::make_audio(9));
  ASSERT_EQ(head->runs.size(), 1);
  const PackedRun& run = head->runs[0];
  std::size_t delta_count = 0;
  for (int index = 0; index < std::ssize(run.layers); ++index) {
    const auto units = parse_packed_units(
        index == 0 ? ByteSpan(run.base_part) : as_byte_span(parts.at(get_part_index(0, index))),
        run);
    ASSERT_TRUE(units);
    std::size_t expected_count = 0;
    for (const RecordedFrame& frame : frames) expected_count += frame.layers[index]->slices.size();
    EXPECT_EQ(units->size(), expected_count);
    for (const auto& [frame_index, unit] : *units) {
      const FrameUnit expected =
          make_frame_unit(*frames[frame_index].layers[index], unit.slice_index, unit.form);
      EXPECT_TRUE(std::ranges::equal(unit.payload, expected.payload));
      EXPECT_EQ(std::tie(unit.role, unit.point_count, unit.reference_slices),
                std::tie(expected.role, expected.point_count, expected.reference_slices));
      EXPECT_TRUE(frame_index > 0 || unit.form == Form::Key);
      delta_count += unit.form == Form::Delta;
    }
  }
  EXPECT_GT(delta_count, 0);
}

TEST(PackedSegmentTest, RejectsATruncatedHeadAndThatOfAnotherSegment) {
  const std::string head = pack_segment(TestRecorder().encode_segment(9), {}).at(0);
  for (std::size_t size = 0; size < head.size(); ++size)
    EXPECT_FALSE(parse_head(as_byte_span(head).first(size), 9)) << size;
  EXPECT_FALSE(parse_head(as_byte_span(head + "x"), 9));
  EXPECT_FALSE(parse_head(as_byte_span(head), 10));
}

TEST(ShowTimelineTest, FindsPlayableTimeAndRejectsOverlaps) {
  const auto at = [](Duration time) { return ClusterTime(time); };
  ShowTimeline timeline{{{at(1s), at(2300ms)}, {at(2700ms), at(4s)}}, true};
  EXPECT_EQ(*parse_timeline(as_byte_span(serialize_timeline(timeline))), timeline);
  EXPECT_EQ(timeline.find_playable_time(at(0s)), at(1s));
  EXPECT_EQ(timeline.find_playable_time(at(2300ms)), at(2700ms));
  EXPECT_EQ(timeline.find_playable_time(at(4s)), std::nullopt);
  EXPECT_EQ(timeline.list_segment_ranges(2),
            (std::vector<TimeRange>{{at(2s), at(2300ms)}, {at(2700ms), at(3s)}}));
  EXPECT_TRUE(timeline.list_segment_ranges(4).empty());
  EXPECT_TRUE(timeline.list_segment_ranges(UINT64_MAX).empty());
  timeline.ranges[1].start_time = at(2s);
  EXPECT_FALSE(parse_timeline(as_byte_span(serialize_timeline(timeline))));
}

TEST(LruCacheTest, EvictsTheLeastRecentlyUsedEntriesToStayWithinItsCapacity) {
  LruCache<int, int> cache(10);
  for (const int key : {1, 2, 3}) EXPECT_TRUE(cache.insert_value(key, key, 3));
  EXPECT_EQ(*cache.find_value(1), 1);
  EXPECT_TRUE(cache.insert_value(4, 4, 4));
  EXPECT_EQ(cache.find_value(2), nullptr);
  EXPECT_NE(cache.find_value(1), nullptr);
  EXPECT_FALSE(cache.insert_value(5, 5, 11));
  EXPECT_EQ(cache.get_size(), 10);
}

}  // namespace
}  // namespace voxcast
