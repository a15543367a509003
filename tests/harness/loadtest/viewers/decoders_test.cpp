#include "harness/loadtest/viewers/decoders.h"

#include <gtest/gtest.h>

#include "harness/scenario/quality/codec_cost_model.h"

namespace voxcast {
namespace {

FrameUnits make_prefix(int layer_count) {
  FrameUnits frame;
  for (std::uint8_t layer = 0; layer < layer_count; ++layer)
    frame.units.push_back({.layer_index = layer, .point_count = 1000U << layer});
  return frame;
}

TEST(DecodeCalibration, UnmeasuredLayerUsesTheNearestMeasuredOne) {
  DecodeCalibration calibration;
  for (int index = 0; index < 10; ++index) {
    calibration.add_measurement(make_prefix(2), 2 * estimate_decode_time(make_prefix(2)));
    calibration.add_measurement(make_prefix(8), 3 * estimate_decode_time(make_prefix(8)));
  }
  const std::unique_ptr<ViewerDecoder> decoder = create_calibrated_decoder(calibration, 1);
  for (const auto& [layer_count, expected_scale] : {std::pair(1, 2), {3, 2}, {7, 3}, {9, 3}}) {
    decoder->start_decode(0, make_prefix(layer_count));
    EXPECT_EQ(decoder->poll_outcome()->cpu_duration,
              expected_scale * estimate_decode_time(make_prefix(layer_count)));
  }
}

TEST(DecodeCalibration, DecodeTimesVaryAsTheMeasuredOnesDo) {
  DecodeCalibration calibration;
  for (int index = 0; index < 200; ++index)
    calibration.add_measurement(make_prefix(4), index % 2 == 0 ? 1ms : 3ms);
  Random random(1);
  int slow_count = 0;
  for (int index = 0; index < 200; ++index)
    slow_count += calibration.draw_decode_time(make_prefix(4), random) > 2500us;
  EXPECT_NEAR(slow_count, 100, 25);
}

}  // namespace
}  // namespace voxcast
