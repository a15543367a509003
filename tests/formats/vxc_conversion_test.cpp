#include "formats/vxc_conversion.h"

#include <gmock/gmock.h>
#include <cmath>

#include "codec/round_trip.h"
#include "formats/ply.h"
#include "formats/ply_sequence_writer.h"
#include "formats/vxc_file.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

PointCloud make_cloud(float scale, float offset) {
  PointCloud points;
  for (const Voxel& voxel : make_sheet(30)) {
    points.push_back(
        {scale * voxel.x + offset, scale * voxel.y - offset, scale * voxel.z, voxel.color});
  }
  return points;
}

std::vector<std::array<float, 3>> get_sorted_positions(const PointCloud& points) {
  std::vector<std::array<float, 3>> positions;
  for (const Point& point : points) positions.push_back({point.x, point.y, point.z});
  std::ranges::sort(positions);
  return positions;
}

class VxcConversionTest : public testing::Test {
 protected:
  void add_input(const std::string& name, const PointCloud& points) {
    ASSERT_TRUE(write_file(inputs / name, serialize_ply(points), {.is_durable = false}));
  }

  Result<VxcEncodeSummary> encode_inputs() {
    return encode_ply_files(options, [](double) {});
  }

  std::vector<PointCloud> decode_output(int layer_limit = max_layer_count) {
    const auto frame_count =
        decode_vxc_file({options.output_path, outputs / "frames", layer_limit}, [](double) {});
    std::vector<PointCloud> frames;
    for (std::uint64_t index = 0; index < *frame_count; ++index) {
      frames.push_back(read_ply_file(outputs / "frames" / get_frame_file_name(index))->points);
    }
    return frames;
  }

  TemporaryDirectory inputs, outputs;
  VxcEncodeOptions options{{inputs.get_path()}, outputs / "show.vxc"};
};

