#include "harness/scenario/check/eviction_detector.h"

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

Bytes make_response(JoinResult result) {
  return serialize_message(JoinResponse{.result = result, .clock = ClockSample{}});
}

// Connection 1 is admitted and has carried media, and connection 2 is refused at 2 s.
EvictionDetector refuse_trial() {
  EvictionDetector detector;
  detector.handle_message(1s, 1, make_response(JoinResult::Admitted));
  detector.handle_message(1s, 1, media_message);
  detector.handle_message(2s, 2, make_response(JoinResult::Full));
  return detector;
}

TEST(EvictionDetector, RefusedTrialIsNoEvictionWhileAnAdmittedRelayWithoutFramesAnswers) {
  EvictionDetector detector = refuse_trial();
  EXPECT_EQ(detector.get_eviction_time(9s), 2s);
  detector.handle_message(3s, 1, serialize_message(ClockPong{}));
  EXPECT_FALSE(detector.get_eviction_time(9s));
}

TEST(EvictionDetector, PongOfASessionThatIsNoLongerAdmittedDoesNotUndoARefusal) {
  for (const JoinResult result : {JoinResult::Standby, JoinResult::Full}) {
    EvictionDetector detector = refuse_trial();
    detector.handle_message(2s, 1, make_response(result));
    for (const ConnectionId connection : {1, 2})
      detector.handle_message(3s, connection, serialize_message(ClockPong{}));
    EXPECT_EQ(detector.get_eviction_time(9s), 2s);
  }
}

TEST(EvictionDetector, PongOfAnotherAdmittedSessionDoesNotUndoARefusalOrAClose) {
  for (const bool is_closed : {false, true}) {
    EvictionDetector detector;
    for (const ConnectionId connection : {1, 2}) {
      detector.handle_message(1s, connection, make_response(JoinResult::Admitted));
      detector.handle_message(2s, connection, media_message);
    }
    if (is_closed) {
      detector.handle_closed(2s, 2);
    } else {
      detector.handle_message(2s, 2, make_response(JoinResult::Full));
    }
    detector.handle_message(3s, 1, serialize_message(ClockPong{}));
    EXPECT_EQ(detector.get_eviction_time(9s), 2s) << is_closed;
  }
}

TEST(EvictionDetector, PongOfASessionThatCarriedNoMediaDoesNotUndoARefusal) {
  EvictionDetector detector;
  detector.handle_message(1s, 1, make_response(JoinResult::Admitted));
  detector.handle_message(2s, 2, make_response(JoinResult::Full));
  detector.handle_message(3s, 1, serialize_message(ClockPong{}));
  EXPECT_EQ(detector.get_eviction_time(9s), 2s);
}

TEST(EvictionDetector, PongThatIsLateOrNamesUndeliveredFramesDoesNotUndoARefusal) {
  EvictionDetector detector = refuse_trial();
  detector.handle_message(
      3s, 1, serialize_message(ClockPong{.status = {.newest_capture_time = ClusterTime(3s)}}));
  detector.handle_message(5s, 1, serialize_message(ClockPong{}));
  EXPECT_EQ(detector.get_eviction_time(9s), 2s);
}

}  // namespace
}  // namespace voxcast
