#include <set>

#include "codec/ladder.h"
#include "codec/round_trip.h"
#include "codec/slice_summary.h"

namespace voxcast {
namespace {

constexpr int sheet_edge = 256;

// The slices of fine_slices get the rung of top_layer, and the others stay on the trunk.
FrameUnits make_mixed_frame(const FrameLayers& layers, SliceMask fine_slices, int top_layer) {
  DecodedSlices slices = select_rung(layers, top_layer + 1);
  for (SliceMask& mask : std::span(slices).subspan(2)) mask &= fine_slices;
  return make_frame_units(layers, Form::Key, slices);
}

bool holds_point(const Bounds& bounds, const Point& point) {
  return point.x > bounds.min[0] && point.x < bounds.max[0] && point.y > bounds.min[1] &&
         point.y < bounds.max[1] && point.z > bounds.min[2] && point.z < bounds.max[2];
}

class SlicedSheetTest : public testing::Test {
 protected:
  const std::vector<Voxel> voxels_ = make_sheet(sheet_edge);
  const FrameLayers layers_ =
      encode_frame(voxels_, {.voxels_per_slice = 2000, .has_fast_forms = true});
  const int top_layer_ = static_cast<int>(layers_.size()) - 1;
  const std::vector<SliceSummary> summaries_ = summarize_slices(layers_);
  FrameDecoder decoder_;
};

TEST_F(SlicedSheetTest, EachSliceIsUpsampledToItsOwnDepth) {
  ASSERT_GT(summaries_.size(), 32U);
  FrameUnits frame = make_mixed_frame(layers_, 0x5555'5555'5555'5555, 2);
  UpsamplingDepths& depths = frame.upsampling_depths.emplace();
  for (std::size_t index = 0; index < depths.size(); ++index) depths[index] = index / 2 % 4;
  const PointCloud points = decode_frame(decoder_, frame);
  EXPECT_NEAR(1.0 * estimate_point_count(frame) / points.size(), 1, 0.3);
  for (std::size_t index = 0; index < summaries_.size(); ++index) {
    const LayerRole& role = layers_[index % 2 == 0 ? 2 : 1]->role;
    const int level = role.node_level - std::min(depths[index], role.upsampling_depth);
    for (const Point& point : points) {
      if (holds_point(summaries_[index].bounds, point)) ASSERT_EQ(point.size_log2, level) << index;
    }
  }
}

TEST_F(SlicedSheetTest, SlicesOnTheTrunkReserveOnlyTheirOwnPoints) {
  FrameUnits frame = make_mixed_frame(layers_, 1, 2);
  const std::size_t full_count = decode_frame(decoder_, frame).size();
  for (const bool has_depths : {false, true}) {
    if (has_depths) frame.upsampling_depths.emplace().fill(max_upsampling_depth);
    frame.point_budget = static_cast<std::uint32_t>(full_count / 2);
    const std::size_t count = decode_frame(decoder_, frame).size();
    EXPECT_LE(count, frame.point_budget);
    EXPECT_GT(count, (has_depths ? 0.9 : 0.8) * frame.point_budget);
  }
}

TEST_F(SlicedSheetTest, NeighborsOnDifferentRungsLeaveNoSeam) {
  const auto count_holes = [&](const FrameUnits& frame) {
    std::set<std::pair<float, float>> columns;
    for (const Point& point : decode_frame(decoder_, frame)) columns.emplace(point.x, point.y);
    return sheet_edge * sheet_edge - std::ssize(columns);
  };
  const auto unsliced_count = count_holes(make_frame_units(layers_, Form::Key, 2));
  const SliceMask even_slices = 0x5555'5555'5555'5555;
  // A crack one voxel wide along the cuts would be 2,500 holes.
  EXPECT_LT(count_holes(make_mixed_frame(layers_, 1, top_layer_)), unsliced_count + 250);
  EXPECT_LT(count_holes(make_mixed_frame(layers_, even_slices, top_layer_)),
            unsliced_count / 2 + 250);
}

TEST_F(SlicedSheetTest, PublishedValuesMatchTheDecodedSlices) {
  ASSERT_FALSE(layers_[1]->slice_table.empty());
  const auto get_luma = [](Color color) {
    return 0.2126 * color.red + 0.7152 * color.green + 0.0722 * color.blue;
  };
  std::uint32_t trunk_point_count = 0;
  for (const SliceSummary& summary : summaries_) trunk_point_count += summary.trunk_point_count;
  EXPECT_EQ(trunk_point_count, layers_[1]->slices[0].point_count);
  for (const int layer : {1, 3, 5, 8, top_layer_}) {
    const PointCloud points = decode_frame(layers_, layer + 1);
    double measured = 0, published = 0;
    for (const Point& point : points) {
      const Voxel& voxel =
          voxels_[static_cast<int>(point.x) * sheet_edge + static_cast<int>(point.y)];
      measured += std::pow(get_luma(point.color) - get_luma(voxel.color), 2) / points.size();
    }
    for (const SliceSummary& summary : summaries_) {
      published += summary.errors[layer][layers_[layer]->role.upsampling_depth].squared_luma *
                   summary.trunk_point_count / trunk_point_count;
    }
    EXPECT_NEAR(10 * std::log10(published / measured), 0, 4) << "layer " << layer;
  }
}

TEST(SlicingTest, APriorityBoxGetsItsOwnSlices) {
  const PriorityBox box{{{63.5, 63.5, -1000}, {159.5, 159.5, 1000}}, 5};
  const FrameLayers layers =
      encode_frame(make_sheet(sheet_edge), {.has_fast_forms = true, .priority_boxes = {box}});
  const std::vector<SliceSummary> summaries = summarize_slices(layers);
  std::uint32_t point_count = 0;
  for (std::size_t index = 0; index < summaries.size(); ++index) {
    if (summaries[index].priority == box.priority)
      point_count += layers.back()->slices[index].point_count;
  }
  EXPECT_EQ(point_count, 96 * 96);
  const auto is_accepted = [](std::vector<PriorityBox> boxes) {
    return FrameEncoder({.priority_boxes = std::move(boxes)}).encode({}, unit_grid, {}).has_value();
  };
  EXPECT_TRUE(is_accepted(std::vector(max_priority_box_count, box)));
  EXPECT_FALSE(is_accepted(std::vector(max_priority_box_count + 1, box)));
  EXPECT_FALSE(is_accepted({{box.bounds, 0}}));
  EXPECT_FALSE(is_accepted({{{{0, 0, NAN}, {1, 1, 1}}, 2}}));
}

TEST(SlicingTest, ASceneCutGetsBalancedSlicesAtOnce) {
  FrameEncoder encoder({.voxels_per_slice = 8000});
  encode_frame(encoder, make_sheet(sheet_edge));
  const FrameLayers layers =
      encode_frame(encoder, make_sheet(sheet_edge, {1000, 1000, 0}), {get_frame_time(1)});
  for (const EncodedSlice& slice : layers.back()->slices) EXPECT_LT(slice.point_count, 16'000U);
}

TEST(SlicingTest, EveryIndexCanHaveADeltaFormAndUnusedOnesDecode) {
  FrameEncoder encoder({.voxels_per_slice = 1});
  FrameDecoder decoder;
  int max_delta_index = 0, unused_count = 0;
  for (int frame = 0; frame < 8; ++frame) {
    const std::vector<Voxel> voxels = make_sheet(frame < 2 ? 200 : 230 - 20 * frame);
    const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(frame)});
    const FrameUnits units = make_frame_units(layers, Form::Delta);
    expect_exact_geometry(decode_frame(decoder, units), voxels);
    for (const FrameUnit& unit : units.units) {
      if (unit.form == Form::Delta)
        max_delta_index = std::max<int>(max_delta_index, unit.slice_index);
      unused_count += unit.point_count == 0;
    }
  }
  EXPECT_GT(max_delta_index, 40);
  EXPECT_GT(unused_count, 0);
}

TEST(SlicingTest, TheBaseLayerOfASubsampleMayBeUpsampled) {
  std::vector<Voxel> voxels = make_sheet(sheet_edge);
  std::erase_if(voxels, [](const Voxel& voxel) { return voxel.x % 12 != 0 || voxel.y % 12 != 0; });
  for (const bool is_subsample : {false, true}) {
    FrameEncoder encoder;
    EXPECT_EQ(
        encode_frame(encoder, voxels, {.is_subsample = is_subsample})[0]->role.upsampling_depth,
        is_subsample ? 2 : 0);
  }
}

}  // namespace
}  // namespace voxcast
