#pragma once

#include "harness/scenario/quality/content_catalog.h"

namespace voxcast {

// The first stage of a plan as it reaches the relays of a cluster without faults. Every sender in
// this benchmark gets the same frames at the same times. All clocks read the run time.
class Broadcast {
 public:
  Broadcast(const Plan& plan, const ContentCatalog& catalog) : plan(plan), catalog(catalog) {}

  int get_frame_count() const;
  CaptureRecord get_capture(int frame_index) const;
  FrameId get_frame_id(int frame_index) const { return {1, get_capture(frame_index).timestamp}; }
  const FrameLayers& get_layers(int frame_index) const {
    return catalog.get_frame(0, frame_index).layers;
  }
  RunTime get_relay_arrival_time(int frame_index, int layer_index, int region_index) const;
  Duration get_decode_duration(const ViewerPlan& viewer, RunTime now,
                               const FrameUnits& units) const;

  // Returns a record with the captures and sessions of the plan, and no displayed frame.
  RunRecord make_empty_record() const;
  DisplayRecord make_prefix_record(RunTime display_time, int frame_index, int layer_count) const;

  const Plan& plan;
  const ContentCatalog& catalog;
};

void add_received_size(ViewerRecord& record, RunTime time, std::size_t size);

}  // namespace voxcast
