#include "formats/rgbd_sequence.h"

#include <gmock/gmock.h>

#include "runtime/file.h"
#include "runtime/temporary_directory.h"

namespace voxcast {
namespace {

// Image N of a list is named N.
Result<std::vector<RgbdFrameFiles>> list_frames(const std::vector<double>& depth_times,
                                                const std::vector<double>& color_times) {
  const TemporaryDirectory directory;
  for (const auto& [name, times] :
       {std::pair("depth.txt", depth_times), {"rgb.txt", color_times}}) {
    std::string text;
    for (std::size_t index = 0; index < times.size(); ++index)
      text += std::to_string(times[index]) + " " + std::to_string(index) + "\n";
    VOXCAST_RETURN_IF_ERROR(
        write_file(directory / name, as_byte_span(text), {.is_durable = false}));
  }
  return list_rgbd_frames(directory.get_path());
}

TEST(RgbdSequenceTest, TimesMayBeInAnyUnitFromSecondsToNanoseconds) {
  for (const double start_s : {0.0, 1.7e9}) {
    for (const double interval_s : {1 / 90.0, 1 / 30.0, 1.0, 5.0}) {
      const auto make_times = [&](double units_per_second) {
        return std::vector{start_s * units_per_second, (start_s + interval_s) * units_per_second,
                           (start_s + 2 * interval_s) * units_per_second};
      };
      for (const double units_per_second : {1.0, 1e3, 1e6, 1e9}) {
        const auto frames = *list_frames(make_times(units_per_second), make_times(1));
        EXPECT_NEAR(frames[2].time_s - frames[0].time_s, 2 * interval_s, 1e-5) << units_per_second;
        EXPECT_EQ(frames[1].color_path.filename(), "1");
      }
    }
  }
}

TEST(RgbdSequenceTest, SparseColorImagesHaveTheUnitOfTheDepthImages) {
  for (const double start_s : {0.0, 1305031102.175}) {
    std::vector<double> depth_times(601);
    for (int index = 0; index <= 600; ++index) depth_times[index] = start_s + index / 30.0;
    const auto frames = list_frames(depth_times, {start_s, start_s + 10, start_s + 20});
    EXPECT_TRUE(frames && (*frames)[30].color_path.filename() == "0" &&
                (*frames)[300].color_path.filename() == "1")
        << start_s;
  }
}

TEST(RgbdSequenceTest, RefusesTimesThatWouldFreezeThePicture) {
  const auto with_gap = list_frames({0, 1.7e9, 1.7e9 + 0.03, 1.7e9 + 0.06}, {1.7e9});
  ASSERT_FALSE(with_gap);
  EXPECT_THAT(with_gap.error().message, testing::HasSubstr("depth.txt: no frame for"));
  const auto disjoint = list_frames({0, 0.03, 0.06}, {1.7e9, 1.7e9 + 0.03});
  ASSERT_FALSE(disjoint);
  EXPECT_THAT(disjoint.error().message, testing::HasSubstr("same clock"));
}

}  // namespace
}  // namespace voxcast
