#include <gtest/gtest.h>

#include "protocol/node_messages.h"
#include "protocol/viewer_messages.h"

namespace voxcast {
namespace {

const JoinResponse example_response{
    .request_id = 300,
    .result = JoinResult::Full,
    .stage = "s",
    .clock = ClockSample{TimePoint(-1us), ClusterTime(2us), 3us, TimePoint(4us)},
    .status = {.sequence_number = 7, .stage_state = StageState::Hold, .directory_version = 9},
    .resume_token = "t",
    .retry_delay = 1ms,
    .redirect = RelayContact{"n", "r", {"h", 80}, "u"},
    .pass = HandshakePass{5, ClusterTime(3us), "k"}};

const Bytes example_bytes = {0x04, 0xac, 2,   3, 1,   's', 1, 1,   4, 6, 8, 0,   7,    2,  1, 0,
                             0,    0,    0,   0, 0,   9,   0, 0,   0, 0, 1, 't', 0xd0, 15, 1, 1,
                             'n',  1,    'r', 1, 'h', 80,  1, 'u', 1, 5, 6, 1,   'k',  0,  0};

TEST(MessageCodec, MatchesTheFixedWireFormat) {
  EXPECT_EQ(serialize_message(example_response), example_bytes);
  EXPECT_EQ(serialize_message(parse_message<JoinResponse>(example_bytes).value()), example_bytes);
}

TEST(MessageCodec, RejectsEveryTruncationATrailingByteAndAnotherType) {
  for (auto end = example_bytes.begin(); end != example_bytes.end(); ++end) {
    EXPECT_FALSE(parse_message<JoinResponse>(Bytes(example_bytes.begin(), end)));
  }
  Bytes extended = example_bytes;
  extended.push_back(0);
  EXPECT_FALSE(parse_message<JoinResponse>(extended));
  EXPECT_FALSE(parse_message<JoinRequest>(example_bytes));
}

TEST(MessageCodec, RejectsValuesOutOfRange) {
  EXPECT_TRUE(parse_message<SessionStatus>(Bytes{0x05, 0, 3, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}));
  EXPECT_FALSE(parse_message<SessionStatus>(Bytes{0x05, 0, 4, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}))
      << "enum";
  EXPECT_FALSE(parse_message<SessionStatus>(Bytes{0x05, 0, 3, 2, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}))
      << "bool";
  EXPECT_FALSE(parse_message<StageList>(Bytes{0x08, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f})) << "count";
  EXPECT_FALSE(parse_message<ClockPing>(serialize_message(ClockPing{TimePoint::max()}))) << "time";
}

}  // namespace
}  // namespace voxcast
