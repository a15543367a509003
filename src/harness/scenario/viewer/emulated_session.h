#pragma once

#include "client/viewer_client.h"
#include "harness/scenario/check/eviction_detector.h"
#include "harness/scenario/check/reference_checker.h"
#include "harness/scenario/local_clock.h"
#include "harness/scenario/plan/view_path.h"
#include "harness/scenario/record/run_record.h"
#include "harness/scenario/viewer/audio_meter.h"
#include "harness/scenario/viewer/freeze_sampler.h"
#include "harness/scenario/viewer/viewer_environment.h"

namespace voxcast {

// A viewer from one join to its leave: the real ViewerClient and DisplayGate on a skewed clock,
// with a decoder of the planned speed and a display. Appends what it displays to a ViewerRecord.
class EmulatedSession {
 public:
  // Sends the join request.
  EmulatedSession(RunTime now, const Plan& plan, ViewerOptions options, Transport& transport,
                  ViewerDecoder& decoder, ViewerRecord& record);

  void handle_connected(RunTime now, ConnectionId connection, const PeerInfo& peer);
  void handle_message(RunTime now, ConnectionId connection, ByteSpan message);
  void handle_closed(RunTime now, ConnectionId connection, const Error& reason);
  void handle_refused(RunTime now, ConnectionId connection, Duration retry_delay);
  void handle_timeout(RunTime now);
  RunTime get_next_timeout() const;

  void switch_stage(RunTime now, int stage_index);
  // Does nothing until the first frame, and while an earlier seek has none.
  void seek_to(RunTime now, double position_fraction);
  // Continues at now without the display ticks and audio since the last call.
  void resume_playback(RunTime now);
  // Completes the record. Afterwards only is_decoder_busy() may be called.
  void leave(RunTime now);
  // While this is true the decoder reads the session's memory.
  bool is_decoder_busy();

 private:
  struct RunningDecode {
    const FrameUnits* frame;
    RunTime start_time;
    RunTime check_time;  // The end of the decode or, without an outcome yet, the next poll.
    std::optional<DecodeOutcome> outcome;
  };

  void advance_playback(RunTime now);
  void update_head_pose(RunTime now);
  void display_frame(RunTime tick);
  void schedule_display_tick(RunTime earliest_time);
  void run_decoder(RunTime now);
  void take_audio(RunTime now);
  void finish_decode(RunTime now);
  void record_admission(RunTime now);

  const Plan& plan_;
  const ViewerPlan& viewer_;
  ViewerDecoder& decoder_;
  ViewerRecord& record_;
  LocalClock clock_;
  ViewerClient client_;
  FreezeSampler freeze_sampler_;
  std::optional<RunningDecode> decode_;
  RunTime next_display_tick_ = infinite_run_time;
  RunTime next_audio_tick_;
  std::vector<int> stage_indices_;  // By the number of switches so far.
  ReferenceChecker reference_checker_;
  EvictionDetector eviction_detector_;
  AudioMeter audio_;
  std::vector<DisplayRecord> decoded_frames_;  // Those that the gate may still select.
  DisplayGate gate_;
  int relay_node_index_ = 0;
  std::optional<RunTime> unanswered_request_time_;  // Of the first join request, or of a retry.
  RunTime last_response_time_{};
  std::uint32_t refusal_count_ = 0;
  std::optional<std::uint32_t> displayed_seek_count_;
  bool is_recorded_audio_playing_ = false;
  std::optional<ViewPath> view_path_;
  RunTime next_pose_time_{};
};

}  // namespace voxcast
