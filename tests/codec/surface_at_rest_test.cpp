#include "codec/ladder.h"
#include "codec/round_trip.h"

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

INSTANTIATE_TEST_SUITE_P(LiveAndFile, SurfaceAtRestTest, testing::Bool());

}  // namespace
}  // namespace voxcast
