#pragma once

#include <nlohmann/json_fwd.hpp>

#include "harness/scenario/plan/plan.h"
#include "harness/scenario/record/run_record.h"
#include "harness/scenario/viewer/audio_meter.h"

namespace voxcast {

// Appends one session to a ViewerRecord, from the events of a page's probe. As for a native viewer,
// the session begins when the client starts; only a page that never loads counts from open_time.
class PageRecorder {
 public:
  PageRecorder(RunTime open_time, const Plan& plan, ViewerRecord& record);

  void handle_event(RunTime time, const nlohmann::json& event);
  void switch_stage(RunTime now, int stage_index);
  void finish_session(RunTime now);

 private:
  void handle_status(RunTime time, const nlohmann::json& status);
  void handle_display(RunTime time, const nlohmann::json& event);
  void record_response(RunTime time, bool is_admitted);
  void advance_audio(RunTime now);

  const Plan& plan_;
  ViewerRecord& record_;
  std::vector<int> stage_indices_;  // By the number of switches so far.
  int relay_node_index_;
  AudioMeter audio_;
  RunTime next_audio_tick_;
  std::optional<ClusterTime> playout_position_at_time_zero_;
};

}  // namespace voxcast
