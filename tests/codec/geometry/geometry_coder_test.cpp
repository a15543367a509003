#include "codec/geometry/geometry_coder.h"

#include <gtest/gtest.h>

#include "codec/entropy/range_coder.h"
#include "codec/geometry/test_levels.h"

namespace voxcast::codec {
namespace {

Bytes check_round_trip(GeometryCoder& coder, const LevelNodes& nodes,
                       const std::uint8_t* occupancy) {
  Bytes stream, decoded(nodes.positions.size());
  coder.encode_occupancy(nodes, occupancy, stream);
  EXPECT_TRUE(GeometryCoder().decode_occupancy(nodes, stream, decoded.data()));
  EXPECT_EQ(decoded, Bytes(occupancy, occupancy + decoded.size()));
  return stream;
}

TEST(RangeCoder, RoundTripsWithinTwoBytesOfTheEntropy) {
  Random random(1);
  for (int bit_count = 0; bit_count < 600; ++bit_count) {
    std::vector<std::pair<unsigned, unsigned>> symbols(bit_count);
    Bytes output{0xff};
    RangeEncoder encoder(output);
    double entropy_bits = 0;
    for (auto& [bit, probability] : symbols) {
      probability = std::clamp(random.draw_uniform(-20'000, 85'000), 1.0, 65535.0);
      bit = random.draw_bernoulli(bit_count % 2 ? 0.5 : probability / 65536.0);
      entropy_bits += 16 - std::log2(bit ? probability : 65536 - probability);
      encoder.encode_bit(bit, probability);
    }
    encoder.finish_stream();
    ASSERT_EQ(output[0], 0xff);
    ASSERT_LE(output.size() - 1, entropy_bits / 8 + 2);
    RangeDecoder decoder(ByteSpan(output).subspan(1));
    for (const auto& [bit, probability] : symbols) ASSERT_EQ(decoder.decode_bit(probability), bit);
    ASSERT_TRUE(decoder.is_complete());
  }
}

TEST(GeometryCoder, CodesASphereInUnderHalfABitPerPoint) {
  const Positions voxels = make_sphere_positions(40);
  const OctreeLevel level = build_parent_level(voxels);
  GeometryCoder coder;
  EXPECT_LT(check_round_trip(coder, {1, level.positions}, level.occupancy.data()).size() * 8,
            voxels.size() / 2);
}

TEST(GeometryCoder, RoundTripsRandomNodesOfAnyDensityAndExtent) {
  Random random(2);
  GeometryCoder coder;
  for (const int extent : {1, 2, 9, 40, 1500, 32768}) {
    for (const int node_count : {0, 1, 5, 700}) {
      OctreeLevel level = make_random_level(node_count, extent, random);
      random.shuffle_range(level.positions);
      check_round_trip(coder, {1, level.positions}, level.occupancy.data());
    }
  }
}

TEST(GeometryCoder, RoundTripsWithEveryNumberOfLanes) {
  Random random(3);
  const auto [positions, occupancy] = make_random_level(6000, 24, random);
  GeometryCoder coder;
  for (std::size_t lane_count = 1; lane_count <= coder_lane_count; ++lane_count) {
    const LevelNodes nodes{1, std::span(positions).first(400 * lane_count)};
    EXPECT_EQ(check_round_trip(coder, nodes, occupancy.data())[0] / 8U + 1, lane_count);
  }
}

TEST(GeometryCoder, SurroundingsShrinkTheStreamOfASlice) {
  const auto [positions, occupancy] = build_parent_level(make_sphere_positions(40));
  const auto slice = std::span(positions).first(500);
  GeometryCoder coder;
  EXPECT_LT(check_round_trip(coder, {1, slice, positions}, occupancy.data()).size(),
            check_round_trip(coder, {1, slice}, occupancy.data()).size());
}

TEST(GeometryCoder, RejectsAStreamOfTheWrongSizeAndStillWritesEveryNode) {
  const auto [positions, occupancy] = build_parent_level(make_sphere_positions(20));
  GeometryCoder coder;
  Bytes stream = check_round_trip(coder, {1, positions}, occupancy.data());
  for (const std::size_t size : {stream.size() + 1, stream.size() / 2, std::size_t{0}}) {
    stream.resize(size);
    Bytes decoded(positions.size());
    EXPECT_FALSE(coder.decode_occupancy({1, positions}, Bytes(stream), decoded.data())) << size;
    EXPECT_EQ(std::ranges::count(decoded, 0), 0);
  }
}

}  // namespace
}  // namespace voxcast::codec
