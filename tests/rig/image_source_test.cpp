#include "rig/image_source.h"

#include <gmock/gmock.h>

#include "formats/ply.h"
#include "formats/png.h"
#include "fusion/frame_fuser.h"
#include "rig/sources/stage_placement.h"
#include "runtime/file.h"
#include "runtime/temporary_directory.h"
#include "support/expected_failure.h"

namespace voxcast {
namespace {

FusedFrame fuse_frame(ImageSource& source, int frame_index) {
  const auto image = source.read_image(ClusterTime(from_seconds(frame_index / 30.0)));
  return FrameFuser().fuse_images({&*image, 1});
}

TEST(ImageSourceTest, VoxelizedPlyFramesLoopAndKeepTheirExactShape) {
  const TemporaryDirectory directory;
  for (const std::uint8_t index : {0, 1}) {
    const PointCloud points = {{100, 50, 900, {index, 0, 0}}, {300, 53, 1000, {9, 9, 9}}};
    ASSERT_TRUE(write_file(directory / (std::to_string(index) + ".ply"), serialize_ply(points)));
  }
  const auto source = open_recording_source({.inputs = {directory.get_path()}});
  for (const int frame_index : {0, 1, 2, 7}) {
    const auto red = static_cast<std::uint8_t>(frame_index % 2);
    EXPECT_THAT(fuse_frame(**source, frame_index).voxels,
                testing::UnorderedElementsAre(Voxel{400, 8, 450, {red, 0, 0}},
                                              Voxel{600, 11, 550, {9, 9, 9}}));
  }
}

TEST(ImageSourceTest, LargePlyIsScaledToFit) {
  const TemporaryDirectory directory;
  const RecordingOptions options{.inputs = {directory / "a.ply"}};
  ASSERT_TRUE(write_file(options.inputs[0], serialize_ply(PointCloud{{0, 0.5, 0}, {0, 1800, 0}})));
  EXPECT_EQ(fuse_frame(**open_recording_source(options), 0).voxels.size(), 2U);
}

PointCloud read_stage_points(ImageSource& source) {
  PointCloud points;
  unproject_rig_image(*source.read_image({}), points);
  return points;
}

TEST(ImageSourceTest, StrayPointIsCountedAndDoesNotShrinkTheRecording) {
  const TemporaryDirectory directory;
  PointCloud points;
  for (int index = 0; index <= 15; ++index) points.push_back({0, 0.1F * index, 0});
  points.push_back({0, -70, 0});
  ASSERT_TRUE(write_file(directory / "a.ply", serialize_ply(points)));
  const auto source = open_recording_source({.inputs = {directory / "a.ply"}});
  EXPECT_THAT((*source)->get_notes()[0], testing::HasSubstr("1.50 m tall"));
  EXPECT_THAT((*source)->get_notes().back(), testing::HasSubstr("stray points, up to 1 "));
  const FusedFrame frame = fuse_frame(**source, 0);
  EXPECT_EQ(frame.voxels.size(), 16U);
  EXPECT_EQ(frame.outside_sample_count, 1U);
}

TEST(ImageSourceTest, MapCoordinatesKeepTheirPrecision) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(
      directory / "a.ply",
      as_byte_span("ply\nformat ascii 1.0\nelement vertex 2\nproperty double x\nproperty double y\n"
                   "property double z\nend_header\n0 0 6999999.9\n0 1 7000000.1\n")));
  const PointCloud points =
      read_stage_points(**open_recording_source({.inputs = {directory / "a.ply"}}));
  EXPECT_NEAR(points[1].z - points[0].z, 0.2, 0.004);
}

TEST(ImageSourceTest, SettingsGiveTheUnitUpAxisAndPosition) {
  const TemporaryDirectory directory;
  for (const auto& [up_axis, head] : {std::pair("y", Point{0, 1600, 0}),
                                      {"-y", {0, -1600, 0}},
                                      {"z", {0, 0, 1600}},
                                      {"-z", {0, 0, -1600}},
                                      {"x", {1600, 0, 0}},
                                      {"-x", {-1600, 0, 0}}}) {
    ASSERT_TRUE(write_file(directory / "a.ply", serialize_ply(PointCloud{{}, head})));
    const Point point = read_stage_points(**open_recording_source(
        {.inputs = {directory / "a.ply"}, .placement = {0.001, up_axis, {1, 0.5, -1}}}))[1];
    EXPECT_NEAR(point.x, 1, 0.004) << up_axis;
    EXPECT_NEAR(point.y, 2.13, 0.004) << up_axis;
    EXPECT_NEAR(point.z, -1, 0.004) << up_axis;
  }
  EXPECT_THAT((*open_recording_source({.inputs = {directory / "a.ply"}}))->get_notes(),
              testing::ElementsAre(testing::HasSubstr("scaled down"),
                                   testing::HasSubstr("recording_unit_m, recording_up_axis")));
}

