#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/audio_delay.h"
#include "client/audio_fetcher.h"
#include "client/cue_tracker.h"
#include "client/display_gate.h"
#include "client/good_second_counter.h"
#include "client/playback_timer.h"
#include "client/recorded/time_shift.h"
#include "client/session/session_reconciler.h"
#include "client/session/stage_state_forwarder.h"
#include "client/viewer_clock.h"
#include "client/viewer_types.h"
#include "core/audio_packet.h"
#include "delivery/playout_buffer.h"
#include "delivery/ring_buffer.h"

namespace voxcast {

// The viewer's protocol logic, shared by the headset SDK, the browser, `voxcast watch`, the load
// generator and the simulator. The driver owns the decoder and a DisplayGate:
//
//   client.start(now);
//   // After each batch of input, and after each decode:
//   if (const FrameUnits* job = client.poll_decode_job(now)) start_decoding(*job);
//   // When the decode ends:
//   if (auto frame = client.handle_decode_result(now, true, duration)) gate.add_frame(now, *frame);
//   // At each display tick:
//   if (auto frame = gate.select_frame(now)) show(*frame);
class ViewerClient : public ConnectionHandler {
 public:
  ViewerClient(Transport& transport, ViewerOptions options);
  ViewerClient(const ViewerClient&) = delete;
  ViewerClient& operator=(const ViewerClient&) = delete;

  // Sends the join request.
  void start(TimePoint now);
  // Closes every connection; the client then ignores all input.
  void leave();
  // If the relay refuses stage, the current stage continues and get_last_error() says why.
  void switch_stage(TimePoint now, const StageName& stage);
  // These leave the live show; see ViewerStatistics::is_live. A seek keeps a pause.
  void seek_to(TimePoint now, const SeekTarget& target);
  void set_paused(TimePoint now, bool is_paused);
  // Does nothing with ViewerOptions::part_reader.
  void return_to_live(TimePoint now);
  // For the driver of ViewerOptions::part_reader.
  void handle_read_result(TimePoint now, PartReadResult result);
  // Asks the relay for at most this rate; 0 removes the limit. The base layer always flows.
  void set_bandwidth_limit(TimePoint now, double megabits_per_second);
  // Limits the points of later decode jobs; 0 removes the limit. Only a base layer may exceed it.
  void set_max_point_count(std::uint32_t point_count) {
    playout_.set_max_point_count(point_count);
    time_shift_.get_player().get_limits().max_point_count = point_count;
  }
  // Call with the display_lead that DisplayGate::select_frame() gets, unless that is 0.
  void set_display_lead(Duration display_lead) {
    playout_.set_display_lead(display_lead);
    time_shift_.get_player().set_display_lead(display_lead);
  }
  // Lets the relay withhold detail that is out of view or too distant to resolve.
  void set_head_pose(TimePoint now, const std::optional<HeadPose>& head_pose);

  // Returns null if no frame is ready or a job is outstanding. The job and its payloads stay valid
  // and unchanged until handle_decode_result(), so another thread may decode them.
  const FrameUnits* poll_decode_job(TimePoint now);
  std::optional<ScheduledFrame> handle_decode_result(TimePoint now, bool has_succeeded,
                                                     Duration decode_duration);
  // Returns the new cues of the frame that handle_decode_result() has just returned. The driver
  // holds them until it displays that frame or a later one with the same get_playback_epoch().
  const std::vector<ReceivedCue>& get_decoded_cues() const { return decoded_cues_; }
  // Call when a frame first appears, with its age, for the operator's timings. A repeat is ignored.
  void record_display(ClusterTime capture_time, Duration age) {
    playback_timer_.record_display(capture_time, age);
  }
  std::uint32_t get_viewer_tag() const { return playback_timer_.get_viewer_tag(); }

  // Returns packets in arrival order. The queue is bounded, so a driver may leave it unread.
  std::optional<AudioPacket> poll_audio_packet();
  // Call if audio is played. output_delay is the time from pulling a sample to hearing it.
  void set_audio_output_delay(Duration output_delay) {
    audio_delay_.set_output_delay(output_delay);
    time_shift_.get_player().set_audio_output_delay(output_delay);
  }
  // Returns the capture time that is due at now, for audio; nothing before the first media,
  // and while a recording stands still. Drop buffered audio then, and when seek_count changes.
  std::optional<ClusterTime> get_playout_position(TimePoint now) const;

