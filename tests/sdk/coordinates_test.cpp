#include <voxcast/coordinates.h>

#include <gmock/gmock.h>

namespace {

using testing::FieldsAre;

// Seen from the audience: 1 m right of the center, 2 m up, and 3 m in front of the stage.
constexpr voxcast_vector seat{1, 2, 3};

TEST(CoordinatesTest, UnityHasXRightYUpAndZForwardInMeters) {
  EXPECT_THAT(voxcast_convert_to_unity(seat), FieldsAre(1, 2, -3));
  EXPECT_THAT(voxcast_convert_from_unity({1, 2, -3}), FieldsAre(seat.x, seat.y, seat.z));
}

TEST(CoordinatesTest, UnrealHasXForwardYRightAndZUpInCentimeters) {
  EXPECT_THAT(voxcast_convert_position_to_unreal(seat), FieldsAre(-300, 100, 200));
  EXPECT_THAT(voxcast_convert_position_from_unreal({-300, 100, 200}),
              FieldsAre(seat.x, seat.y, seat.z));
}

TEST(CoordinatesTest, EachEnginesForwardVectorIsAUnitVectorTowardTheStage) {
  EXPECT_THAT(voxcast_convert_from_unity({0, 0, 1}), FieldsAre(0, 0, -1));
  EXPECT_THAT(voxcast_convert_direction_from_unreal({1, 0, 0}), FieldsAre(0, 0, -1));
}

}  // namespace