TEST(ImageSourceTest, ScalesARecordingToFitEveryFrame) {
  const TemporaryDirectory directory;
  for (int index = 0; index < 24; ++index) {
    const PointCloud points = {{}, {0, index == 1 ? 1800.0F : 1600.0F, 0}};
    ASSERT_TRUE(write_file(directory / (std::to_string(index) + ".ply"), serialize_ply(points)));
  }
  const RecordingOptions options{.inputs = {directory.get_path()}};
  const auto source = *open_recording_source(options);
  const float height_m = read_stage_points(*source).at(1).y * 1800 / 1600;
  EXPECT_LE(height_m, options.volume_m[2]);
}

TEST(ImageSourceTest, ADummyPointInAnEmptyFrameDoesNotMoveTheRecording) {
  const auto place_frames = [](const PointCloud& empty_frame) {
    const auto load_points = [&](std::size_t frame_index) -> Result<PointCloud> {
      return frame_index < 2 ? empty_frame : PointCloud{{20, 0.5F, 0}, {20, 2.2F, 0}};
    };
    return *place_recording(24, load_points, {});
  };
  const StagePlacement expected = place_frames({}), actual = place_frames(PointCloud(1));
  EXPECT_EQ(actual.matrix, expected.matrix);
  EXPECT_EQ(actual.offset, expected.offset);
}

TEST(ImageSourceTest, MeasuresFewFramesOfASparseRecordingThatIsCostlyToLoad) {
  // The cost is either declared, or that of invalid pixels at one position.
  for (const bool is_declared : {true, false}) {
    PointCloud points(is_declared ? 0 : 100'000);
    points.insert(points.end(), {{1, 0.5F, 0}, {1, 2.2F, 0}});
    int load_count = 0;
    const auto load_points = [&](std::size_t) -> Result<PointCloud> {
      return ++load_count <= 12 ? points : PointCloud();
    };
    ASSERT_TRUE(place_recording(24'000, load_points, {}, is_declared ? 100'000 : 0));
    EXPECT_LE(load_count, 12 + 500) << is_declared;
  }
}

TEST(ImageSourceTest, ScalesALargeRecordingToFitEveryFrame) {
  // Frame 0 makes the recording seem large. The others are small, which keeps the test quick.
  const auto load_points = [](std::size_t frame_index) -> Result<PointCloud> {
    PointCloud points = {{}, {0, frame_index == 1 ? 1800.0F : 1600.0F, 0}};
    for (int index = 0; frame_index == 0 && index < 200'000; ++index)
      points.push_back({0, static_cast<float>(index % 1600), 0});
    return points;
  };
  const RecordingOptions options;
  const Result<StagePlacement> placement = place_recording(6000, load_points, options);
  ASSERT_TRUE(placement);
  const double height_m = placement->transform_position(1, {0, 1800, 0});
  EXPECT_LT(height_m, 3.4);
  VOXCAST_EXPECT_FAILURE("T20-5", [&] { EXPECT_LE(height_m, options.volume_m[2]); });
}

TEST(ImageSourceTest, UnitSettingAppliesToRgbdDepths) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(directory / "depth.txt", as_byte_span("# time path\r5 depth.png\r")));
  ASSERT_TRUE(write_file(directory / "rgb.txt", as_byte_span("5 color.png")));
  ASSERT_TRUE(write_file(directory / "intrinsics.txt", as_byte_span("2 2 0.5 0.5")));
  ASSERT_TRUE(write_file(directory / "depth.png", *encode_png(DepthRaster{2, 1, {3000, 3000}})));
  ASSERT_TRUE(write_file(directory / "color.png", *encode_png(ColorRaster{2, 1, {{}, {}}})));
  const PointCloud points = read_stage_points(
      **open_recording_source({.inputs = {directory.get_path()}, .placement = {.unit_m = 0.001}}));
  EXPECT_NEAR(points[1].x - points[0].x, 1.5, 0.001);
}

TEST(ImageSourceTest, AFileOfAnotherFormatIsRefusedWithTheAcceptedFormats) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(directory / "take.mkv", as_byte_span("\x1a\x45\xdf\xa3matroska\n")));
  EXPECT_THAT(open_recording_source({.inputs = {directory / "take.mkv"}}).error().message,
              testing::AllOf(testing::HasSubstr("take.mkv"), testing::HasSubstr("RGB-D"),
                             testing::Not(testing::HasSubstr("matroska"))));
}

