#include "relay/viewers/viewer_session.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(ViewerSession, AdmitsOnePongForABacklogOfPings) {
  ViewerSession session;
  EXPECT_TRUE(session.admit_pong(TimePoint(1s)));
  EXPECT_FALSE(session.admit_pong(TimePoint(1s)));
  EXPECT_FALSE(session.admit_pong(TimePoint(1399ms)));
  EXPECT_TRUE(session.admit_pong(TimePoint(1400ms)));
}

}  // namespace
}  // namespace voxcast
