#include "calibration/markers/marker_survey.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include <gmock/gmock.h>

#include "core/random.h"
#include "markers/marker_scene.h"

namespace voxcast {
namespace {

constexpr double rest_duration_s = 1.5;

// Runs a survey as `stage calibrate --markers` does, on free-running cameras at 30 fps.
struct SurveyRun {
  explicit SurveyRun(const MarkerSceneOptions& options)
      : scene(options), survey(options.camera_count) {}

  void run_until_precise(double timeout_s) {
    const auto camera_count = static_cast<int>(scene.get_cameras().size());
    for (int instant_index = 1; elapsed_s < timeout_s; ++instant_index) {
      elapsed_s = to_seconds(instant_index * marker_instant_interval);
      for (int index = 0; index < camera_count; ++index) {
        const Duration phase = from_seconds(Random(index).draw_uniform(0.001, 0.033));
        const ClusterTime first_time(instant_index * marker_instant_interval - phase);
        const ClusterTime second_time = first_time + 33333us;
        const auto render_image = [&](ClusterTime time, bool has_floor) {
          RigImage image = scene.render_image(
              index, to_seconds(time.time_since_epoch()) + start_time_s, has_floor);
          edit_image(index, image);
          return image;
        };
        const bool has_floor = !survey.has_origin() && instant_index % 6 == 0;
        const RigImage second_image = render_image(second_time, has_floor);
        MarkerReport report{second_image.calibration.focal_x,
                            find_sightings(detector, first_time, render_image(first_time, false),
                                           second_time, second_image)};
        if (instant_index == 1)
          floor_samples.push_back(sample_surface(render_image(second_time, true)));
        report.surface_samples = has_floor ? sample_surface(second_image) : floor_samples[index];
        edit_report(index, report);
        survey.add_report(index, report);
      }
      if (instant_index % 10 != 0) continue;
      cameras = survey.solve_poses();
      if (std::ranges::min(cameras, {}, &SurveyedCamera::quality).quality == PoseQuality::Precise)
        return;
    }
  }

  void expect_true_poses(double max_distance_m = 0.002) const {
    PoseError max_error{};
    for (std::size_t index = 0; index < cameras.size(); ++index) {
      EXPECT_EQ(cameras[index].quality, PoseQuality::Precise) << "camera " << index;
      for (std::size_t other = 0; other < index; ++other) {
        EXPECT_NEAR(measure_pose_error(cameras[index].pose.camera_to_stage,
                                       cameras[other].pose.camera_to_stage)
                        .distance_m,
                    measure_pose_error(scene.get_cameras()[index].calibration.camera_to_stage,
                                       scene.get_cameras()[other].calibration.camera_to_stage)
                        .distance_m,
                    0.002);
      }
      const PoseError error =
          measure_pose_error(cameras[index].pose.camera_to_stage,
                             scene.get_cameras()[index].calibration.camera_to_stage);
      max_error = {std::max(max_error.distance_m, error.distance_m),
                   std::max(max_error.angle_deg, error.angle_deg)};
    }
    EXPECT_LT(max_error.distance_m, max_distance_m);
    EXPECT_LT(max_error.angle_deg, 0.1);
    std::printf("%zu cameras: %.0f s, up to %.2f mm and %.3f degrees; residual %.2f mm, %.3f px\n",
                cameras.size(), elapsed_s, 1000 * max_error.distance_m, max_error.angle_deg,
                1000 * cameras[0].residual_m, cameras[0].residual_px);
  }