TEST(ImageSourceTest, RgbdDepthIsPairedWithTheNearestColor) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(directory / "depth.txt",
                         as_byte_span("\xef\xbb\xbf# depth\r\n5.0 my depth.png\r\n")));
  ASSERT_TRUE(write_file(directory / "rgb.txt",
                         as_byte_span("4.9 absent.png\n5.01 color.png\n5.1 absent.png")));
  ASSERT_TRUE(write_file(directory / "my depth.png", *encode_png(DepthRaster{2, 1, {0, 5000}})));
  const RecordingOptions options{.inputs = {directory.get_path()}};
  EXPECT_THAT(open_recording_source(options).error().message, testing::HasSubstr("color.png"));
  ASSERT_TRUE(write_file(directory / "color.png", *encode_png(ColorRaster{2, 1, {{}, {1, 2, 3}}})));
  EXPECT_THAT((*open_recording_source(options))->read_image({})->colors,
              testing::ElementsAre(Color{1, 2, 3}));
}

TEST(ImageSourceTest, RgbdIntrinsicsComeFromTheirFileOrScaleWithTheImage) {
  const TemporaryDirectory directory;
  ASSERT_TRUE(write_file(directory / "depth.txt", as_byte_span("5 depth.png")));
  ASSERT_TRUE(write_file(directory / "rgb.txt", as_byte_span("5 color.png")));
  ASSERT_TRUE(write_file(directory / "depth.png", *encode_png(DepthRaster{2, 1, {0, 5000}})));
  ASSERT_TRUE(write_file(directory / "color.png", *encode_png(ColorRaster{2, 1, {{}, {}}})));
  const RecordingOptions options{.inputs = {directory.get_path()}};
  EXPECT_NEAR((*open_recording_source(options))->read_image({})->calibration.center_x, 1, 0.01);
  ASSERT_TRUE(
      write_file(directory / "intrinsics.txt", as_byte_span("\xef\xbb\xbf 2 3 0.5 0.25\r\n")));
  EXPECT_EQ((*open_recording_source(options))->read_image({})->calibration.center_x, 0.5F);
  ASSERT_TRUE(write_file(directory / "intrinsics.txt", as_byte_span("2 3 0,5 0,25")));
  EXPECT_THAT(open_recording_source(options).error().message, testing::HasSubstr("fx fy cx cy"));
}

TEST(ImageSourceTest, RealRgbdSequenceAppearsOnTheStage) {
  const std::filesystem::path path = "../shared/data/rgbd/freiburg3_sitting_xyz";
  if (!std::filesystem::exists(path)) GTEST_SKIP() << path << " is absent";
  const FusedFrame frame = fuse_frame(**open_recording_source({.inputs = {path}}), 0);
  EXPECT_EQ(frame.sample_count, 219'053U);
  EXPECT_LT(frame.outside_sample_count, 0.1 * frame.sample_count);
  EXPECT_GT(frame.voxels.size(), 50'000U);
}

TEST(ImageSourceTest, SlowlyChangingPlyFramesAreNotFiltered) {
  const TemporaryDirectory directory;
  for (std::uint8_t frame_index = 0; frame_index < 4; ++frame_index) {
    PointCloud points;
    for (int x = 0; x < 48; ++x) {
      for (int y = 0; y < 48; ++y)
        points.push_back({1.0F * x, 1.0F * y, 1.0F * (x > 20 + frame_index), {frame_index, 9, 9}});
    }
    ASSERT_TRUE(
        write_file(directory / (std::to_string(frame_index) + ".ply"), serialize_ply(points)));
  }
  const auto source = open_recording_source({.inputs = {directory.get_path()}});
  FrameFuser fuser;
  for (int frame_index = 0; frame_index < 4; ++frame_index) {
    const auto image = (*source)->read_image(ClusterTime(from_seconds(frame_index / 30.0)));
    EXPECT_TRUE(std::ranges::is_permutation(fuser.fuse_images({&*image, 1}).voxels,
                                            fuse_frame(**source, frame_index).voxels));
  }
}

TEST(ImageSourceTest, PlaceholdersOfInvalidPixelsAffectNeitherUnitNorSize) {
  const TemporaryDirectory directory;
  for (const Point& placeholder : {Point{}, {-1, -1, -1}, {0, 0, 65535}}) {
    for (const int placeholder_count : {20, 10'000}) {
      PointCloud points(placeholder_count, placeholder);
      for (int index = 0; index <= 170; ++index) points.push_back({0.5F, 1 + index / 100.0F, 2.5F});
      ASSERT_TRUE(write_file(directory / "a.ply", serialize_ply(points)));
      EXPECT_THAT((*open_recording_source({.inputs = {directory / "a.ply"}}))->get_notes()[0],
                  testing::HasSubstr("1.70 m tall, 0.00 m wide"));
    }
  }
}

}  // namespace
}  // namespace voxcast
