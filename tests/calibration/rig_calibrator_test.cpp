#include "calibration/rig_calibrator.h"

#include <cmath>

#include <gmock/gmock.h>

#include "calibration/background_model.h"
#include "core/random.h"
#include "scene/head_locator.h"
#include "scene/scene_generator.h"

namespace voxcast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns the samples of a tile of 0.8 x 1.2 m that holds half of the performer at center.
RigImage crop_to_tile(const RigImage& image, const std::array<float, 3>& center) {
  PointCloud points;
  unproject_rig_image(image, points);
  RigImage output{image.calibration};
  std::size_t index = 0;
  for (const PixelRun run : image.runs) {
    for (int offset = 0; offset < run.pixel_count; ++offset, ++index) {
      if (std::abs(points[index].x - center[0] - 0.3) < 0.4 &&
          std::abs(points[index].z - center[2]) < 0.6)
        output.append_sample(run.first_column + offset, run.row, image.depths[index],
                             image.colors[index]);
    }
  }
  return output;
}

// Rigs that apply each proposed correction to their next image.
struct CalibratedStage {
  CalibratedStage(const SceneDescription& description, CameraErrors errors = {})
      : scene(description),
        errors(errors),
        corrections(description.rig_count),
        bumps(description.rig_count) {}

  RigImage capture_image(int rig_index) const {
    RigImage image = scene.render_image(rig_index, time_s, errors);
    for (Color& color : image.colors) {
      for (std::uint8_t* value : {&color.red, &color.green, &color.blue})
        *value = std::max(*value, min_color_value);
    }
    if (rig_index == covered_rig_index) image = {image.calibration};
    apply_correction(bumps[rig_index], image);
    apply_correction(corrections[rig_index], image);
    if (tile_center) return crop_to_tile(image, *tile_center);
    return crop_volume_m ? crop_to_volume(image, *crop_volume_m, 0) : image;
  }

  // Returns the misaligned rigs.
  std::vector<int> calibrate_frames(int frame_count, double interval_s = 0.2) {
    std::vector<int> misaligned_rigs;
    for (int frame = 0; frame < frame_count; ++frame, time_s += interval_s) {
      std::vector<RigImage> images(corrections.size());
      std::vector<CalibrationView> views;
      for (int rig = 0; rig < std::ssize(images); ++rig) {
        images[rig] = capture_image(rig);
        views.push_back(
            {std::to_string(rig), &images[rig], corrections[rig], crop_volume_m || tile_center});
      }
      misaligned_rigs.clear();
      defects.clear();
      for (const auto& [name, calibration] : calibrator.add_frame(views)) {
        corrections[std::stoi(name)] = calibration.correction;
        distances_m[std::stoi(name)] = calibration.surface_distance_m;
        if (calibration.defect != RigDefect::None) defects[std::stoi(name)] = calibration.defect;
        Bytes message;
        ByteWriter writer(message);
        write_correction(writer, calibration.correction);
        ByteReader reader(message);
        read_correction(reader);
        EXPECT_TRUE(reader.is_complete()) << "rig " << name << " would reject its correction";
        if (calibration.correction.is_misaligned) misaligned_rigs.push_back(std::stoi(name));
      }
    }
    return misaligned_rigs;
  }

  // Returns the RMS distance in mm, and the relative error of red, against a camera without errors.
  std::pair<double, double> measure_errors(int rig_index) const {
    PointCloud points, expected_points;
    unproject_rig_image(capture_image(rig_index), points);
    unproject_rig_image(scene.render_image(rig_index, time_s), expected_points);
    double squared_distance_sum = 0, red_sum = 0, expected_red_sum = 0;
    for (std::size_t index = 0; index < expected_points.size(); ++index) {
      const Point point = points[index], expected = expected_points[index];
      squared_distance_sum +=
          std::pow(std::hypot(point.x - expected.x, point.y - expected.y, point.z - expected.z), 2);
      red_sum += point.color.red;
      expected_red_sum += expected.color.red;
    }
    return {1000 * std::sqrt(squared_distance_sum / expected_points.size()),
            red_sum / expected_red_sum - 1};
  }

  SceneGenerator scene;
  CameraErrors errors;
  std::vector<RigCorrection> corrections, bumps;
  RigCalibrator calibrator;
  double time_s = 0;
  std::uint8_t min_color_value = 0;
  std::optional<std::array<float, 3>> tile_center;
  int covered_rig_index = -1;
  std::optional<std::array<double, 3>> crop_volume_m;
  std::map<int, std::optional<float>> distances_m;
  std::map<int, RigDefect> defects;  // In the last frame.
};

const SceneDescription dance_scene{
    .segments = {{.motion = Motion::Dance, .performer_count = 3}},
    .sensor = {.depth_noise_mm = 3, .color_noise_levels = 4, .dropout_fraction = 0.03}};

