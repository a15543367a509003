#include "protocol/version_check.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

TEST(VersionCheck, RefusesAVersion1RequestWithAVersion1Response) {
  const Bytes request = {0x03, 1, 7, 0, 0, 0, 1, 1, 't', 0};
  const Bytes expected_refusal = {0x04, 7, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};
  EXPECT_EQ(make_version_refusal(request), expected_refusal);
}

TEST(VersionCheck, CurrentVersionParsesTheRefusal) {
  const Bytes request = serialize_message(JoinRequest{.version = 99, .request_id = 300});
  const JoinResponse response = parse_join_response(make_version_refusal(request).value()).value();
  EXPECT_EQ(response.request_id, 300U);
  EXPECT_EQ(response.result, JoinResult::UnsupportedVersion);
}

TEST(VersionCheck, PassesTheCurrentVersionAndOtherMessages) {
  EXPECT_FALSE(make_version_refusal(serialize_message(JoinRequest{})));
  EXPECT_FALSE(make_version_refusal(serialize_message(ClockPing{})));
  EXPECT_FALSE(make_version_refusal({}));
}

}  // namespace
}  // namespace voxcast
