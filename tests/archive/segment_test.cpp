#include <gtest/gtest.h>

#include "archive/form_selector.h"
#include "archive/segment_merger.h"
#include "archive/segment_summary.h"
#include "archive/test_segments.h"
#include "codec/test_frames.h"

namespace voxcast {
namespace {

// One letter for each layer of each frame, such as "KKK KDD".
std::string describe_forms(const Segment& segment) {
  std::string text;
  for (const ArchivedFrame& frame : segment.frames) {
    if (!text.empty()) text += ' ';
    for (const SharedLayer& layer : frame) {
      EXPECT_NE(layer->slices[0].key_payload.empty(), layer->slices[0].delta_payload.empty());
      text += layer->slices[0].key_payload.empty() ? 'D' : 'K';
    }
  }
  return text;
}

TEST(SegmentCutter, UsesKeyFormsWhereAReferenceIsMissing) {
  SegmentCutter cutter("main");
  const auto add_frame = [&](int frame_index, const std::vector<int>& layer_indexes,
                             StreamId stream_id) {
    for (const int layer_index : layer_indexes)
      cutter.add_layer(make_archive_test_layer(ClusterTime(frame_index * test_frame_interval),
                                               layer_index, stream_id));
  };
  add_frame(1, {2, 1, 0}, 1);  // Out of order.
  add_frame(0, {0, 1, 2}, 1);
  add_frame(2, {0, 1}, 1);
  add_frame(3, {0, 1, 2}, 1);
  add_frame(4, {1, 2}, 1);  // Without a base layer.
  add_frame(5, {0, 1, 2}, 1);
  add_frame(6, {0, 1, 2}, 2);
  add_frame(7, {0, 2}, 2);
  add_frame(9, {0, 1, 2}, 2);
  add_frame(10, {0, 1, 2}, 2);

  EXPECT_EQ(describe_forms(cutter.cut_segments(0).at(0)), "KKK KDD KD KDK KKK KKK K KKK");
  add_frame(8, {0, 1, 2}, 2);  // After the cut.
  const std::vector<Segment> later = cutter.cut_segments(1);
  ASSERT_EQ(later.size(), 1U);
  EXPECT_EQ(describe_forms(later[0]), "KKK");
}

TEST(SegmentCutter, TopRungsDecodeInOrderWhenTheLayerCountChanges) {
  FrameEncoder encoder;
  SegmentCutter cutter("main");
  for (int index = 0; const int layer_limit : {16, 3, 3, 16, 16, 10, 6, 6, 16}) {
    ASSERT_TRUE(encoder.encode(make_sheet(100), unit_grid, {get_frame_time(index++), layer_limit},
                               [&](const SharedLayer& layer) { cutter.add_layer(layer); }));
  }
  const Segment segment = cutter.cut_segments(0).at(0);
  FrameDecoder decoder;
  PointCloud points;
  std::string top_forms;
  for (const ArchivedFrame& frame : segment.frames) {
    const FrameUnits units = make_frame_units(frame, Form::Delta);
    top_forms += units.units.back().form == Form::Delta ? 'D' : 'K';
    EXPECT_TRUE(decoder.decode(units, points)) << top_forms;
  }
  EXPECT_EQ(top_forms, "KKDKDKKDK");

  // A merge may put a short frame without key forms after a full one.
  FormSelector selector;
  ASSERT_TRUE(decoder.decode(make_frame_units(segment.frames[3], Form::Delta), points));
  for (int index = 0; index <= 3; ++index) selector.select_forms(segment.frames[index]);
  const ArchivedFrame short_frame =
      selector.select_forms({segment.frames[4].begin(), segment.frames[4].begin() + 6});
  EXPECT_TRUE(decoder.decode(make_frame_units(short_frame, Form::Delta), points));
}

// A spool's recording of interval 0. Each digit of layer_counts describes one frame.
Segment make_recording(std::string_view layer_counts, StreamId stream_id, Duration offset = {}) {
  SegmentCutter cutter("main");
  for (int frame_index = 0; frame_index < std::ssize(layer_counts); ++frame_index) {
    const ClusterTime time(frame_index * test_frame_interval + offset);
    for (int layer_index = 0; layer_index < layer_counts[frame_index] - '0'; ++layer_index)
      cutter.add_layer(make_archive_test_layer(time, layer_index, stream_id));
  }
  return cutter.cut_segments_with_both_forms(0).at(0);
}

TEST(SegmentCutter, TheFirstOnAirFrameIsInKeyForm) {
  Segment segment = make_recording("3333", 1);
  segment.off_air_times = {ClusterTime(), ClusterTime(test_frame_interval)};
  EXPECT_EQ(describe_forms(select_stored_forms(segment)), "KKK KDD KKK KDD");
}

TEST(SegmentMerger, TakesWholeFramesAndChangesStreamInKeyForm) {
  const Segment primary_spool = make_recording("3323033", 1);
  const Segment merged =
      merge_segments(std::array{select_stored_forms(primary_spool),
                                make_recording("0030300", 2, 7ms), primary_spool},
                     test_frame_interval);
  EXPECT_EQ(describe_forms(merged), "KKK KDD KKK KKK KKK KKK KDD");
  std::string stream_ids;
  for (const ArchivedFrame& frame : merged.frames) {
    for (const SharedLayer& layer : frame) stream_ids += std::to_string(layer->frame_id.stream_id);
  }
  EXPECT_EQ(stream_ids, "111111222111222111111");
}

TEST(SegmentMerger, NeverKeepsADeltaFormWithoutItsReference) {
  const Segment merged = merge_segments(
      std::array{select_stored_forms(make_recording("323", 1)), make_recording("030", 2)},
      test_frame_interval);
  EXPECT_EQ(describe_forms(merged), "KKK KKK K");
}

TEST(SegmentMerger, AddsOnlyMissingFramesAndOnlyBeforeAKeyForm) {
  const Segment reported = select_stored_forms(make_recording("00120330", 1));
  const Segment partial = add_missing_media(reported, make_recording("13330000", 2, 7ms));
  const Segment completed = add_missing_media(partial, make_recording("33333333", 3, 3ms));
  EXPECT_EQ(describe_forms(completed), "K KKK K KK KKK KKK KDD KKK");
  for (const ArchivedFrame& frame : partial.frames)
    EXPECT_EQ(std::ranges::count(completed.frames, frame), 1);
  for (const ArchivedFrame& frame : reported.frames)
    EXPECT_EQ(std::ranges::count(completed.frames, frame), 1);
}

TEST(SegmentMerger, InsertsACaptureThatTheEncoderSkippedUnlessThatCutsAReference) {
  Segment skipping = make_recording("333", 1);
  for (SharedLayer& layer : skipping.frames[2]) {
    EncodedLayer later = *layer;
    later.frame_id.capture_time += test_frame_interval;
    layer = std::make_shared<EncodedLayer>(later);
  }
  const Segment supplement = make_recording("3333", 2);
  EXPECT_EQ(describe_forms(add_missing_media(select_stored_forms(skipping), supplement)),
            "KKK KDD KKK KKK");

  // Release 0.2.0 stored such a frame in delta form.
  FormSelector selector;
  for (ArchivedFrame& frame : skipping.frames) frame = selector.select_forms(frame);
  ASSERT_EQ(describe_forms(skipping), "KKK KDD KDD");
  EXPECT_TRUE(add_missing_media(skipping, supplement).frames == skipping.frames);
}

TEST(SegmentMerger, AddedMediaKeepsItsOffAirMarksAndChangesNoOthers) {
  const SegmentKey key{"main", 0};
  Segment supplement = cut_test_segments(key)[0];
  supplement.off_air_times = supplement.list_capture_times();
  const Segment completed =
      add_missing_media(cut_test_segments(key, ClusterTime(500ms))[0], supplement);
  EXPECT_TRUE(completed.audio_packets == supplement.audio_packets);
  ASSERT_EQ(completed.frames.size(), 10U);
  for (const ClusterTime time : completed.list_capture_times())
    EXPECT_EQ(completed.is_off_air(time), time < ClusterTime(500ms));
}

TEST(SegmentSummary, IsIncompleteWithoutAnyOneFrameLayerOrAudioPacket) {
  const auto is_complete = [](const Segment& segment) {
    return summarize_segment(segment).is_complete(test_frame_interval);
  };
  for (const Duration offset : {0ms, 5ms, 50ms, 99ms}) {
    EXPECT_TRUE(is_complete(make_recording("3333333333", 1, offset)));
    for (int index = 0; index < 20; ++index) {
      std::string layer_counts(10, '3');
      layer_counts[index / 2] = index % 2 == 0 ? '0' : '2';
      EXPECT_FALSE(is_complete(make_recording(layer_counts, 1, offset))) << layer_counts;
    }
  }
  Segment segment = cut_test_segments({"main", 5})[0];
  EXPECT_TRUE(is_complete(segment));
  segment.audio_packets.pop_back();
  EXPECT_FALSE(is_complete(segment));
}

TEST(Segment, RoundTripsFramesAudioAndOffAirTimes) {
  Segment segment = cut_test_segments({"main", 5})[0];
  segment.off_air_times = {get_interval_start(5)};
  const SerializedSegment serialized = serialize_segment(segment);
  const Result<Segment> parsed = parse_segment(serialized.contents);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(serialize_segment(*parsed).contents, serialized.contents);
  EXPECT_TRUE(*parsed->frames[3][2] == *segment.frames[3][2]);
  EXPECT_TRUE(parsed->audio_packets == segment.audio_packets);
  EXPECT_EQ(parsed->off_air_times, segment.off_air_times);
  EXPECT_EQ(serialized.record.frames[3].hash, compute_frame_hash(parsed->frames[3]));
}

TEST(Segment, RejectsEveryTruncationAndChangedByte) {
  const std::string contents = serialize_segment(cut_test_segments({"main", 5})[0]).contents;
  EXPECT_FALSE(parse_segment(contents + '\0'));
  for (std::size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged = contents;
    damaged[offset] ^= 0x10;
    ASSERT_FALSE(parse_segment(damaged)) << offset;
    ASSERT_FALSE(parse_segment(contents.substr(0, offset))) << offset;
  }
}

}  // namespace
}  // namespace voxcast
