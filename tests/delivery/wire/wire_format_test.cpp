#include <gtest/gtest.h>

#include "delivery/test_media.h"
#include "delivery/wire/block_header.h"
#include "delivery/wire/media_feedback.h"

namespace voxcast {
namespace {

template <typename Value>
void expect_truncations_rejected(Bytes bytes, bool (*parse_value)(ByteSpan, Value&)) {
  Value value;
  for (auto end = bytes.begin(); end != bytes.end(); ++end)
    EXPECT_FALSE(parse_value(Bytes(bytes.begin(), end), value));
  bytes.push_back(0);
  EXPECT_FALSE(parse_value(bytes, value));
}

TEST(MediaPacket, HasTheDocumentedLayout) {
  const Bytes message = {0x40, 7, 0x02, 0x01, 0x06, 0x05, 0x04, 0x03, 2, 0, 3, 0, 0xaa};
  const MediaPacket packet = parse_media_packet(message).value();
  EXPECT_EQ(packet.channel, 7);
  EXPECT_EQ(packet.block_id, 0x0102);
  EXPECT_EQ(packet.sequence_number, 0x03040506u);
  EXPECT_EQ(packet.fragment_index, 2);
  EXPECT_EQ(packet.fragment_count, 3);
  EXPECT_TRUE(std::ranges::equal(serialize_media_header(packet), ByteSpan(message).first(12)));
}

TEST(MediaPacket, RejectsAShortInnerFragmentAndAnIndexOutOfRange) {
  EXPECT_FALSE(parse_media_packet(Bytes{0x40, 0, 0, 0, 0, 0, 0, 0, 1, 0, 3, 0, 0xaa}));
  EXPECT_FALSE(parse_media_packet(Bytes{0x40, 0, 0, 0, 0, 0, 0, 0, 3, 0, 3, 0, 0xaa}));
}

TEST(MediaPacket, AcceptsParityUpToTheRowLimitOfEachGroup) {
  const auto is_valid = [](std::uint16_t fragment_index, std::uint16_t fragment_count) {
    Bytes message(media_header_size + fragment_size);
    std::ranges::copy(serialize_media_header(
                          {.fragment_index = fragment_index, .fragment_count = fragment_count}),
                      message.begin());
    return parse_media_packet(message).has_value();
  };
  EXPECT_TRUE(is_valid(128 + 31, 128));
  EXPECT_FALSE(is_valid(128 + 32, 128));
  EXPECT_TRUE(is_valid(129 + 63, 129));
  EXPECT_FALSE(is_valid(129 + 64, 129));
  EXPECT_FALSE(is_valid(0, 0));
}

TEST(MediaFeedback, RoundTripsAcrossWraparoundAndRejectsEveryTruncation) {
  const MediaFeedback feedback{
      .channel = 3,
      .delay_us = 250,
      .arrivals = {{0xffff'fffe, 0xffff'ff00, 0xffff'f000}, {5, 900, 4000}},
      .gaps = {{0xffff'ffff, 2}},
      .viewer_report =
          ViewerReport{200ms, 9000, ReducedFrame{test_start_time, 4, get_tile_bit(63) | 2}, 300'000,
                       5000, HeadPose{}, 1},
      .max_read_delay_us = 70'000};
  Bytes message;
  serialize_media_feedback(feedback, message);
  MediaFeedback parsed;
  ASSERT_TRUE(parse_media_feedback(message, parsed));
  EXPECT_EQ(parsed, feedback);
  expect_truncations_rejected(message, parse_media_feedback);
}

TEST(BlockHeader, TheLargestViewerHeaderFitsAndRoundTrips) {
  BlockHeader header{
      .frame_id = {9, test_start_time}, .layer_count = max_layer_count, .is_last = true};
  for (std::uint8_t layer = 1; layer < max_layer_count; ++layer) {
    header.layers.push_back({0.004F, max_slice_count});
    for (std::uint8_t slice = 0; slice < max_slice_count; ++slice) {
      header.units.push_back({layer, slice, max_slice_count, Form::Delta, all_slices, 0xffff'ffff});
      header.payload_sizes.push_back(9'000'000);
    }
  }
  for (std::uint8_t slice = 0; slice < max_slice_count; ++slice)
    header.hints.push_back(
        {slice, static_cast<std::uint8_t>(slice % 4), static_cast<std::uint8_t>(255 - slice)});
  Bytes bytes;
  serialize_block_header(header, bytes);
  EXPECT_LE(bytes.size(), max_block_header_size / 3);
  BlockHeader parsed;
  ASSERT_TRUE(parse_block_header(bytes, parsed));
  EXPECT_EQ(parsed.hints, header.hints);
  Bytes reserialized;
  serialize_block_header(parsed, reserialized);
  EXPECT_EQ(reserialized, bytes);
  expect_truncations_rejected(bytes, parse_block_header);
}

TEST(BlockHeader, TheLargestViewerHeaderOf16SlicesTakesAQuarterOfTheLimit) {
  constexpr std::uint8_t slice_count = 16;
  BlockHeader header{
      .frame_id = {9, test_start_time}, .layer_count = max_layer_count, .is_last = true};
  for (std::uint8_t layer = 1; layer < max_layer_count; ++layer) {
    header.layers.push_back({0.004F, slice_count});
    for (std::uint8_t slice = 0; slice < slice_count; ++slice) {
      header.units.push_back({layer, slice, slice_count, Form::Delta, 0xffff, 0xffff'ffff});
      header.payload_sizes.push_back(9'000'000);
    }
  }
  Bytes bytes;
  serialize_block_header(header, bytes);
  EXPECT_LE(bytes.size(), max_block_header_size / 4);
  BlockHeader parsed;
  EXPECT_TRUE(parse_block_header(bytes, parsed));
}

TEST(BlockHeader, ATileBlockRoundTripsAndRepeatsNoRole) {
  BlockHeader header{.frame_id = {9, test_start_time},
                     .is_last = true,
                     .tile_block_index = max_tile_block_count - 1,
                     .reports_late_tile = true};
  const LayerRole track_role{LayerKind::ColorTrack, 1, 0, 2, 2};
  for (TileId id = 1; id <= 20; ++id) {
    header.tiles.push_back(
        {id, {100U + id, test_start_time - 1ms * id}, test_start_time - 40ms, 9, {800, id}, 2, 3});
    header.layers.insert(header.layers.end(), {{.unit_count = 1}, {.unit_count = 2}});
    header.units.insert(header.units.end(), {{},
                                             {1, 0, 3, Form::Delta, 0b11, 50, {}, 0, track_role},
                                             {1, 2, 3, Form::Fast, 0, 60, {}, 0, track_role}});
    header.payload_sizes.insert(header.payload_sizes.end(), {10, 20, 30});
    header.hints.insert(header.hints.end(), 3, {id, 1, 200});
  }
  Bytes bytes, reserialized;
  serialize_block_header(header, bytes);
  EXPECT_LT(bytes.size(), 20 * 45);
  BlockHeader parsed;
  ASSERT_TRUE(parse_block_header(bytes, parsed));
  EXPECT_EQ(parsed.tiles, header.tiles);
  EXPECT_EQ(parsed.hints, header.hints);
  EXPECT_EQ(parsed.units.back().role, track_role);
  EXPECT_TRUE(parsed.is_last && parsed.reports_late_tile &&
              parsed.tile_block_index == header.tile_block_index);
  serialize_block_header(parsed, reserialized);
  EXPECT_EQ(reserialized, bytes);
  expect_truncations_rejected(bytes, parse_block_header);

  header.tiles[3].id = 0;
  serialize_block_header(header, bytes);
  EXPECT_FALSE(parse_block_header(bytes, parsed));
}

TEST(CaptureBoundField, KeepsItsTimesAndNeverLowersTheUncertainty) {
  for (const Duration uncertainty :
       {Duration(0us), Duration(101us), Duration(6553450us), Duration(1h)}) {
    const CaptureBound bound{TimePoint(500'000h + 1us), -500'000h - 77us, uncertainty};
    BlockHeader header{.layers = {{0.01F, 1}},
                       .capture_bound = bound,
                       .layer_count = 1,
                       .full_layer_count = 1,
                       .units = {{.slice_count = 1}},
                       .payload_sizes = {1}};
    Bytes bytes;
    serialize_block_header(header, bytes);
    ASSERT_TRUE(parse_block_header(bytes, header));
    const CaptureBound parsed = header.capture_bound.value_or(CaptureBound{});
    EXPECT_EQ(parsed.earliest_capture_time, bound.earliest_capture_time);
    EXPECT_EQ(parsed.max_encoder_offset, bound.max_encoder_offset);
    EXPECT_GE(parsed.offset_uncertainty, uncertainty);
    EXPECT_EQ(parsed.offset_uncertainty < uncertainty + 100us, uncertainty < 6s);
  }
}

}  // namespace
}  // namespace voxcast
