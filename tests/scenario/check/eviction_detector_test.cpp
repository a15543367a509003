#include "scenario/check/eviction_detector.h"

#include <gtest/gtest.h>

#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

const Bytes media_message = {static_cast<std::uint8_t>(MessageType::Media)};

TEST(EvictionDetector, CloseDuringPlaybackIsAnEvictionUnlessAnotherRelayTakesOver) {
  EvictionDetector detector;
  detector.handle_message(1s, 1, media_message);
  detector.handle_closed(1s, 1);
  EXPECT_EQ(detector.get_eviction_time(9s), 1s);
  detector.handle_message(2s, 2, media_message);
  EXPECT_FALSE(detector.get_eviction_time(9s));
}

TEST(EvictionDetector, TimeoutOfADeadRelayIsNoEviction) {
  EvictionDetector detector;
  detector.handle_message(1s, 1, media_message);
  detector.handle_closed(16s, 1);
  EXPECT_FALSE(detector.get_eviction_time(60s));
}

TEST(EvictionDetector, LateReadmissionDoesNotUndoOneRefusal) {
  EvictionDetector detector;
  detector.handle_message(0s, 1, serialize_message(JoinResponse{.result = JoinResult::Full}));
  detector.handle_message(3s, 1, media_message);
  detector.handle_message(4s, 2, serialize_message(JoinResponse{.result = JoinResult::Full}));
  detector.handle_message(7s, 2, media_message);
  EXPECT_EQ(detector.get_eviction_time(9s), 4s);
}

}  // namespace
}  // namespace voxcast
