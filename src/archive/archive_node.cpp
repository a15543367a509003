#include "archive/archive_node.h"

#include <algorithm>

#include "archive/archive_routes.h"
#include "backbone/media_recorder.h"
#include "protocol/field_serialization.h"

namespace voxcast {

ArchiveNode::ArchiveNode(Transport& transport, HttpClient& client, KeyValueStore& store, Disk& disk,
                         const ArchiveNodeOptions& options)
    : transport_(transport),
      name_(options.name),
      timebase_(transport, options.name, options.timebase),
      service_(client, store, disk, options.name, options.seed, options.signer, *options.jobs,
               options.rewind) {}

void ArchiveNode::set_membership(TimePoint now, const Membership& membership) {
  timebase_.set_membership(now, membership);
  service_.set_membership(membership);
  for (const StageRecord& stage : membership.stages) {
    if (service_.is_holder(stage.name) && !is_draining_) start_recording(stage.name);
  }
  for (auto& [stage, recording] : recordings_) {
    if (find_stage(membership, stage) == nullptr || !service_.is_holder(stage))
      recording.subscriber.reset();
    if (recording.subscriber) recording.subscriber->set_membership(now, membership);
  }
  cut_due_segments(now);
}

void ArchiveNode::handle_request(TimePoint /*now*/, HttpRequest request, HttpResponder responder) {
  // A peer that cut the interval a moment earlier must learn of this node's recording too.
  if (request.peer_role == Role::Archive && request.target == archive_routes::find_candidate) {
    const Result<SegmentKey> key = parse_fields<SegmentKey>(request.body);
    if (key && recordings_.contains(key->stage))
      cut_segments(recordings_.at(key->stage), key->interval_index);
  }
  service_.handle_request(std::move(request), std::move(responder));
}

void ArchiveNode::start_drain(TimePoint now) {
  is_draining_ = true;
  const IntervalIndex end_index =
      timebase_.is_synchronized() ? get_interval_index(timebase_.get_cluster_time(now)) + 1 : 0;
  for (auto& [stage, recording] : recordings_) recording.cutter.stop_at_interval(end_index);
}

bool ArchiveNode::is_drained() const {
  const auto has_open_interval = [](const auto& entry) {
    return entry.second.cutter.get_first_open_interval().has_value();
  };
  return is_draining_ && std::ranges::none_of(recordings_, has_open_interval) &&
         service_.get_status().pending_segment_count == 0;
}

ArchiveNodeStatus ArchiveNode::get_status() const {
  ArchiveNodeStatus status{.service = service_.get_status()};
  for (const auto& [stage, recording] : recordings_) {
    if (!recording.subscriber) continue;
    ArchiveStageStatus& stage_status =
        status.stages.emplace_back(ArchiveStageStatus{stage, recording.subscriber->get_status()});
    stage_status.missing_interval_count = service_.count_missing_intervals(stage, current_index_);
    const std::optional<FrameId>& newest_frame_id = stage_status.subscriber.newest_frame_id;
    if (!newest_frame_id || !recording.first_capture_time) continue;
    ClusterTime archived_time = *recording.first_capture_time;
    if (const auto& reported = status.service.last_reported_intervals; reported.contains(stage)) {
      archived_time = std::max(archived_time, get_interval_start(reported.at(stage) + 1));
    }
    stage_status.lag = std::max(Duration::zero(), newest_frame_id->capture_time - archived_time);
  }
  return status;
}

void ArchiveNode::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  if (timebase_.handle_connected(now, connection, peer)) return;
  for (auto& [stage, recording] : recordings_) {
    if (recording.subscriber && recording.subscriber->handle_connected(now, connection, peer))
      return;
  }
  if (peer.role == Role::Viewer) transport_.close_connection(connection);
}

void ArchiveNode::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  for (auto& [stage, recording] : recordings_) {
    if (recording.subscriber && recording.subscriber->handle_message(now, connection, message))
      return;
  }
  timebase_.handle_message(now, connection, message);
}

void ArchiveNode::handle_closed(TimePoint now, ConnectionId connection, const Error& /*reason*/) {
  if (timebase_.handle_closed(now, connection)) return;
  for (auto& [stage, recording] : recordings_) {
    if (recording.subscriber && recording.subscriber->handle_closed(now, connection)) return;
  }
}

void ArchiveNode::handle_timeout(TimePoint now) {
  timebase_.handle_timeout(now);
  for (auto& [stage, recording] : recordings_) {
    if (recording.subscriber) recording.subscriber->handle_timeout(now);
  }
  if (now >= next_cut_time_) cut_due_segments(now);
  service_.handle_timeout(now);
}

TimePoint ArchiveNode::get_next_timeout() const {
  TimePoint timeout =
      std::min({timebase_.get_next_timeout(), service_.get_next_timeout(), next_cut_time_});
  for (const auto& [stage, recording] : recordings_) {
    if (recording.subscriber) timeout = std::min(timeout, recording.subscriber->get_next_timeout());
  }
  return timeout;
}

void ArchiveNode::Recording::record_capture(ClusterTime capture_time) {
  if (!cutter.get_first_open_interval()) first_capture_time = capture_time;
  if (!is_capture_on_air(subscriber->get_stage_state(), capture_time))
    cutter.mark_off_air(capture_time);
  cutter.add_stamp(subscriber->get_stage_state().make_stamp(capture_time));
}

void ArchiveNode::start_recording(const StageName& stage) {
  Recording& recording =
      recordings_.try_emplace(stage, Recording{SegmentCutter(stage)}).first->second;
  if (recording.subscriber) return;
  MediaCallbacks callbacks{.handle_layer =
                               [&recording](TimePoint, const SharedLayer& layer) {
                                 recording.record_capture(layer->frame_id.capture_time);
                                 recording.cutter.add_layer(layer);
                               },
                           .handle_audio =
                               [&recording](TimePoint, const AudioPacket& packet) {
                                 recording.record_capture(packet.capture_time);
                                 recording.cutter.add_audio(packet);
                               }};
  recording.subscriber =
      std::make_unique<StageSubscriber>(transport_, timebase_, name_, stage, std::move(callbacks));
}

void ArchiveNode::cut_segments(Recording& recording, IntervalIndex last_index) {
  for (Segment& segment : recording.cutter.cut_segments_with_both_forms(last_index)) {
    if (segment.has_base_media()) service_.add_recording(std::move(segment));
  }
}

void ArchiveNode::cut_due_segments(TimePoint now) {
  next_cut_time_ = now + segment_cut_delay;
  service_.record_time(now, timebase_.find_cluster_time(now), timebase_.get_run_start_time());
  if (!timebase_.is_synchronized()) return;
  const ClusterTime cut_time = timebase_.get_cluster_time(now) - segment_cut_delay;
  if (cut_time < get_interval_start(1)) return;

  const IntervalIndex open_index = get_interval_index(cut_time);
  current_index_ = open_index;
  for (auto& [stage, recording] : recordings_) cut_segments(recording, open_index - 1);
  std::erase_if(recordings_, [](const auto& entry) {
    return !entry.second.subscriber && !entry.second.cutter.get_first_open_interval();
  });
  next_cut_time_ = now + (get_interval_start(open_index + 1) - cut_time);
}

}  // namespace voxcast
