#pragma once

#include "harness/scenario/metrics/evaluation.h"
#include "harness/scenario/plan_from_text.h"
#include "harness/simulator/simulation.h"

namespace voxcast {

// Simulates a few viewers of a small scene. text has the further keys of the scenario.
struct SmallSimulation {
  explicit SmallSimulation(const std::string& text, int duration_s = 6)
      : plan(make_plan_from_text("duration_s = " + std::to_string(duration_s) + R"(
          scale.test.viewer_count = 4
          scale.test.rigs_per_stage = 2
          scale.test.points_per_frame = 5000
          )" + text)) {}

  MetricValues get_metrics() const {
    return evaluate_run(RunContext(plan, record, catalog)).audience.metrics;
  }

  Plan plan;
  ContentSampleCache cache;
  ContentCatalog catalog = *ContentCatalog::create(plan, cache, CatalogSampling::SegmentKind);
  RunRecord record = run_simulation(plan, catalog);
};

}  // namespace voxcast
