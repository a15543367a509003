#include "render/camera_path.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

using testing::HasSubstr;

Result<CameraPath> parse_path(std::string_view text) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(write_file(directory / "camera.toml", as_byte_span(text)));
  return load_camera_path(directory / "camera.toml");
}

constexpr std::string_view path_text = R"(keyframes = [
  {time_s = 1, position_m = [0, 1, 4], look_at_m = [0, 1, 0], field_of_view_deg = 30},
  {time_s = 2, position_m = [1, 1, 4]},
  {time_s = 6, position_m = [1.2, 1, 4]},
  {time_s = 6, position_m = [-3, 2, 1], field_of_view_deg = 50},
  {time_s = 8}])";

TEST(CameraPath, MovesSmoothlyWithoutOvershootAndCuts) {
  CameraDirector director(*parse_path(path_text), 1);
  float previous_x = 0, previous_step = 0;
  for (int index = 0; index < 600; ++index) {
    const CameraView view = director.select_view(index / 100.0, nullptr);
    const float step = view.position_m.x() - previous_x;
    previous_x = view.position_m.x();
    ASSERT_GE(step, -1e-6) << index;
    ASSERT_NEAR(step, previous_step, 1e-3) << index;
    previous_step = step;
    ASSERT_EQ(view.field_of_view_deg, 30);
    if (index == 200) EXPECT_FLOAT_EQ(view.position_m.x(), 1);
  }
  EXPECT_NEAR(previous_x, 1.2, 1e-3);
  for (const double time_s : {6, 7, 100})
    EXPECT_EQ(director.select_view(time_s, nullptr), (CameraView{{-3, 2, 1}, {0, 1, 0}, 50}));
}

TEST(CameraPath, Repeats) {
  CameraDirector director(*parse_path("at_end = 'repeat'\n" + std::string(path_text)), 1);
  EXPECT_FLOAT_EQ(director.select_view(18, nullptr).position_m.x(), 1);
}

TEST(CameraPath, NamesEachMistake) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "no [[keyframes]]"},
           {"keyframes = [", "camera.toml:1"},
           {"keyframes = [{position_m = [0, 1, 2]}]", "time_s"},
           {"keyframes = [{time_s = 0, zoom = 2}]", "zoom"},
           {"keyframes = [{time_s = 0, position_m = [0, nan, 2]}]", "position_m"},
           {"keyframes = [{time_s = 2}, {time_s = 1}]", "keyframe 2 has time_s 1"},
           {"keyframes = [{time_s = 0, position_m = [0, 1, 0], look_at_m = [0, 1, 0]}]",
            "0 m from the point"}}) {
    const Result<CameraPath> path = parse_path(text);
    ASSERT_FALSE(path) << text;
    EXPECT_THAT(path.error().message, HasSubstr(message));
  }
}

TEST(CameraPath, WithoutKeyframesFollowsThePerformersGradually) {
  const auto make_performer = [](float x) {
    StageCloud cloud{{{50, 50, 50}}};  // A stray point.
    for (int index = 0; index < 500; ++index)
      cloud.points.push_back({x, 0.0036F * static_cast<float>(index), 0});
    return cloud;
  };
  CameraDirector director({}, 16.0F / 9);
  EXPECT_EQ(director.select_view(0, nullptr), CameraView());
  const StageCloud left = make_performer(-1), right = make_performer(2);
  CameraView view = director.select_view(0, &left);
  EXPECT_LT((view.target_m - Eigen::Vector3f(-1, 0.9F, 0)).norm(), 0.02);
  EXPECT_NEAR(view.position_m.z(), 4.1, 0.2);
  for (int index = 1; index <= 240; ++index) {
    const CameraView next = director.select_view(index / 30.0, &right);
    ASSERT_LT((next.position_m - view.position_m).norm(), 0.06);
    view = next;
  }
  EXPECT_NEAR(view.target_m.x(), 2, 0.01);
}

}  // namespace
}  // namespace voxcast
