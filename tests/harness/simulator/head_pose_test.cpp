#include <gtest/gtest.h>

#include "harness/simulator/small_simulation.h"

namespace voxcast {
namespace {

// A relay omits the layers that are finer than a pixel only if the pose has reached it.
TEST(HeadPose, ReachesTheRelayAndIsScored) {
  const SmallSimulation simulation(R"(cohorts = [
    {name = 'near', view.distance_m = 1},
    {name = 'far', view = {distance_m = 100, pixels_per_degree = 5}}])");
  const auto count_layers = [&](const ViewerRecord& viewer) {
    return count_decoded_layers(viewer.frames.decode_records().back().slices);
  };
  EXPECT_GT(count_layers(simulation.record.viewers.front()),
            count_layers(simulation.record.viewers.back()));

  const Evaluation evaluation =
      evaluate_run(RunContext(simulation.plan, simulation.record, simulation.catalog));
  EXPECT_EQ(evaluation.cohorts[0].metrics[Metric::GoodSecondFraction], 1);
  EXPECT_LT(evaluation.cohorts[0].metrics[Metric::FaceLumaDeficitP50Db].value(),
            evaluation.cohorts[1].metrics[Metric::FaceLumaDeficitP50Db].value());
}

}  // namespace
}  // namespace voxcast
