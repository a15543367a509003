#include "codec/slice_summary.h"

#include "codec/round_trip.h"

namespace voxcast {
namespace {

FrameLayers replace_table(FrameLayers layers, Bytes table) {
  EncodedLayer layer = *layers[1];
  layer.slice_table = std::move(table);
  layers[1] = std::make_shared<const EncodedLayer>(std::move(layer));
  return layers;
}

class SliceSummaryTest : public testing::Test {
 protected:
  const FrameLayers layers_ = encode_frame(make_sheet(200), {.voxels_per_slice = 8000});
  const FrameLayers unpublished_layers_ = replace_table(layers_, {});
};

TEST_F(SliceSummaryTest, AFrameWithoutATableGetsEstimates) {
  const std::vector<SliceSummary> summaries = summarize_slices(unpublished_layers_);
  ASSERT_EQ(summaries.size(), layers_.back()->slices.size());
  double area = 0;
  for (const SliceSummary& summary : summaries) {
    area += summary.area_m2;
    const SliceError &base = summary.errors[0][0], &top = summary.errors[layers_.size() - 1][0];
    EXPECT_LT(summary.errors[0][1].squared_distance_m2, base.squared_distance_m2);
    EXPECT_LT(top.squared_distance_m2, base.squared_distance_m2 / 100);
    EXPECT_LT(top.squared_luma, base.squared_luma / 10);
    EXPECT_EQ(summary.priority, 1);
  }
  EXPECT_NEAR(area / (200 * 200), 1.5, 0.5);
  EXPECT_EQ(summarize_slices(std::span(layers_).first(1)).size(), 1);
}

TEST_F(SliceSummaryTest, ATableRoundTripsAndEveryTruncationIsIgnored) {
  std::vector<SliceSummary> expected = summarize_slices(unpublished_layers_);
  expected[1].priority = 9;
  expected[1].errors[2][1].squared_luma = 77;
  Bytes table = serialize_slice_table(expected, static_cast<int>(layers_.size()), 1);
  const SliceSummary parsed = summarize_slices(replace_table(layers_, table))[1];
  EXPECT_EQ(parsed.priority, 9);
  EXPECT_EQ(parsed.trunk_point_count, expected[1].trunk_point_count);
  EXPECT_NEAR(parsed.errors[2][1].squared_luma / 77, 1, 0.03);
  EXPECT_NEAR(
      parsed.errors[0][1].squared_distance_m2 / expected[1].errors[0][1].squared_distance_m2, 1,
      0.03);
  while (!table.empty()) {
    table.pop_back();
    EXPECT_EQ(summarize_slices(replace_table(layers_, table))[1].priority, 1) << table.size();
  }
}

}  // namespace
}  // namespace voxcast