  ViewerState get_state() const { return statistics_.state; }
  const ViewerStatistics& get_statistics() const { return statistics_; }
  // Describes the latest refusal or failed handshake, or frames that are too old; may be empty.
  std::string get_last_error() const;
  // Returns get_refusal_name() of the refusal that get_last_error() describes, or "".
  const char* get_refusal_cause() const;
  // For ViewerOptions::resume_token. As secret as the ticket.
  const std::string& get_resume_token() const {
    return reconciler_.get_admission().get_resume_token();
  }
  const StageName& get_stage() const { return reconciler_.get_admission().get_stage(); }
  // Returns the stages that the ticket allows.
  const std::vector<StageListEntry>& get_stages() const;
  // Returns the name of the relay that sends media, or an empty name.
  NodeName get_relay_name() const;
  // For diagnostics.
  const SessionPool& get_session_pool() const { return reconciler_.get_pool(); }

  void handle_connected(TimePoint now, ConnectionId id, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId id, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId id, const Error& reason) override;
  void handle_refused(TimePoint now, ConnectionId id, Duration retry_delay) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  void handle_media(TimePoint now, RelaySession& session, ByteSpan message);
  void add_audio_packet(TimePoint now, const AudioPacket& packet, bool is_fetched);
  AudioFetcher::Timing get_audio_timing() const;
  void request_missing_audio(TimePoint now);
  void handle_control_message(TimePoint now, RelaySession& session, ByteSpan message);
  void add_clock_sample(TimePoint now, const RelaySession& session, const ClockSample& sample);
  void handle_pong(TimePoint now, RelaySession& session, const ClockPong& pong);
  void add_tiles(TimePoint now, const ReceivedMedia& media);
  void record_arrival_age(TimePoint now, Duration age);
  // The last four are in viewer_client_rewind.cpp, with the public ones about seeking.
  bool is_live() const { return !time_shift_.is_active(); }
  void start_seek(TimePoint now, const SeekTarget& target, bool shows_picture);
  void update_time_shift(TimePoint now);
  const DecodeJob* start_recorded_decode(TimePoint now);
  std::optional<ScheduledFrame> finish_recorded_decode(TimePoint now, ScheduledFrame frame,
                                                       bool has_succeeded, Duration duration);
  void request_directory(const RelaySession& primary);
  void send_playback_report(TimePoint now);
  void update_sessions(TimePoint now);
  void update_state(TimePoint now);
  bool are_frames_expected() const;
  void send_viewer_report(TimePoint now);
  void record_playback(TimePoint now, const ScheduledFrame& frame);
  // Calls visit with the MediaReceiver of the primary and of each trial.
  void visit_receivers(auto visit) const {
    for (const auto& session : reconciler_.get_pool().get_sessions()) {
      if (MediaReceiver* receiver = session->get_receiver()) visit(*receiver);
    }
  }

  Transport& transport_;
  ViewerOptions options_;
  ViewerStatistics statistics_;
  PlayoutBuffer playout_;
  ViewerClock clock_;
  SessionReconciler reconciler_;
  TimeShift time_shift_{transport_, options_.part_reader};
  StageStateForwarder stage_forwarder_{transport_, reconciler_.get_pool()};
  RingBuffer<AudioPacket> audio_packets_;
  AudioDelay audio_delay_;
  AudioFetcher audio_fetcher_;
  std::uint32_t bandwidth_limit_kbps_ = 0;
  std::optional<HeadPose> head_pose_;

  std::optional<ScheduledFrame> decoding_frame_;
  const FrameUnits* decoding_units_ = nullptr;  // Those of decoding_frame_.
  TileReferenceChain tile_chain_;
  TimePoint last_timeout_time_ = TimePoint::min();
  std::optional<TimePoint> last_playout_time_;      // Of the current stage.
  Duration arrival_age_{};                          // Of the last base layer.
  TimePoint late_arrival_time_ = TimePoint::min();  // Of the last one, if it was too old.
  TimePoint timely_arrival_time_ = TimePoint::min();
  CueTracker cue_tracker_;
  std::vector<ReceivedCue> decoded_cues_;
  PlaybackReport playback_report_;
  GoodSecondCounter good_seconds_;
  PlaybackTimer playback_timer_{options_.seed};
  TimePoint next_playback_report_time_ = TimePoint::min();
};

}  // namespace voxcast
