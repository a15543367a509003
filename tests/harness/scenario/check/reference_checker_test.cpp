#include "harness/scenario/check/reference_checker.h"

#include <gtest/gtest.h>

#include "delivery/wire/media_packet.h"

namespace voxcast {
namespace {

constexpr FrameUnit base_unit{};

FrameUnit make_fine_unit(std::uint8_t slice_index, Form form, SliceMask reference_slices = 0) {
  return {.layer_index = 1,
          .slice_index = slice_index,
          .slice_count = 2,
          .form = form,
          .reference_slices = reference_slices};
}

FrameUnits make_frame(int frame_index, std::vector<FrameUnit> units, StreamId stream_id = 7) {
  const ClusterTime capture_time(1h + frame_index * 33ms);
  return {{stream_id, capture_time}, capture_time - 33ms, std::move(units)};
}

class ReferenceCheckerTest : public testing::Test {
 protected:
  // Sends each unit as a block of one packet.
  void deliver_frame(const FrameUnits& frame) {
    for (const FrameUnit& unit : frame.units) {
      Bytes block;
      serialize_block_header({.layers = {{.voxel_size = 1, .unit_count = 1}},
                              .frame_id = frame.frame_id,
                              .reference_time = frame.reference_time,
                              .layer_count = 2,
                              .full_layer_count = 2,
                              .units = {unit},
                              .payload_sizes = {1}},
                             block);
      deliver_block(block);
    }
    for (const FrameUnits& tile : frame.tiles) {
      for (const FrameUnit& unit : tile.units) {
        Bytes block;
        serialize_block_header({.layers = {{.unit_count = 1}},
                                .frame_id = frame.frame_id,
                                .units = {unit},
                                .hints = {{}, {}},
                                .payload_sizes = {1},
                                .tiles = {{.frame_id = tile.frame_id,
                                           .reference_time = tile.reference_time,
                                           .layer_count = 1,
                                           .hint_count = 2}},
                                .tile_block_index = 0},
                               block);
        deliver_block(block);
      }
    }
  }

  void deliver_block(Bytes block) {
    block.push_back(0);
    const auto header = serialize_media_header({.block_id = block_id_++, .fragment_count = 1});
    block.insert(block.begin(), header.begin(), header.end());
    checker_.handle_message(1, block);
  }

  bool deliver_and_check(const FrameUnits& frame) {
    deliver_frame(frame);
    return checker_.check_decode(frame);
  }

  ReferenceChecker checker_;
  std::uint16_t block_id_ = 0;
};

TEST_F(ReferenceCheckerTest, AcceptsCompleteDeltaChain) {
  EXPECT_TRUE(deliver_and_check(
      make_frame(0, {base_unit, make_fine_unit(0, Form::Key), make_fine_unit(1, Form::Key)})));
  EXPECT_TRUE(deliver_and_check(make_frame(1, {base_unit, make_fine_unit(0, Form::Delta, 0b11)})));
  EXPECT_TRUE(deliver_and_check(make_frame(2, {base_unit, make_fine_unit(0, Form::Delta, 0b01)})));
}

FrameUnits make_tiled_frame(int frame_index, std::vector<std::pair<StreamId, Form>> tiles) {
  FrameUnits frame = make_frame(frame_index, {base_unit});
  for (const auto& [stream_id, form] : tiles)
    frame.tiles.push_back(make_frame(
        frame_index, {base_unit, make_fine_unit(0, form, form == Form::Delta)}, stream_id));
  return frame;
}

TEST_F(ReferenceCheckerTest, EachTileNeedsItsOwnStreamInThePreviousFrame) {
  EXPECT_TRUE(deliver_and_check(make_tiled_frame(0, {{1, Form::Key}, {2, Form::Key}})));
  EXPECT_TRUE(deliver_and_check(make_tiled_frame(1, {{2, Form::Delta}, {3, Form::Key}})));
  EXPECT_FALSE(deliver_and_check(make_tiled_frame(2, {{1, Form::Delta}, {2, Form::Delta}})));
  EXPECT_TRUE(deliver_and_check(make_tiled_frame(3, {{2, Form::Delta}})));
}

TEST_F(ReferenceCheckerTest, RejectsATileThatWasNotDeliveredOrIsOfAnotherCapture) {
  const FrameUnits first = make_tiled_frame(0, {{1, Form::Key}});
  deliver_frame(make_tiled_frame(0, {}));
  EXPECT_FALSE(checker_.check_decode(first));
  EXPECT_TRUE(deliver_and_check(first));
  FrameUnits stale = make_tiled_frame(1, {});
  deliver_frame(stale);
  stale.tiles = first.tiles;
  EXPECT_FALSE(checker_.check_decode(stale));
}

TEST_F(ReferenceCheckerTest, RejectsUnitThatWasNotDelivered) {
  deliver_frame(make_frame(0, {base_unit}));
  EXPECT_FALSE(checker_.check_decode(make_frame(0, {base_unit, make_fine_unit(0, Form::Key)})));
  EXPECT_FALSE(checker_.check_decode(make_frame(1, {base_unit})));
}

TEST_F(ReferenceCheckerTest, RejectsUnitWithoutLowerLayer) {
  EXPECT_FALSE(deliver_and_check(make_frame(0, {make_fine_unit(0, Form::Key)})));
}

TEST_F(ReferenceCheckerTest, RejectsDeltaAfterSkippedFrameAndItsDescendants) {
  const std::vector delta_units = {base_unit, make_fine_unit(0, Form::Delta, 0b01)};
  ASSERT_TRUE(deliver_and_check(make_frame(0, {base_unit, make_fine_unit(0, Form::Key)})));
  deliver_frame(make_frame(1, delta_units));
  EXPECT_FALSE(deliver_and_check(make_frame(2, delta_units)));
  EXPECT_FALSE(deliver_and_check(make_frame(3, delta_units)));
}

TEST_F(ReferenceCheckerTest, RejectsReferenceFromAnotherStream) {
  ASSERT_TRUE(deliver_and_check(make_frame(0, {base_unit, make_fine_unit(0, Form::Key)}, 8)));
  EXPECT_FALSE(deliver_and_check(make_frame(1, {base_unit, make_fine_unit(0, Form::Delta, 0b01)})));
}

TEST_F(ReferenceCheckerTest, UsesTheSendersReferenceSlicesAndNotTheClients) {
  ASSERT_TRUE(deliver_and_check(make_frame(0, {base_unit, make_fine_unit(0, Form::Key)})));
  deliver_frame(make_frame(1, {base_unit, make_fine_unit(0, Form::Delta, 0b11)}));
  EXPECT_FALSE(
      checker_.check_decode(make_frame(1, {base_unit, make_fine_unit(0, Form::Delta, 0b01)})));
}

}  // namespace
}  // namespace voxcast
