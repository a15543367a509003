#include "timing/layer_age_log.h"

#include <gtest/gtest.h>

namespace voxcast {
namespace {

constexpr ClusterTime capture_time(100s);

TEST(LayerAgeLog, ReturnsTheFirstRecordOfTheRequestedLayersOnce) {
  LayerAgeLog log;
  log.record_layers(capture_time, 0, 1, 10ms);
  log.record_layers(capture_time, 2, 3, 15ms);
  log.record_layers(capture_time, 0, 3, 20ms);
  log.record_layers(capture_time, 0, 5, 30ms);
  EXPECT_EQ(LayerAgeLog(log).take_age(capture_time, 1), 10ms);
  EXPECT_EQ(LayerAgeLog(log).take_age(capture_time, 3), 20ms);
  for (const int layer_count : {0, 6, 255})
    EXPECT_EQ(LayerAgeLog(log).take_age(capture_time, layer_count), std::nullopt);
  EXPECT_EQ(log.take_age(capture_time, 5), 30ms);
  EXPECT_EQ(log.take_age(capture_time, 5), std::nullopt);
}

TEST(LayerAgeLog, KeepsOnlyTheNewestFrames) {
  LayerAgeLog log;
  for (int index = 0; index < 100; ++index)
    log.record_layers(capture_time + index * 1s, 0, 1, (index + 1) * 1ms);
  EXPECT_EQ(log.take_age(capture_time + 83s, 1), std::nullopt);
  EXPECT_EQ(log.take_age(capture_time + 84s, 1), 85ms);
  EXPECT_EQ(log.take_age(capture_time + 99s, 1), 100ms);
}

}  // namespace
}  // namespace voxcast