TEST_F(VxcConversionTest, IntegerCoordinatesReturnExactlyAtAnyOffsetAndInNaturalOrder) {
  const std::vector<PointCloud> clouds = {
      make_cloud(1, 0),      make_cloud(1, -7),         {},
      make_cloud(1, 40'000), make_cloud(3, -9'000'000), {{0, 0, 0}, {65535, -65535, 1}}};
  for (std::size_t index = 0; index < clouds.size(); ++index)
    add_input("f" + std::to_string(8 + index) + ".ply", clouds[index]);
  EXPECT_EQ(encode_inputs()->voxel_size, 1);
  const std::vector<PointCloud> frames = decode_output();
  ASSERT_EQ(frames.size(), clouds.size());
  for (std::size_t index = 0; index < clouds.size(); ++index) {
    EXPECT_EQ(get_sorted_positions(frames[index]), get_sorted_positions(clouds[index])) << index;
  }
  // The base layer is upsampled to twice the voxel size, which gives about a quarter of the points.
  const PointCloud base_points = decode_output(1)[0];
  EXPECT_NEAR(base_points.size(), clouds[0].size() / 4.0, clouds[0].size() / 20.0);
  for (const Point& point : base_points) EXPECT_EQ(point.x - std::floor(point.x), 0.5F);
}

TEST_F(VxcConversionTest, AFrameWithTilesDecodesToTheirVoxels) {
  const Tile boxes[] = {{1, 0, {0, 0}, {32, max_grid_extent}}, {2, 0, {32, 0}}};
  FrameEncoder base_encoder;
  std::array encoders = {FrameEncoder({.stream_id = 1, .cell_level = 4}),
                         FrameEncoder({.stream_id = 2, .cell_level = 4})};
  VxcWriter writer = *VxcWriter::create(options.output_path);
  for (int index = 0; index < 3; ++index) {
    const std::vector<Voxel> voxels = make_sheet(64, {index, 0, 0});
    std::vector<FrameLayers> tiles;
    for (const Tile& box : boxes)
      tiles.push_back(encode_frame(encoders[box.id - 1], voxels,
                                   {.capture_time = get_frame_time(index), .tile = box}));
    ASSERT_TRUE(
        writer.write_frame(encode_frame(base_encoder, voxels, {get_frame_time(index), 1}), tiles));
  }
  ASSERT_TRUE(writer.finish());
  const std::vector<PointCloud> frames = decode_output();
  ASSERT_EQ(frames.size(), 3U);
  for (int index = 0; index < 3; ++index)
    EXPECT_GT(expect_exact_geometry(frames[index], make_sheet(64, {index, 0, 0})), 37);
  EXPECT_EQ(decode_output(1).size(), 3U);
}

TEST_F(VxcConversionTest, LayerLimitGivesCoarserGeometryWithTheColorsOfTheStoredTrack) {
  PointCloud cloud;
  for (int x = 0; x < 120; ++x) {
    for (int y = 0; y < 120; ++y) {
      const auto gray = static_cast<std::uint8_t>(x / 8 % 2 * 200);
      cloud.push_back({1.0F * x, 1.0F * y, std::round(9 * std::sin(0.1F * y)), {gray, gray, gray}});
    }
  }
  add_input("a.ply", cloud);
  add_input("b.ply", cloud);
  ASSERT_TRUE(encode_inputs());
  for (int limit = 5; limit <= 12; ++limit) {
    const PointCloud points = decode_output(limit).at(1);
    EXPECT_EQ(get_sorted_positions(points) == get_sorted_positions(cloud), limit >= 11) << limit;
    EXPECT_GT(points.size(), 0.9 * cloud.size()) << limit;
    const auto has_stripe_color = [](const Point& point) {
      return std::abs(point.color.green - static_cast<int>(point.x) / 8 % 2 * 200) < 90;
    };
    EXPECT_GT(std::ranges::count_if(points, has_stripe_color), 0.85 * points.size()) << limit;
  }
}

TEST_F(VxcConversionTest, DefaultVoxelSizeKeepsThePointsInAnyUnit) {
  for (const float scale : {1e-6F, 0.0013F, 2.7F, 812.3F}) {
    PointCloud cloud = make_cloud(scale, 100 * scale);
    cloud.push_back({5000 * scale, 0, 0});
    add_input("frame.ply", cloud);
    EXPECT_EQ(encode_inputs()->voxel_count, cloud.size()) << scale;
    EXPECT_NEAR(get_sorted_positions(decode_output()[0]).back()[0], 5000 * scale, scale);
  }
}

TEST_F(VxcConversionTest, StrayPointDoesNotSetTheVoxelSize) {
  PointCloud cloud;
  for (int index = 0; index < 20; ++index) cloud.push_back({0.11F * index, 0, 0});
  add_input("frame.ply", cloud);
  const double expected_size = encode_inputs()->voxel_size;
  cloud.push_back({90, 0, 0});
  add_input("frame.ply", cloud);
  EXPECT_EQ(encode_inputs()->voxel_size, expected_size);
  cloud.back().x = 1e9;
  add_input("frame.ply", cloud);
  EXPECT_THAT(encode_inputs().error().message, HasSubstr("stray point"));
}

TEST_F(VxcConversionTest, MapCoordinatesReturnRelativeToAStatedOffset) {
  ASSERT_TRUE(write_file(
      inputs / "map.ply",
      as_byte_span("ply\nformat ascii 1.0\nelement vertex 2\nproperty double x\nproperty double y\n"
                   "property double z\nend_header\n0 0 6999999.875\n0 0 7000000.125\n")));
  options.voxel_size = 1.0 / 64;
  EXPECT_EQ(encode_inputs()->offset, (CoordinateOffset{0, 0, 7e6}));
  EXPECT_EQ(get_sorted_positions(decode_output()[0]),
            get_sorted_positions({{0, 0, -0.125}, {0, 0, 0.125}}));
  EXPECT_THAT(*read_text_file(outputs / "frames" / get_frame_file_name(0)),
              HasSubstr("comment offset 0 0 7000000\n"));
}

TEST_F(VxcConversionTest, CountsMergedAndNonFinitePoints) {
  add_input("frame.ply", {{1, 1, 1}, {1.2F, 1, 1}, {NAN, 0, 0}, {0, INFINITY, 0}, {5, 5, 5}});
  options.voxel_size = 1;
  const VxcEncodeSummary summary = *encode_inputs();
  EXPECT_EQ(summary.point_count, 3U);
  EXPECT_EQ(summary.voxel_count, 2U);
  EXPECT_EQ(summary.non_finite_count, 2U);
}

TEST_F(VxcConversionTest, KeyframeIntervalSetsTheShareOfDeltas) {
  for (const char* name : {"a.ply", "b.ply", "c.ply"}) add_input(name, make_cloud(1, 0));
  const std::uint64_t chain_size = encode_inputs()->file_size;
  options.keyframe_interval = 1;
  EXPECT_GT(encode_inputs()->file_size, 1.3 * chain_size);
}

TEST_F(VxcConversionTest, FramesKeepTheirOrderAcrossChainsAndBatches) {
  constexpr int frame_count = 500;  // More than one batch of ParallelFrameDecoder.
  const auto make_frame = [](int index) {
    PointCloud cloud = make_cloud(1, 0);
    cloud.push_back({static_cast<float>(index), -1, -1});
    return cloud;
  };
  for (int index = 0; index < frame_count; ++index)
    add_input(get_frame_file_name(index), make_frame(index));
  options.keyframe_interval = 70;
  EXPECT_EQ(encode_inputs()->frame_count, frame_count);
  const std::vector<PointCloud> frames = decode_output();
  ASSERT_EQ(frames.size(), frame_count);
  for (int index = 0; index < frame_count; index += 7) {
    EXPECT_EQ(get_sorted_positions(frames[index]), get_sorted_positions(make_frame(index)))
        << index;
  }
}

TEST_F(VxcConversionTest, AFailureExplainsItselfAndLeavesTheOutputIntact) {
  ASSERT_TRUE(write_file(options.output_path, as_byte_span("previous")));
  add_input("a.ply", make_cloud(1, 0));
  add_input("b.ply", {{0, 0, 0}, {0, 65536, 0}});
  EXPECT_THAT(encode_inputs().error().message, HasSubstr("b.ply: y ranges from 0 to 65536"));
  options.voxel_size = NAN;
  EXPECT_THAT(encode_inputs().error().message, HasSubstr("voxel size nan"));
  EXPECT_EQ(*read_text_file(options.output_path), "previous");
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(outputs.get_path()), {}), 1);

  options = {{inputs.get_path()}, inputs / "a.ply"};
  EXPECT_THAT(encode_inputs().error().message, HasSubstr("would replace an input"));
}

