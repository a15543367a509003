#include "rig/image_corrector.h"

#include <gmock/gmock.h>

namespace voxcast {
namespace {

// One pixel of a camera that looks along z from camera_z_m.
RigImage make_image(float camera_z_m, std::uint16_t depth_mm, float pan = 0) {
  RigImage image{{.width = 1,
                  .height = 1,
                  .camera_to_stage = {1, 0, pan, 0, 0, 1, 0, 1, -pan, 0, 1, camera_z_m}}};
  image.append_sample(0, 0, depth_mm, {});
  return image;
}

class ImageCorrectorTest : public testing::Test {
 protected:
  void SetUp() override { capture_background(make_image(0, 2000)); }

  void capture_background(const RigImage& image) {
    corrector_.start_background_capture({});
    for (std::size_t index = 0; index < BackgroundModel::recommended_image_count; ++index)
      corrector_.correct_camera_image({}, image);
  }

  bool is_kept(const RigImage& image) {
    return !corrector_.correct_camera_image({}, image).depths.empty();
  }

  ImageCorrector corrector_;
};

TEST_F(ImageCorrectorTest, BackgroundOfANarrowerViewIsOutdated) {
  RigImage wider = make_image(0, 2000);
  wider.calibration.width = 2;
  EXPECT_FALSE(is_kept(wider));
  EXPECT_STREQ(corrector_.get_background_state(), "outdated");
}

TEST_F(ImageCorrectorTest, ReportsACameraThatHasNeverSeenTheVolume) {
  corrector_.set_volume({4, 4, 3});
  is_kept(make_image(30, 1000));
  EXPECT_THAT(corrector_.get_view_error(),
              testing::HasSubstr("the camera is at (0.00, 1.00, 30.00)"));
  is_kept(make_image(0, 2000));
  EXPECT_EQ(corrector_.get_view_error(), "") << "the background counts";
  is_kept(make_image(0, 9000));
  EXPECT_EQ(corrector_.get_view_error(), "") << "the performers may leave";
  is_kept({make_image(1, 1000).calibration});
  EXPECT_THAT(corrector_.get_view_error(), testing::HasSubstr("no valid depth"));
}

TEST_F(ImageCorrectorTest, BackgroundOfAnotherPoseIsOutdatedAndRemovesNothing) {
  for (const RigImage& moved : {make_image(-1, 2500), make_image(0, 2500, 0.1F)}) {
    EXPECT_TRUE(is_kept(moved));
    EXPECT_STREQ(corrector_.get_background_state(), "outdated");
    EXPECT_FALSE(is_kept(make_image(0, 2000)));
    EXPECT_STREQ(corrector_.get_background_state(), "current");
  }
  capture_background(make_image(-1, 3000));
  EXPECT_STREQ(corrector_.get_background_state(), "current");
  EXPECT_FALSE(is_kept(make_image(-1, 3000)));
}

TEST_F(ImageCorrectorTest, BackgroundStillAppliesAfterADriverRefinesItsPose) {
  EXPECT_FALSE(is_kept(make_image(0.001F, 2000)));
  EXPECT_STREQ(corrector_.get_background_state(), "current");
  EXPECT_FALSE(is_kept(make_image(0.03F, 2000)));
  EXPECT_STREQ(corrector_.get_background_state(), "outdated");
}

TEST_F(ImageCorrectorTest, FailedCaptureIsReportedAndKeepsThePreviousBackground) {
  corrector_.start_background_capture(TimePoint() - 10s);
  EXPECT_FALSE(is_kept(make_image(0, 2000)));
  EXPECT_STREQ(corrector_.get_background_state(), "incomplete");
  capture_background(make_image(0, 2000));
  EXPECT_STREQ(corrector_.get_background_state(), "current");
}

}  // namespace
}  // namespace voxcast
