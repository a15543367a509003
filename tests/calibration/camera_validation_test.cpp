#include "calibration/camera_validation.h"

#include <cmath>

#include <gmock/gmock.h>

namespace voxcast {
namespace {

using testing::HasSubstr;

std::string get_message(auto change_camera) {
  CameraCalibration camera{CameraModel::Pinhole,
                           640,
                           576,
                           504,
                           504,
                           320,
                           288,
                           0.001F,
                           {1, 0, 0, 0, 0, -1, 0, 1.2F, 0, 0, -1, 2}};
  change_camera(camera);
  const Status status = validate_camera(camera);
  return status ? "" : status.error().message;
}

TEST(CameraValidation, AcceptsRoundedRotationsCropsAndBinnedPixels) {
  EXPECT_EQ(get_message([](auto& camera) {
              camera.camera_to_stage = {0.71F, 0, 0.71F, 0, 0, 1, 0, 0, -0.71F, 0, 0.71F, 0};
            }),
            "");
  EXPECT_EQ(get_message([](auto& camera) { camera.center_x = -100; }), "");
  EXPECT_EQ(get_message([](auto& camera) { camera.focal_y /= 2; }), "");
}

TEST(CameraValidation, NamesAValueInAnotherUnit) {
  EXPECT_THAT(get_message([](auto& camera) { camera.depth_unit_m = 1000; }),
              HasSubstr("depth_unit_m is 1000,"));
  EXPECT_THAT(get_message([](auto& camera) { camera.depth_unit_m = 1e-6F; }),
              HasSubstr("depth_unit_m is 1e-06,"));
  EXPECT_THAT(get_message([](auto& camera) { camera.focal_x = 0.79F; }),
              HasSubstr("focal_x is 0.79,"));
  EXPECT_THAT(get_message([](auto& camera) { camera.focal_y = 1.8F; }),
              HasSubstr("focal_y is 1.8,"));
  EXPECT_THAT(get_message([](auto& camera) { camera.center_y = 28800; }),
              HasSubstr("center_y is 28800,"));
  EXPECT_THAT(get_message([](auto& camera) { camera.camera_to_stage[11] = 200; }),
              HasSubstr("translation of camera_to_stage is 200"));
}

TEST(CameraValidation, RefusesAMatrixThatIsNoPose) {
  const auto get_pose_message = [](std::array<float, 12> pose) {
    return get_message([&](auto& camera) { camera.camera_to_stage = pose; });
  };
  EXPECT_THAT(get_pose_message({1, 0, 0, 0, -1, 0, 0, 0, -1, 0, 1.2F, 2}), HasSubstr("three rows"))
      << "column-major";
  EXPECT_THAT(get_pose_message({1.1F, 0, 0, 0, 0, 1.1F, 0, 0, 0, 0, 1.1F, 0}),
              HasSubstr("[1.1, 0,"));
  EXPECT_THAT(get_pose_message({1, 0, 0, 0, 0, -1, 0, 1, 0, 0, 1, 2}), HasSubstr("mirrors"));
  EXPECT_THAT(get_pose_message({NAN, 0, 0, 0, 0, 1, 0, 0, 0, 0, 1, 0}), HasSubstr("[nan,"));
  EXPECT_THAT(get_pose_message({1, 0, 0, NAN, 0, 1, 0, 0, 0, 0, 1, 0}), HasSubstr("nan"));
}

}  // namespace
}  // namespace voxcast
