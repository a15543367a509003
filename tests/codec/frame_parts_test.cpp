#include "codec/frame_parts.h"

#include "codec/round_trip.h"
#include "codec/unit_mutation.h"

namespace voxcast {
namespace {

class PartDecoders {
 public:
  explicit PartDecoders(int part_count) : parts(part_count) {
    for (int index = 0; index < part_count; ++index)
      decoders.emplace_back(FramePart{index, part_count});
  }

  Result<PointCloud> decode_frame(const FrameUnits& frame) {
    std::vector<PointRun> runs;
    Status status;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      if (Status part_status = decoders[index].decode_part(frame, parts[index]); !part_status)
        status = part_status;
      runs.insert(runs.end(), parts[index].runs.begin(), parts[index].runs.end());
    }
    VOXCAST_RETURN_IF_ERROR(status);
    const Result<std::vector<PointRun>> selected_runs = select_point_runs(runs);
    VOXCAST_RETURN_IF_ERROR(selected_runs);
    PointCloud points;
    for (const PointRun& run : *selected_runs) {
      const auto first = parts[run.part_index].points.begin() + run.offset;
      points.insert(points.end(), first, first + run.point_count);
    }
    return points;
  }

  std::vector<FrameDecoder> decoders;
  std::vector<DecodedPart> parts;
};

TEST(FramePartsTest, AnyMixOfUnitsAndAnyBudgetGivesThePointsOfOneDecoder) {
  for (const int part_count : {1, 2, 3, max_decode_thread_count}) {
    Random random(part_count);
    PartDecoders parts(part_count);
    FrameDecoder decoder;
    FrameEncoder encoder(
        {.max_base_layer_size = 800, .voxels_per_slice = 2500, .has_fast_forms = true});
    for (int index = 0; index < 40; ++index) {
      std::vector<Voxel> voxels = make_sheet(150, {index % 3, 0, index % 5});
      add_random_voxels(index % 8 == 7 ? 600 : 0, 400, random, voxels);
      const FrameLayers layers = encode_frame(encoder, voxels, {get_frame_time(index)});
      FrameUnits frame = draw_units(layers, decoder.get_reference(), random);
      if (index % 4 > 0) frame.point_budget = random.draw_index(30'000);
      if (index % 10 == 9) frame.min_node_level = 1;
      if (index % 3 == 0) frame.upsampling_depths.emplace().fill(2);
      const Result<PointCloud> points = parts.decode_frame(frame);
      ASSERT_TRUE(points) << points.error().message;
      EXPECT_TRUE(*points == decode_frame(decoder, frame)) << part_count << " parts, " << index;
    }
  }
}

TEST(FramePartsTest, EachPartHasASimilarShareOfKeyAndDeltaFrames) {
  PartDecoders parts(3);
  FrameEncoder encoder({.voxels_per_slice = 2500});
  for (const Form form : {Form::Key, Form::Delta}) {
    const FrameLayers layers =
        encode_frame(encoder, make_sheet(200), {get_frame_time(form == Form::Delta)});
    const FrameUnits frame = make_frame_units(layers, form);
    ASSERT_EQ(frame.units.back().form, form);
    const Result<PointCloud> points = parts.decode_frame(frame);
    ASSERT_TRUE(points);
    for (const DecodedPart& part : parts.parts)
      EXPECT_LT(part.count_points(), 0.45 * points->size());
  }
}

TEST(FramePartsTest, DamageFailsAsInOneDecoderAndTheNextKeyFrameDecodes) {
  const FrameLayers layers = encode_frame(make_sheet(100), {.voxels_per_slice = 1500});
  Random random(1);
  PartDecoders parts(3);
  FrameDecoder decoder;
  int error_count = 0;
  for (int trial = 0; trial < 100; ++trial) {
    MutableFrame damaged(draw_units(layers, {}, random));
    for (int count = trial % 3; count > 0; --count)
      damaged.payloads[random.draw_index(damaged.payloads.size())].back() ^=
          1 + random.draw_index(255);
    const FrameUnits& frame = damaged.recompute_checksums(damaged.frame);
    PointCloud expected;
    const bool is_valid = static_cast<bool>(decoder.decode(frame, expected));
    const Result<PointCloud> points = parts.decode_frame(frame);
    ASSERT_EQ(static_cast<bool>(points), is_valid) << "trial " << trial;
    EXPECT_TRUE(!is_valid || *points == expected) << "trial " << trial;
    error_count += !is_valid;
  }
  EXPECT_GT(error_count, 10);
}

TEST(FramePartsTest, ASliceOfNoPartOrOfTwoIsAnError) {
  const PointRun first{0, 2, 0}, second{1, 2, 1}, duplicate{1, 2, 0};
  EXPECT_TRUE(select_point_runs(std::vector{second, first}));
  for (const std::vector<PointRun>& runs :
       {std::vector<PointRun>(), {first}, {second}, {first, duplicate, second}})
    EXPECT_FALSE(select_point_runs(runs));
}

}  // namespace
}  // namespace voxcast
