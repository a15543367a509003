#include "harness/loadtest/rig/rig_player.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(RigPlayer, CameraPhaseFollowsTheDriftUpToALimitAndReturns) {
  const RigFeedSettings settings{.clock_drift_ppm = -100, .max_clock_drift_ppm = 100};
  EXPECT_NEAR(get_camera_phase(settings, 1000), 0.1, 1e-3);
  EXPECT_NEAR(get_camera_phase(settings, 3750), 0.375, 1e-3);
  EXPECT_NEAR(get_camera_phase(settings, 6500), 0.1, 1e-3);
  EXPECT_EQ(get_camera_phase({}, 1000), 0);
}

}  // namespace
}  // namespace voxcast
