#include "codec/color/track_blocks.h"
#include "codec/ladder.h"
#include "codec/round_trip.h"
#include "core/byte_reader.h"

namespace voxcast {
namespace {

constexpr int sheet_edge = 160;

// A sheet at rest, beside or below one that moves.
std::vector<Voxel> make_stage(int frame_index, int moving_x) {
  std::vector<Voxel> voxels = make_sheet(sheet_edge);
  for (const Voxel& voxel : make_sheet(48, {moving_x + frame_index, 5, 60 + frame_index % 7}))
    voxels.push_back(voxel);
  return voxels;
}

FrameUnits make_key_units(const FrameLayers& layers, FrameUnits frame) {
  for (FrameUnit& unit : frame.units)
    unit = make_frame_unit(*layers[unit.layer_index], unit.slice_index, Form::Key);
  return frame;
}

std::size_t count_sliced_bytes(const FrameLayers& layers, Form form) {
  std::size_t size = 0;
  for (const FrameUnit& unit : make_frame_units(layers, form).units)
    size += unit.layer_index >= 2 ? unit.payload_size : 0;
  return size;
}

class SurfaceAtRestTest : public testing::TestWithParam<bool> {
 protected:
  FrameLayers encode_next_frame(std::span<const Voxel> voxels, FrameParameters parameters = {}) {
    parameters.capture_time = get_frame_time(frame_count_++);
    return encode_frame(encoder_, voxels, parameters);
  }

  // No track in motion may have a delta form, as in a live frame that is too large for them.
  FrameEncoder encoder_{{.voxels_per_slice = 3000,
                         .max_delta_point_count = GetParam() ? 0 : max_frame_point_count,
                         .has_fast_forms = GetParam()}};
  int frame_count_ = 0;
};

TEST_P(SurfaceAtRestTest, StillFrameCostsOnlyItsChecksums) {
  const std::vector<Voxel> voxels = make_sheet(sheet_edge);
  FrameDecoder decoder;
  for (int index = 0; index < 5; ++index) {
    const FrameLayers layers = encode_next_frame(voxels);
    const FrameUnits frame = make_frame_units(layers, Form::Delta);
    EXPECT_GT(expect_exact_geometry(decode_frame(decoder, frame), voxels), 37);
    if (index < 3) continue;
    EXPECT_EQ(count_sliced_bytes(layers, Form::Delta), 4 * (frame.units.size() - 2));
    EXPECT_LT(get_decode_cost(frame), 0.5 * get_decode_cost(make_frame_units(layers, Form::Key)));
  }
}

TEST_P(SurfaceAtRestTest, ChangedCellsCostLittleMoreThanThemselves) {
  std::vector<Voxel> voxels = make_sheet(sheet_edge);
  FrameDecoder decoder;
  for (int index = 0; index < 6; ++index) {
    for (std::size_t voxel = 77 * index; index > 2 && voxel < voxels.size(); voxel += 3001)
      voxels[voxel].z ^= 1;
    const FrameLayers layers = encode_next_frame(voxels);
    expect_exact_geometry(decode_frame(decoder, make_frame_units(layers, Form::Delta)), voxels);
    if (index < 3) continue;
    EXPECT_LT(count_sliced_bytes(layers, Form::Delta),
              0.35 * count_sliced_bytes(layers, Form::Key));
  }
}

TEST_P(SurfaceAtRestTest, EveryMixOfFormsDecodesLikeTheKeyForms) {
  Random random(GetParam());
  std::array<FrameDecoder, 3> decoders;
  int repeated_count = 0;
  for (int index = 0; index < 30; ++index) {
    std::vector<Voxel> voxels = make_stage(index, index < 15 ? sheet_edge + 2 : 40);
    if (random.draw_bernoulli(0.3)) voxels[random.draw_index(voxels.size())].color = {};
    if (random.draw_bernoulli(0.3)) voxels[random.draw_index(voxels.size())].z += 9;
    const FrameLayers layers = encode_next_frame(
        voxels,
        {.layer_limit = index % 11 == 5 ? 4 : max_layer_count, .key_only = index % 13 == 7});
    for (FrameDecoder& decoder : decoders) {
      FrameUnits frame = draw_units(layers, decoder.get_reference(), random);
      frame.min_node_level = random.draw_bernoulli(0.2) ? 2 : 0;
      FrameDecoder key_decoder;
      ASSERT_TRUE(decode_frame(decoder, frame) ==
                  decode_frame(key_decoder, make_key_units(layers, frame)))
          << index;
      for (const FrameUnit& unit : frame.units)
        repeated_count += unit.form == Form::Delta && unit.payload_size == 4;
    }
  }
  EXPECT_GT(repeated_count, 500);
}

// Its slices are large enough for block tracks.
class BlockTrackTest : public testing::TestWithParam<bool> {
 protected:
  FrameLayers encode_next_frame(FrameParameters parameters = {}) {
    parameters.capture_time = get_frame_time(frame_count_++);
    return encode_frame(encoder_, voxels_, parameters);
  }

