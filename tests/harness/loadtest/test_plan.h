#pragma once

#include "harness/scenario/plan/plan.h"

namespace voxcast {

inline constexpr Duration test_backbone_delay = 20ms;

// Two seconds of a small stage, with the relays test_backbone_delay away from it.
inline Plan make_load_test_plan(std::vector<EventSpec> events = {}) {
  return *make_plan({.duration_s = 2,
                     .scales = {{"small", {.rigs_per_stage = 4, .points_per_frame = 20'000}}},
                     .scene = {{}},
                     .regions = {{.backbone_delay_ms = to_milliseconds(test_backbone_delay)}},
                     .cohorts = {{}},
                     .events = std::move(events)},
                    "small");
}

}  // namespace voxcast