  MarkerScene scene;
  MarkerSurvey survey;
  MarkerDetector detector;
  double start_time_s = -rest_duration_s, elapsed_s = 0;
  std::function<void(int, RigImage&)> edit_image = [](int, RigImage&) {};
  std::function<void(int, MarkerReport&)> edit_report = [](int, MarkerReport&) {};
  std::vector<std::vector<Position3>> floor_samples;
  std::vector<SurveyedCamera> cameras;
};

// --gtest_random_seed=N with --gtest_shuffle tries other scenes.
std::uint64_t get_seed() {
  return GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1;
}

TEST(MarkerSurvey, SlowFindsTwelvePosesWithinTwoMillimeters) {
  SurveyRun run({.camera_count = 12, .seed = get_seed()});
  run.run_until_precise(58);
  run.expect_true_poses();
  for (std::size_t index = 0; index < run.cameras.size(); ++index) {
    const MarkerPose& pose = run.cameras[index].pose;
    EXPECT_NEAR(pose.depth_offset_m + 3.5 * pose.depth_scale_error,
                run.scene.get_cameras()[index].depth_offset_m, 0.001);
  }
}

TEST(MarkerSurvey, SlowFindsThirtyTwoPosesAroundALargeStageWithinTwoMillimeters) {
  SurveyRun run({.camera_count = 32, .stage_radius_m = 3.5, .seed = get_seed()});
  run.run_until_precise(58);
  run.expect_true_poses();
}

TEST(MarkerSurvey, SlowToleratesFalseMarkersAliasingAndNoDepthOnBlack) {
  SurveyRun run({.camera_count = 8,
                 .seed = get_seed(),
                 .depth_noise_m = 0.006,
                 .is_point_sampled = true,
                 .has_black_holes = true});
  run.edit_report = [random = Random(1)](int, MarkerReport& report) mutable {
    for (MarkerSighting& sighting : report.sightings) {
      if (sighting.instant_index > 8 && random.draw_bernoulli(0.05))
        sighting.marker_id = static_cast<int>(random.draw_index(marker_count));
    }
    report.sightings.push_back({.marker_id = 99});
    report.sightings.push_back({.position_m = {NAN, 0, 1}});
  };
  run.run_until_precise(58);
  // The aliasing of the board at rest turns all cameras together.
  run.expect_true_poses(0.005);
}

TEST(MarkerSurvey, SlowNamesACameraWithoutSightingsAndOneWithAWrongFocalLength) {
  SurveyRun run({.camera_count = 9});
  run.edit_image = [](int index, RigImage& image) {
    if (index == 1) image = {image.calibration};
    if (index == 4) image.calibration.focal_x *= 1.05F;
  };
  run.run_until_precise(16);
  for (int index = 0; index < 9; ++index) {
    const PoseQuality quality = run.cameras[index].quality;
    if (index == 1 || index == 4) {
      EXPECT_EQ(quality, index == 1 ? PoseQuality::Unlinked : PoseQuality::Inconsistent)
          << run.cameras[index].residual_px;
    } else {
      EXPECT_GE(quality, PoseQuality::Usable) << "camera " << index;
    }
  }
}

TEST(MarkerSurvey, ABoardThatIsHeldStillDefinesNoFloor) {
  const MarkerScene scene({.camera_count = 6});
  MarkerDetector detector;
  int view_count = 0;
  for (const double time_s : {0.3, 3.0, 5.0}) {
    for (int index = 0; index < 6; ++index) {
      const RigImage image = scene.render_image(index, time_s, true);
      MarkerReport report{image.calibration.focal_x, {}, sample_surface(image)};
      const MarkerPositions markers = detector.detect_markers(image);
      view_count += std::ranges::count(markers, std::optional<Position3>()) <= 2;
      for (int instant_index = 0; instant_index < 10; ++instant_index) {
        for (int id = 0; id < marker_count; ++id) {
          if (markers[id]) report.sightings.push_back({instant_index, id, *markers[id]});
        }
      }
      MarkerSurvey survey(1);
      survey.add_report(0, report);
      EXPECT_FALSE(survey.has_origin()) << "camera " << index << " at " << time_s << " s";
      EXPECT_EQ(survey.solve_poses()[0].quality, PoseQuality::Unlinked);
    }
  }
  EXPECT_GE(view_count, 3);
}

TEST(MarkerDetector, FindsNothingInEmptyOrRandomImages) {
  MarkerDetector detector;
  RigImage image{{.width = 320, .height = 240, .focal_x = 300, .focal_y = 300}};
  EXPECT_EQ(detector.detect_markers(image), MarkerPositions());
  image.append_sample(5, 5, 1000, {});
  EXPECT_EQ(detector.detect_markers(image), MarkerPositions());
  for (int block_size = 1; block_size < 8; ++block_size) {
    image = {image.calibration};
    for (int pixel = 0; pixel < 320 * 240; ++pixel) {
      const auto luma = static_cast<std::uint8_t>(
          mix_bits(pixel % 320 / block_size + pixel / 320 / block_size * 320));
      image.append_sample(pixel % 320, pixel / 320, 3000, {luma, luma, luma});
    }
    EXPECT_EQ(detector.detect_markers(image), MarkerPositions());
  }
}

TEST(MarkerBoard, TheDocumentHasEveryBlackCellAndNoOther) {
  const std::string svg = format_board_svg();
  const BoardCells cells = make_board_cells();
  for (std::size_t row = 0; row < cells.size(); ++row) {
    for (std::size_t column = 0; column < cells[row].size(); ++column) {
      const std::string square =
          "M" + std::to_string(column) + " " + std::to_string(row) + "h1v1h-1z";
      EXPECT_EQ(svg.find(square) != std::string::npos, cells[row][column]) << square;
    }
  }
}

}  // namespace
}  // namespace voxcast