class VxcBitrateTest : public VxcConversionTest {
 protected:
  void add_textured_frame(int index) {
    Random random(index);
    PointCloud points;
    for (const Voxel& voxel : make_sheet(90)) {
      points.push_back({1.0F * voxel.x + index, 1.0F * voxel.y, 1.0F * voxel.z, voxel.color});
      points.back().color.green = voxel.color.green / 2 + random.draw_index(100);
    }
    add_input(std::to_string(index) + ".ply", points);
  }
};

TEST_F(VxcBitrateTest, FileFillsTheBitrateWithOneFrameOrSeveral) {
  for (const std::size_t frame_count : {1, 2}) {
    add_textured_frame(frame_count);
    for (const double bitrate_mbps : {0.2, 0.35, 0.6}) {
      options.bitrate_mbps = bitrate_mbps;
      ASSERT_TRUE(encode_inputs());
      const double actual_mbps =
          std::filesystem::file_size(options.output_path) * 8 * 30 / 1e6 / frame_count;
      EXPECT_LE(actual_mbps, bitrate_mbps);
      EXPECT_GE(actual_mbps, 0.8 * bitrate_mbps);
      const std::vector<PointCloud> frames = decode_output();
      ASSERT_EQ(frames.size(), frame_count);
      EXPECT_GT(frames.back().size(), 90 * 90 / 2);
    }
  }
}

TEST_F(VxcBitrateTest, AmpleBitrateGivesTheLosslessFile) {
  add_textured_frame(0);
  ASSERT_TRUE(encode_inputs());
  const Bytes expected = *read_file(options.output_path);
  options.bitrate_mbps = 100;
  ASSERT_TRUE(encode_inputs());
  EXPECT_EQ(*read_file(options.output_path), expected);
}

TEST_F(VxcBitrateTest, NoisyCloudGivesUpColorBeforeGeometry) {
  Random random(1);
  PointCloud points = make_cloud(1, 0);
  for (Point& point : points) {
    point.z += random.draw_index(3);
    point.color.green = random.draw_index(256);
  }
  add_input("frame.ply", points);
  options.bitrate_mbps = 0.8 * encode_inputs()->file_size * 8 * 30 / 1e6;
  ASSERT_TRUE(encode_inputs());
  EXPECT_EQ(get_sorted_positions(decode_output()[0]), get_sorted_positions(points));
}

TEST_F(VxcBitrateTest, RefusesABitrateThatNoFileCanMeet) {
  add_input("frame.ply", make_cloud(1, 0));
  for (const double bitrate_mbps : {0.0, -1.0, std::nan(""), 0.001}) {
    options.bitrate_mbps = bitrate_mbps;
    EXPECT_THAT(
        encode_inputs().error().message,
        HasSubstr(bitrate_mbps > 0 ? "that the base layer needs" : "must be a positive number"));
    EXPECT_FALSE(std::filesystem::exists(options.output_path));
  }
}

TEST_F(VxcConversionTest, EveryFrameHas38DecibelsAtTheDefaultQuality) {
  Random random(1);
  std::vector<std::vector<Voxel>> inputs_by_frame;
  for (const int count : {1, 2, 8, 8, 30, 100, 100, 100, 100, 687, 3000})
    add_random_voxels(count, 2000, random, inputs_by_frame.emplace_back());
  for (int contrast = 6; contrast < 24; ++contrast) {
    for (Voxel& voxel : inputs_by_frame.emplace_back(make_sheet(40))) {
      const auto gray = static_cast<std::uint8_t>(100 + (voxel.x + voxel.y) % 2 * contrast);
      voxel.color = {gray, gray, gray};
    }
  }
  for (std::size_t index = 0; index < inputs_by_frame.size(); ++index) {
    PointCloud points;
    for (const Voxel& voxel : inputs_by_frame[index])
      points.push_back({1.0F * voxel.x, 1.0F * voxel.y, 1.0F * voxel.z, voxel.color});
    add_input(std::to_string(index) + ".ply", points);
  }
  ASSERT_TRUE(encode_inputs());
  const std::vector<PointCloud> frames = decode_output();
  for (std::size_t index = 0; index < inputs_by_frame.size(); ++index)
    EXPECT_GE(expect_exact_geometry(frames[index], inputs_by_frame[index]), 38) << index;
}

}  // namespace
}  // namespace voxcast
