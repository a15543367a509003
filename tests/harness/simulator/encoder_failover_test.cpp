#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

// Frames without fine layers around an encoder's failure.
struct FailoverLoss {
  int archive_frame_count = 0;
  int max_viewer_frame_count = 0;
};

FailoverLoss simulate_failover(int encoder_count, const std::string& kind, int phase_ms) {
  const SmallSimulation simulation(
      "scale.test.encoder_count = " + std::to_string(encoder_count) + R"(
      scale.test.relay_count = 10
      regions = [{name = 'near', backbone_delay_ms = 5, relay_fraction = 0.5, viewer_fraction = 0.5},
                 {name = 'far', backbone_delay_ms = 45, relay_fraction = 0.5, viewer_fraction = 0.5}]
      events = [{role = 'encoder', select = 'busiest', kind = ')" +
      kind + "', at_s = " + std::to_string(4.5 + phase_ms / 1e3) + "}]");
  FailoverLoss loss;
  for (const ArchivedFrameRecord& frame : simulation.record.archived_frames) {
    loss.archive_frame_count += frame.capture_time > 4s && frame.capture_time < 6s &&
                                !(frame.is_reported && frame.is_complete && !frame.is_mismatched);
  }
  for (const ViewerRecord& viewer : simulation.record.viewers) {
    int displayed_count = 0, base_only_count = 0;
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      displayed_count += frame.display_time > 4s;
      base_only_count += frame.display_time > 4s &&
                         std::ranges::count(frame.slices, 0) == std::ssize(frame.slices) - 1;
    }
    EXPECT_GT(displayed_count, 50);
    loss.max_viewer_frame_count = std::max(loss.max_viewer_frame_count, base_only_count);
  }
  return loss;
}

TEST(EncoderFailover, SlowStandbyInALargePoolLosesNoDetail) {
  for (const char* kind : {"crash", "power_loss"}) {
    for (int phase_ms = 0; phase_ms < 33; phase_ms += 7) {
      const FailoverLoss loss = simulate_failover(4, kind, phase_ms);
      EXPECT_EQ(loss.archive_frame_count, 0) << kind << ", phase_ms " << phase_ms;
      EXPECT_EQ(loss.max_viewer_frame_count, 0) << kind << ", phase_ms " << phase_ms;
    }
  }
}

TEST(EncoderFailover, StandbyInAPoolOfTwoEncodesOnlyTheBaseLayer) {
  const FailoverLoss loss = simulate_failover(2, "power_loss", 0);
  EXPECT_GT(loss.archive_frame_count, 0);
  EXPECT_LE(loss.archive_frame_count, 3);
  EXPECT_GT(loss.max_viewer_frame_count, 0);
}

}  // namespace
}  // namespace voxcast