  std::vector<Voxel> voxels_ = make_sheet(200);
  FrameEncoder encoder_{{.voxels_per_slice = 30'000, .has_fast_forms = GetParam()}};
  int frame_count_ = 0;
};

// Returns the payload sizes of the blocks of a block track.
std::vector<std::size_t> list_block_sizes(const Bytes& payload) {
  ByteReader reader(ByteSpan(payload).subspan(4));
  if (reader.read<std::uint8_t>() != codec::block_track_marker) return {};
  reader.read_bytes(2);
  std::vector<std::size_t> sizes;
  while (reader.get_remaining_size() > 0 && !reader.has_failed())
    sizes.push_back(reader.read_sized_bytes().size());
  return sizes;
}

TEST_P(BlockTrackTest, DeltaFormHasOnlyTheBlockThatChanged) {
  FrameDecoder decoder;
  for (int index = 0; index < 6; ++index) {
    voxels_[5].color = {static_cast<std::uint8_t>(40 * index), 0, 0};
    const FrameLayers layers = encode_next_frame();
    const PointCloud points = decode_frame(decoder, make_frame_units(layers, Form::Delta));
    EXPECT_GT(expect_exact_geometry(points, voxels_), 37);
    if (index < 3) continue;
    std::vector<std::size_t> sizes;
    for (const EncodedSlice& slice : layers.back()->slices) {
      if (slice.delta_payload.size() > 4) sizes = list_block_sizes(slice.delta_payload);
    }
    ASSERT_GE(sizes.size(), 2);
    EXPECT_EQ(std::ranges::count(sizes, 0), sizes.size() - 1);
  }
}

TEST_P(BlockTrackTest, EveryMixOfFormsDecodesLikeTheKeyForms) {
  Random random(GetParam());
  std::array<FrameDecoder, 3> decoders;
  int repeated_count = 0;
  for (int index = 0; index < 24; ++index) {
    // The surface moves once. A block appears and disappears, and single voxels change.
    if (index == 12) voxels_ = make_sheet(200, {1, 0, 1});
    if (index % 5 == 3) voxels_.push_back({60, 60, 200, {}});
    if (index % 5 == 4) voxels_.pop_back();
    if (random.draw_bernoulli(0.6)) voxels_[random.draw_index(voxels_.size() - 1)].color = {};
    if (random.draw_bernoulli(0.4)) voxels_[random.draw_index(voxels_.size() - 1)].z += 9;
    const FrameLayers layers = encode_next_frame(
        {.layer_limit = index == 6 ? 4 : max_layer_count, .key_only = index == 19});
    for (FrameDecoder& decoder : decoders) {
      FrameUnits frame =
          &decoder == decoders.data()
              ? make_frame_units(layers, index == 6 || index == 7 ? Form::Key : Form::Delta)
              : draw_units(layers, decoder.get_reference(), random);
      frame.min_node_level = random.draw_bernoulli(0.2) ? 2 : 0;
      FrameDecoder key_decoder;
      ASSERT_TRUE(decode_frame(decoder, frame) ==
                  decode_frame(key_decoder, make_key_units(layers, frame)))
          << index;
      for (const FrameUnit& unit : frame.units) {
        if (unit.form == Form::Delta && unit.role.kind == LayerKind::ColorTrack)
          repeated_count += std::ranges::count(
              list_block_sizes(Bytes(unit.payload.begin(), unit.payload.end())), 0);
      }
    }
  }
  EXPECT_GT(repeated_count, 20);
}

// A repeated track takes the buffers of its reference, but only after the whole frame has decoded.
TEST_P(BlockTrackTest, FailedFrameKeepsTheReferenceOfRepeatedTracks) {
  FrameDecoder decoder;
  for (int index = 0; index < 4; ++index)
    decode_frame(decoder, make_frame_units(encode_next_frame(), Form::Delta));
  const FrameLayers layers = encode_next_frame();
  const FrameUnits frame = make_frame_units(layers, Form::Delta);
  ASSERT_EQ(frame.units.back().payload_size, 4);
  PointCloud points(voxels_.size() - 1);
  EXPECT_FALSE(decoder.decode(frame, std::span(points)));
  EXPECT_GT(expect_exact_geometry(decode_frame(decoder, frame), voxels_), 37);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutFastForms, BlockTrackTest, testing::Bool());
INSTANTIATE_TEST_SUITE_P(LiveAndFile, SurfaceAtRestTest, testing::Bool());

}  // namespace
}  // namespace voxcast
