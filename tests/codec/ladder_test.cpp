#include "codec/ladder.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

// The base, two tracks, a geometry layer that keeps the second track, and a track on that geometry.
std::vector<SharedLayer> make_ladder() {
  const LayerRole roles[] = {{.node_level = 3, .upsampling_depth = 3},
                             {LayerKind::ColorTrack, 1, 0b0000, 1, 1},
                             {LayerKind::ColorTrack, 2, 0b0010, 1, 1},
                             {LayerKind::Geometry, 3, 0b0010, 1, 1},
                             {LayerKind::ColorTrack, 1, 0b0110, 0, 0}};
  std::vector<SharedLayer> layers;
  for (const LayerRole& role : roles) {
    const EncodedSlice slice{.key_payload = Bytes(100 << layers.size()),
                             .point_count = 4000U >> 2 * role.node_level};
    layers.push_back(std::make_shared<EncodedLayer>(
        EncodedLayer{.layer_index = static_cast<std::uint8_t>(layers.size()),
                     .slices = std::vector(layers.empty() ? 1 : 4, slice),
                     .role = role}));
  }
  return layers;
}

TEST(LadderTest, RungOmitsSupersededTracks) {
  const auto layers = make_ladder();
  EXPECT_EQ(select_rung(layers, 3), (DecodedSlices{1, 0, 15}));
  EXPECT_EQ(select_rung(layers, 4), select_rung(layers, 3));
  EXPECT_EQ(select_rung(layers, 16), (DecodedSlices{1, 0, 0, 15, 15}));
  const RungCost cost = get_rung_cost(layers, select_rung(layers, 4), Form::Key);
  EXPECT_EQ(cost.size, 100 + 4 * 400);
  EXPECT_EQ(cost.coded_point_count, 4000);
  EXPECT_EQ(cost.upsampled_point_count, 16000);
}

TEST(LadderTest, EachSliceHasExactlyOneRung) {
  const auto layers = make_ladder();
  EXPECT_EQ(select_rung(layers, 4.5), (DecodedSlices{1, 0, 0b1100, 0b0011, 0b0011}));
}

TEST(LadderTest, TrackNeedsItsGeometryButNoOtherTrack) {
  const auto layers = make_ladder();
  DecodedUnits units;
  units.add_unit(make_frame_unit(*layers[0], 0, Form::Key));
  EXPECT_TRUE(is_unit_decodable(make_frame_unit(*layers[3], 2, Form::Key), {}, units, {}));
  units.add_unit(make_frame_unit(*layers[3], 2, Form::Key));
  EXPECT_TRUE(is_unit_decodable(make_frame_unit(*layers[4], 2, Form::Key), {}, units, {}));
  EXPECT_FALSE(is_unit_decodable(make_frame_unit(*layers[4], 1, Form::Key), {}, units, {}));
}

TEST(LadderTest, UpsamplingYieldsToTheDecodeBudget) {
  const auto layers = make_ladder();
  FrameUnits frame = make_frame_units(layers, Form::Key, 3);
  const double full_cost = get_decode_cost(frame);
  limit_upsampling(0.9 * full_cost, frame);
  EXPECT_NEAR(get_decode_cost(frame), 0.9 * full_cost, 0.01 * full_cost);
  limit_upsampling(0, frame);
  EXPECT_EQ(get_max_point_count(frame), 4000);
}

TEST(LadderTest, RolesRoundTripAndImpossibleOnesAreRejected) {
  for (const SharedLayer& layer : make_ladder())
    EXPECT_EQ(unpack_layer_role(pack_layer_role(layer->role), layer->layer_index), layer->role);
  EXPECT_FALSE(unpack_layer_role(pack_layer_role({.parent_distance = 3}), 2));
  EXPECT_FALSE(unpack_layer_role(pack_layer_role({.superseded_layers = 0b10}), 2));
  EXPECT_FALSE(unpack_layer_role(pack_layer_role({.superseded_layers = 0b100}), 2));
  EXPECT_FALSE(unpack_layer_role(pack_layer_role({.upsampling_depth = 1}), 2));
}

}  // namespace
}  // namespace voxcast