TEST(RigCalibratorTest, RemovesDepthBiasAndMatchesColorGains) {
  CalibratedStage stage(dance_scene, {.depth_bias_mm = 10, .color_gain_error = 0.15});
  const auto measure_stage = [&] {
    double mean_error_mm = 0;
    std::vector<double> red_errors;
    for (int rig = 0; rig < 12; ++rig) {
      const auto [error_mm, red_error] = stage.measure_errors(rig);
      mean_error_mm += error_mm / 12;
      red_errors.push_back(red_error);
    }
    return std::pair(mean_error_mm, std::ranges::max(red_errors) - std::ranges::min(red_errors));
  };
  EXPECT_THAT(measure_stage(), testing::Pair(testing::Gt(5), testing::Gt(0.15)));
  EXPECT_THAT(stage.calibrate_frames(15), IsEmpty());
  EXPECT_FALSE(stage.calibrator.is_converging());
  EXPECT_THAT(measure_stage(), testing::Pair(testing::Lt(1.2), testing::Lt(0.02)));
}

TEST(RigCalibratorTest, FlagsOnlyABumpedCameraUntilItIsCorrectedSlow) {
  // Two translations, and a rotation by 0.7 degrees.
  for (const auto& [parameter_index, value] : {std::pair(0, 0.05F), {2, -0.03F}, {4, 0.012F}}) {
    CalibratedStage stage(dance_scene, {.has_floor = parameter_index == 0});
    stage.calibrate_frames(3);
    stage.bumps[5].geometry[parameter_index] = value;
    EXPECT_THAT(stage.calibrate_frames(2), ElementsAre(5)) << parameter_index;
    EXPECT_THAT(stage.calibrate_frames(8), IsEmpty()) << parameter_index;
    EXPECT_LT(stage.measure_errors(5).first, 2) << parameter_index;
    EXPECT_LT(stage.measure_errors(4).first, 2) << parameter_index;
  }
}

TEST(RigCalibratorTest, FindsOnlyABumpedCameraInATileThatOthersOcclude) {
  SceneDescription description = dance_scene;
  description.segments[0].performer_count = 16;
  description.points_per_frame = 1'500'000;
  description.volume_m = {7, 7, 3};
  CalibratedStage stage(description);
  stage.crop_volume_m = {2, 2, 3};
  for (int frame = 0; frame < 4; ++frame) EXPECT_THAT(stage.calibrate_frames(1), IsEmpty());
  stage.bumps[5].geometry[0] = 0.03F;
  EXPECT_THAT(stage.calibrate_frames(2), ElementsAre(5));
  EXPECT_THAT(stage.calibrate_frames(6), IsEmpty());
  stage.crop_volume_m.reset();
  EXPECT_LT(stage.measure_errors(5).first, 4);
}

TEST(RigCalibratorTest, OneTileDoesNotMoveExactCameras) {
  const SceneDescription description{
      .seed = 1,
      .segments = {{.motion = Motion::Dance, .performer_count = 5}},
      .rig_count = 16,
      .points_per_frame = 1'600'000,
      .volume_m = {7, 7, 3},
      .sensor = {.depth_noise_mm = 2, .color_noise_levels = 3, .dropout_fraction = 0.03}};
  CalibratedStage stage(description);
  stage.tile_center = HeadLocator(description).locate_head(0, 0);
  EXPECT_THAT(stage.calibrate_frames(4, 0.6), IsEmpty());
  for (const RigCorrection& correction : stage.corrections)
    EXPECT_EQ(correction.geometry, RigCorrection().geometry);
}

TEST(RigCalibratorTest, AnEmptyTileKeepsTheDistancesAndDoesNotEndTheConvergence) {
  CalibratedStage stage(dance_scene);
  stage.crop_volume_m = dance_scene.volume_m;
  stage.calibrate_frames(1);
  const auto distances_m = stage.distances_m;
  ASSERT_TRUE(distances_m.at(0));
  stage.tile_center = {100, 0, 100};
  stage.calibrate_frames(15);
  EXPECT_EQ(stage.distances_m, distances_m);
  EXPECT_TRUE(stage.calibrator.is_converging());
}

TEST(RigCalibratorTest, CameraThatMovedTooFarStaysMisaligned) {
  CalibratedStage stage(dance_scene);
  stage.bumps[2].geometry[0] = 10;
  EXPECT_THAT(stage.calibrate_frames(5), ElementsAre(2));
}

TEST(RigCalibratorTest, RaisesNoAlarmForFourSparseRigsThroughoutTheDemo) {
  SceneDescription description = make_demo_scene(1);
  description.rig_count = 4;
  description.points_per_frame = 20'000;
  CalibratedStage stage(description);
  for (int second = 0; second < 120; ++second) {
    EXPECT_THAT(stage.calibrate_frames(1, 1), IsEmpty()) << second;
    EXPECT_THAT(stage.defects, IsEmpty()) << second;
  }
  for (int rig = 0; rig < 4; ++rig) EXPECT_LT(stage.measure_errors(rig).first, 4);
}

