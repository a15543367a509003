#include <gmock/gmock.h>

#include "codec/random_scene.h"
#include "codec/round_trip.h"
#include "formats/ply.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_conversion.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

struct VxcRoundTripTest : testing::Test {
  void add_frame(const std::vector<Voxel>& voxels) {
    PointCloud points;
    for (const Voxel& voxel : voxels)
      points.push_back({1.0F * voxel.x, 1.0F * voxel.y, 1.0F * voxel.z, voxel.color});
    ASSERT_TRUE(write_file(inputs / get_frame_file_name(frames.size()), serialize_ply(points),
                           {.is_durable = false}));
    frames.push_back(voxels);
  }

  Result<VxcEncodeSummary> encode_inputs() {
    return encode_ply_files(options, [](double) {});
  }

  void expect_every_layer_count_to_decode() {
    const Result<VxcEncodeSummary> summary = encode_inputs();
    ASSERT_TRUE(summary) << summary.error().message;
    for (int limit = 1; limit <= max_layer_count; ++limit) {
      const Result<std::uint64_t> frame_count =
          decode_vxc_file({options.output_path, outputs / "frames", limit}, [](double) {});
      ASSERT_TRUE(frame_count) << limit << " layers: " << frame_count.error().message;
      ASSERT_EQ(*frame_count, frames.size());
    }
    for (std::size_t index = 0; index < frames.size() && !options.bitrate_mbps; ++index) {
      expect_exact_geometry(read_ply_file(outputs / "frames" / get_frame_file_name(index))->points,
                            frames[index]);
    }
  }

  TemporaryDirectory inputs, outputs;
  VxcEncodeOptions options{{inputs.get_path()}, outputs / "show.vxc", 1};
  std::vector<std::vector<Voxel>> frames;
};

// Release d0219de wrote this file, whose motion blocks are 9 levels above the voxels.
TEST_F(VxcRoundTripTest, DecodesAReleasedFileWithLargeMotionBlocks) {
  const Result<std::uint64_t> frame_count = decode_vxc_file(
      {"tests/formats/fixtures/sparse_hall.vxc", outputs / "frames"}, [](double) {});
  ASSERT_TRUE(frame_count) << frame_count.error().message;
  std::vector<Voxel> expected;
  for (std::uint16_t x = 0; x < 38 * 85; x += 85) {
    for (std::uint16_t y = 0; y < 38 * 85; y += 85) {
      for (std::uint16_t z = 0; z < 25 * 128; z += 128)
        expected.push_back({x, y, z, {105, 105, 105}});
    }
  }
  // Each gray level is 100 or 110, which alone gives 34 dB.
  EXPECT_GT(expect_exact_geometry(
                read_ply_file(outputs / "frames" / get_frame_file_name(1))->points, expected),
            32);
}

TEST_F(VxcRoundTripTest, TheOutputNeverReplacesAFileOfAnotherFormat) {
  add_frame(make_sheet(4));
  for (const char* const name : {"frame.ply", "frame"}) {
    const Bytes contents = serialize_ply(PointCloud{{1, 2, 3}});
    options.output_path = outputs / name;
    ASSERT_TRUE(write_file(options.output_path, contents));
    const Result<VxcEncodeSummary> summary = encode_inputs();
    EXPECT_EQ(*read_file(options.output_path), contents);
    ASSERT_FALSE(summary);
    EXPECT_THAT(summary.error().message, testing::HasSubstr("not a .vxc file"));
  }
}

TEST_F(VxcRoundTripTest, TheOutputReplacesAnEmptyFileAndAnEarlierOutputOfAnyName) {
  add_frame(make_sheet(4));
  options.output_path = outputs / "show.bin";
  ASSERT_TRUE(write_file(options.output_path, {}));
  EXPECT_TRUE(encode_inputs());
  EXPECT_TRUE(encode_inputs());
}

struct RandomVxcFile : VxcRoundTripTest, testing::WithParamInterface<int> {};

TEST_P(RandomVxcFile, DecodesWithEveryLayerCount) {
  Random random(GetParam());
  RandomScene scene(random);
  for (int index = 0; index < 6; ++index) add_frame(scene.draw_frame());
  if (random.draw_bernoulli(0.3)) options.quality = 1 + static_cast<int>(random.draw_index(100));
  if (random.draw_bernoulli(0.3)) options.bitrate_mbps = 0.25 * (1 << random.draw_index(6));
  expect_every_layer_count_to_decode();
}

INSTANTIATE_TEST_SUITE_P(Slow, RandomVxcFile, testing::Range(0, 16));
// With this seed, the base layer becomes coarser within a chain of delta forms.
INSTANTIATE_TEST_SUITE_P(SlowGrowingScene, RandomVxcFile, testing::Values(500));

}  // namespace
}  // namespace voxcast
