#include "codec/geometry/upsampler.h"

#include <gtest/gtest.h>

#include "codec/geometry/network_inputs.h"
#include "codec/geometry/test_levels.h"
#include "core/bytes.h"

namespace voxcast::codec {
namespace {

Bytes predict_occupancy(Upsampler& upsampler, const LevelNodes& nodes, int model_index = 0) {
  Bytes occupancy(nodes.positions.size());
  upsampler.predict_occupancy(nodes, model_index, occupancy.data());
  return occupancy;
}

TEST(PlaneSweep, FindsTheSameNeighborsAsASearch) {
  Random random(1);
  PlaneSweep sweep;
  for (const bool is_tiled : {false, true, false}) {
    Positions positions = make_random_level(600, 14, random).positions;
    for (Position& position : positions) position += make_position(505, 505, 505);
    if (is_tiled) positions.push_back(make_position(32767, 32767, 32767));
    std::ranges::sort(positions);
    std::size_t visited_count = 0;
    const auto slice = std::span(positions).subspan(150);
    sweep.start_sweep({1, slice, positions}, UpsamplerInputs::direction);
    for (auto entries = sweep.advance_plane(); !entries.empty(); entries = sweep.advance_plane()) {
      for (const auto [column_index, node_index] : entries) {
        UpsamplerInputs::Context actual;
        UpsamplerInputs(sweep).read_context(column_index, actual);
        std::array<int, UpsamplerInputs::field_widths.size()> expected{};
        for (int index = 0; index < 125; ++index) {
          const int x = index / 25, y = index / 5 % 5, z = index % 5;
          const Position neighbor =
              slice[node_index] - make_position(2, 2, 2) + make_position(x, y, z);
          if ((x % 4 == 0 && z % 4 == 0) || !std::ranges::binary_search(positions, neighbor))
            continue;
          expected[5 * std::clamp(x - 1, 0, 2) + y] |= UpsamplerInputs::field_scale
                                                       << (x % 4 == 0 ? z + 4 : z);
        }
        ASSERT_TRUE(std::equal(expected.begin(), expected.end(), actual.begin()));
        ++visited_count;
      }
    }
    EXPECT_EQ(visited_count, slice.size());
  }
}

TEST(Upsampler, PredictsMostChildrenOfASphereAtEveryLevel) {
  const auto [positions, occupancy] = build_parent_level(make_sphere_positions(30));
  Upsampler upsampler;
  for (const int level : {1, 2, 3, max_level}) {
    const Bytes predicted = predict_occupancy(upsampler, {level, positions});
    int error_count = 0;
    for (std::size_t node = 0; node < positions.size(); ++node)
      error_count += bit_counts[predicted[node] ^ occupancy[node]];
    EXPECT_LT(error_count, 0.1 * slot_count * positions.size()) << level;
  }
}

// Its neighborhood does not tell in which half of each node the surface lies.
TEST(Upsampler, LeavesNoHoleInAPlaneAlongAnyAxis) {
  Upsampler upsampler;
  for (int axis = 0; axis < 3; ++axis) {
    Positions positions;
    for (int index = 0; index < 25; ++index) {
      const int coordinates[] = {index / 5, index % 5, 0, index / 5, index % 5};
      positions.push_back(
          make_position(coordinates[2 - axis], coordinates[3 - axis], coordinates[4 - axis]));
    }
    for (const auto& [level, model_index] : {std::pair{1, 0}, {1, 1}, {2, 0}, {3, 0}}) {
      const unsigned center = predict_occupancy(upsampler, {level, positions}, model_index)[12];
      for (int slot = 0; slot < slot_count; ++slot)
        EXPECT_TRUE((center >> slot | center >> (slot ^ get_slot_bit(axis))) & 1)
            << axis << " " << level;
    }
  }
}

TEST(Upsampler, ResultDoesNotDependOnThePartition) {
  Positions positions = make_sphere_positions(15, 500);
  positions.push_back(make_position(30'000, 30'000, 0));
  Upsampler upsampler;
  Bytes concatenated;
  for (std::size_t first = 0; first < positions.size(); first += 333) {
    const std::span slice(&positions[first], std::min<std::size_t>(333, positions.size() - first));
    std::ranges::copy(predict_occupancy(upsampler, {2, slice, positions}),
                      std::back_inserter(concatenated));
  }
  EXPECT_EQ(concatenated, predict_occupancy(upsampler, {2, positions}));
}

TEST(Upsampler, GivesEveryNodeAChild) {
  Random random(2);
  Upsampler upsampler;
  for (const int extent : {6, 20, 32768}) {
    const Positions positions = make_random_level(1000, extent, random).positions;
    for (int model_index = 0; model_index < upsampler_model_count; ++model_index) {
      for (const int level : {1, 2, 3})
        EXPECT_EQ(
            std::ranges::count(predict_occupancy(upsampler, {level, positions}, model_index), 0),
            0);
    }
  }
}

TEST(Upsampler, ChoosesTheModelThatProducedTheOccupancy) {
  const Positions positions = make_sphere_positions(20);
  Upsampler upsampler;
  for (int model_index = 0; model_index < upsampler_model_count; ++model_index) {
    const Bytes occupancy = predict_occupancy(upsampler, {1, positions}, model_index);
    EXPECT_EQ(upsampler.choose_model({1, positions}, occupancy.data()), model_index);
  }
}

}  // namespace
}  // namespace voxcast::codec
