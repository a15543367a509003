#pragma once

#include "harness/loadtest/rig/capture_source.h"
#include "harness/loadtest/scheduling_delay.h"
#include "harness/scenario/record/run_record.h"

namespace voxcast {

// Which rigs delivered each frame on time: one byte for each frame, stage and rig, in that order.
struct RigDeliveries {
  Bytes is_on_time;

  std::vector<int> list_on_time_rigs(const Plan& plan, int stage_index,
                                     std::int64_t frame_index) const;
};

// What the rig processes logged in their feeds.
struct CaptureLog {
  std::vector<std::vector<CaptureRecord>> captures;  // As in RunRecord.
  RigDeliveries deliveries;
  DelayHistogram output_delays;
};

std::vector<RigImageRecord> list_published_images(const CaptureSource& source);
// faults tells which rigs a partition kept from delivering what they published.
CaptureLog make_capture_log(const Plan& plan, std::vector<RigImageRecord> images,
                            std::span<const FaultRecord> faults);

}  // namespace voxcast
