#pragma once

#include "archive/archive_service.h"
#include "archive/segment_cutter.h"
#include "backbone/stage_subscriber.h"

namespace voxcast {

struct ArchiveNodeOptions {
  NodeName name;
  TimebaseOptions timebase;
  std::uint64_t seed = 0;  // Must differ between runs.
  DocumentSigner signer;   // For deletions.
  JobRunner* jobs = &get_inline_job_runner();
  RewindResources rewind = {};
};

struct ArchiveStageStatus {
  StageName name;
  SubscriberStatus subscriber;
  Duration lag{};  // The captures received since the end of the last reported segment.
  std::uint64_t missing_interval_count = 0;  // Within the latest show.
};

struct ArchiveNodeStatus {
  ArchiveServiceStatus service;
  std::vector<ArchiveStageStatus> stages;
};

// The archive role: subscribes to the stages that this node holds, cuts them into segments and
// hands those to its ArchiveService.
class ArchiveNode : public ConnectionHandler {
 public:
  ArchiveNode(Transport& transport, HttpClient& client, KeyValueStore& store, Disk& disk,
              const ArchiveNodeOptions& options);

  void set_membership(TimePoint now, const Membership& membership);
  // The HttpHandler for archive_routes::prefix.
  void handle_request(TimePoint now, HttpRequest request, HttpResponder responder);
  // Records to the end of the current interval, and commits it.
  void start_drain(TimePoint now);
  bool is_drained() const;
  ArchiveNodeStatus get_status() const;
  const Timebase& get_timebase() const { return timebase_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Recording {
    SegmentCutter cutter;
    std::unique_ptr<StageSubscriber> subscriber;    // Null once the node no longer holds the stage.
    std::optional<ClusterTime> first_capture_time;  // Since the last interruption.

    void record_capture(ClusterTime capture_time);
  };

  void start_recording(const StageName& stage);
  void cut_segments(Recording& recording, IntervalIndex last_index);
  void cut_due_segments(TimePoint now);

  Transport& transport_;
  NodeName name_;
  Timebase timebase_;
  ArchiveService service_;
  std::map<StageName, Recording> recordings_;
  TimePoint next_cut_time_ = no_timeout;
  IntervalIndex current_index_ = max_interval_index;  // Until the node has the cluster time.
  bool is_draining_ = false;
};

}  // namespace voxcast
