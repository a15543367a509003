#pragma once

#include <deque>
#include <set>

#include "backbone/media_recorder.h"
#include "encoder/stage_pipeline.h"
#include "rig/backlog_messages.h"
#include "rig/frame_matcher.h"
#include "transport/transport.h"

namespace voxcast {

// Fetches what a stage's rigs captured while no encoder ran, and encodes it for the archive, one
// frame at a time on a pipeline of its own. Nothing of it is published.
class BacklogEncoder {
 public:
  // Takes the media of one second. The rigs discard that second afterwards.
  using SecondCallback = std::function<void(TimePoint now, std::vector<RecordedContent> media)>;

  BacklogEncoder(Transport& transport, StageRecord stage, StagePipelineFactory make_pipeline,
                 SecondCallback handle_second);

  void handle_message(TimePoint now, ConnectionId connection, const NodeName& rig_name,
                      ByteSpan message);
  // Takes every layer of the stage. Returns false for one of the live pipeline.
  bool handle_layer(TimePoint now, const SharedLayer& layer);
  void handle_timeout(TimePoint now, bool is_overloaded);
  bool is_active() const { return session_.has_value(); }
  TimePoint get_next_timeout() const { return session_ ? session_->timeout : no_timeout; }

 private:
  enum class Step : std::uint8_t { Pause, Fetch, Encode };
  struct Session {
    FrameMatcher matcher;
    ClusterTime next_time;  // Of the first capture that was not fetched, or max().
    TimePoint timeout;
    Step step = Step::Pause;
    RigBacklogRequest request;
    std::set<ConnectionId> connections, awaited_connections;
    std::deque<CapturedFrame> frames;  // Not submitted yet.
    ClusterTime submitted_capture_time;
    TimePoint submit_time;
    std::multimap<ClusterTime, RecordedContent> media;
    std::unique_ptr<StagePipeline> pipeline;
  };

  void handle_status(TimePoint now, ConnectionId connection, const RigBacklogStatus& status);
  void submit_frame(TimePoint now);
  void request_captures(TimePoint now);

  Transport& transport_;
  StageRecord stage_;
  Duration frame_interval_;
  StagePipelineFactory make_pipeline_;
  SecondCallback handle_second_;
  // The latest run of live frames without an outage.
  ClusterTime first_live_time_ = ClusterTime::max(), last_live_time_ = ClusterTime::min();
  bool is_overloaded_ = false;
  std::optional<Session> session_;
};

}  // namespace voxcast