TEST(RigCalibratorTest, DoesNotMoveCorrectRigsWithLargePixels) {
  SceneDescription description = dance_scene;
  description.points_per_frame = 20'000;
  CalibratedStage stage(description);
  stage.calibrate_frames(20);
  for (int rig = 0; rig < 12; ++rig) EXPECT_LT(stage.measure_errors(rig).first, 0.1);
}

TEST(RigCalibratorTest, RarelyChangesTheCorrectionsOfASteadyStageSlow) {
  CalibratedStage stage(make_demo_scene(2));
  stage.calibrate_frames(64, 1);
  const std::vector<RigCorrection> settled = stage.corrections;
  for (int second = 0; second < 64; ++second) {
    EXPECT_THAT(stage.calibrate_frames(1, 1), IsEmpty()) << second;
    EXPECT_THAT(stage.defects, IsEmpty()) << second;
  }
  for (int rig = 0; rig < 12; ++rig) {
    EXPECT_LE(stage.corrections[rig].version - settled[rig].version, 8U);
    EXPECT_LT(stage.measure_errors(rig).first, 2);
  }
}

SceneDescription make_six_rig_scene() {
  SceneDescription description = dance_scene;
  description.rig_count = 6;
  description.points_per_frame = 100'000;
  return description;
}

TEST(RigCalibratorTest, ReportsEveryRigThatKeepsALargeErrorAlthoughNoMajorityAgrees) {
  for (const auto [shift_m, angle] : {std::pair(0.2F, 0.17F), {0.5F, 0.02F}}) {
    CalibratedStage stage(make_six_rig_scene());
    Random random(1);
    for (RigCorrection& bump : stage.bumps) {
      for (int axis = 0; axis < 3; ++axis) {
        bump.geometry[axis] = shift_m * static_cast<float>(random.draw_uniform(-1, 1));
        bump.geometry[3 + axis] = angle * static_cast<float>(random.draw_uniform(-1, 1));
      }
    }
    stage.calibrate_frames(15);
    EXPECT_GE(stage.defects.size(), 4U) << shift_m;
    EXPECT_THAT(stage.defects, testing::Each(testing::Pair(testing::_, RigDefect::Misaligned)));
  }
}

TEST(RigCalibratorTest, ReportsACoveredCameraUntilItSeesThePerformers) {
  CalibratedStage stage(make_six_rig_scene());
  stage.covered_rig_index = 3;
  stage.calibrate_frames(10);
  EXPECT_THAT(stage.defects, ElementsAre(std::pair(3, RigDefect::Empty)));
  stage.covered_rig_index = -1;
  stage.calibrate_frames(1);
  EXPECT_THAT(stage.defects, IsEmpty());
}

TEST(RigCalibratorTest, FollowsACameraThroughAGrossExposureError) {
  CalibratedStage stage(make_six_rig_scene());
  stage.bumps[1].log_color_gains.fill(std::log(0.15F));
  stage.calibrate_frames(6);
  stage.bumps[1] = {};
  stage.calibrate_frames(40);
  EXPECT_NEAR(stage.measure_errors(1).second, stage.measure_errors(0).second, 0.1);
}

TEST(RigCalibratorTest, LowersAGainThatSaturatesTheWholeImage) {
  CalibratedStage stage(make_six_rig_scene());
  stage.min_color_value = 100;
  stage.corrections[1] = {.log_color_gains = {1, 1, 1}, .version = 1};
  stage.calibrate_frames(10);
  EXPECT_NEAR(stage.corrections[1].log_color_gains[0], stage.corrections[0].log_color_gains[0],
              0.05);
}

TEST(RigCalibratorTest, RecoversFromACorrectionThatHasRunAway) {
  // With the second, the rig's image overlaps no other.
  for (const float rotation : {0.1F, 0.9F}) {
    CalibratedStage stage(make_six_rig_scene());
    stage.corrections[2] = {.geometry = {0.3F, 0.2F, 0, rotation, rotation, 0, 0.1F},
                            .is_misaligned = true,
                            .version = 1};
    EXPECT_THAT(stage.calibrate_frames(10), IsEmpty()) << rotation;
    EXPECT_LT(stage.measure_errors(2).first, 4) << rotation;
  }
}

TEST(RigCalibratorTest, OnlyATurnedCameraIsMisalignedAndOnlyUntilItIsPutBackSlow) {
  CalibratedStage stage(make_six_rig_scene());
  stage.calibrate_frames(3);
  for (const float rotation : {0.15F, 0.26F}) {
    stage.bumps[1].geometry[4] = rotation;
    stage.calibrate_frames(4);
    for (int frame = 0; frame < 20; ++frame)
      EXPECT_THAT(stage.calibrate_frames(1), ElementsAre(1)) << rotation << " " << frame;
    stage.bumps[1] = {};
    EXPECT_THAT(stage.calibrate_frames(10), IsEmpty()) << rotation;
    EXPECT_LT(stage.measure_errors(1).first, 4) << rotation;
  }
}

}  // namespace
}  // namespace voxcast
