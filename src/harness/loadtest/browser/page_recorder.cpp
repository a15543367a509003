#include "harness/loadtest/browser/page_recorder.h"

#include <cstring>

#include <nlohmann/json.hpp>

#include "client/display_gate.h"

namespace voxcast {

PageRecorder::PageRecorder(RunTime open_time, const Plan& plan, ViewerRecord& record)
    : plan_(plan),
      record_(record),
      stage_indices_{plan.viewers[record.viewer_index].get_stage_index(open_time)},
      relay_node_index_(plan.viewers[record.viewer_index].contact_node_indices.front()),
      audio_(open_time, false, record.audio_gaps),
      next_audio_tick_(open_time) {
  record_.sessions.push_back({.interval = {open_time}});
}

void PageRecorder::handle_event(RunTime time, const nlohmann::json& event) {
  const std::string type = event.at("type");
  if (type == "display") return handle_display(time, event);
  advance_audio(time);
  if (type == "start") {
    record_.sessions.back().interval.begin = record_.sessions.back().accepted_request_time = time;
  } else if (type == "status") {
    handle_status(time, event);
  } else if (type == "audio") {
    AudioPacket packet;
    packet.source_id = event.at("sourceId");
    packet.capture_time = ClusterTime(from_milliseconds(event.at("captureTimeMs").get<double>()));
    packet.payload = {0};  // An empty one would count as lost.
    audio_.add_packet(packet);
  }
}

void PageRecorder::switch_stage(RunTime now, int stage_index) {
  advance_audio(now);
  audio_.stop_playback(now);
  stage_indices_.push_back(stage_index);
}

void PageRecorder::finish_session(RunTime now) {
  advance_audio(now);
  audio_.stop_playback(now);
  record_.sessions.back().interval.end = now;
}

void PageRecorder::handle_status(RunTime time, const nlohmann::json& status) {
  const std::string state = status.at("state");
  const std::optional<int> relay_index =
      plan_.find_node_index(status.at("relay").get<std::string>());
  relay_node_index_ = relay_index.value_or(relay_node_index_);
  if (relay_index || state != "connecting")
    record_response(time, state != "full" && state != "denied" && state != "too_far");
  if (!status.contains("playoutOffsetMs")) return;
  const double position_ms =
      status["timeMs"].get<double>() + status["playoutOffsetMs"].get<double>();
  playout_position_at_time_zero_ = ClusterTime(from_milliseconds(position_ms)) - time;
}

void PageRecorder::handle_display(RunTime time, const nlohmann::json& event) {
  record_response(time, true);
  // Its members have fixed widths, so wasm32 and this host lay it out alike.
  ScheduledFrame frame;
  const Bytes description = event.value("description", Bytes());
  const bool was_decoded = description.size() >= sizeof(frame) &&
                           (description.size() - sizeof(frame)) % sizeof(DecodedTile) == 0;
  if (was_decoded) std::memcpy(&frame, description.data(), sizeof(frame));
  DisplayRecord record{.display_time = time,
                       .frame_id = frame.frame_id,
                       .slices = frame.decoded_slices,
                       .stage_index = stage_indices_.at(frame.stage_switch_count),
                       .relay_node_index = relay_node_index_,
                       .has_complete_references = was_decoded,
                       .requested_depths = frame.upsampling_depths};
  if (was_decoded && description.size() > sizeof(frame)) {
    record.tiles.resize((description.size() - sizeof(frame)) / sizeof(DecodedTile));
    std::memcpy(record.tiles.data(), &description[sizeof(frame)],
                description.size() - sizeof(frame));
  }
  record.point_budget = event.value("pointBudget", record.point_budget);
  if (event.contains("checksum")) record.checksum = event["checksum"].get<std::uint64_t>();
  record_.frames.append_record(record);
}

void PageRecorder::record_response(RunTime time, bool is_admitted) {
  SessionRecord& session = record_.sessions.back();
  if (!session.response_time) {
    session.response_time = time;
    session.max_response_delay = time - session.interval.begin;
  }
  if (session.admission_time) {
    if (!is_admitted && !session.eviction_time) session.eviction_time = time;
  } else if (is_admitted) {
    session.admission_time = time;
  } else {
    session.accepted_request_time = time;
  }
}

void PageRecorder::advance_audio(RunTime now) {
  for (; next_audio_tick_ <= now; next_audio_tick_ += audio_decode_interval) {
    if (!playout_position_at_time_zero_) continue;
    audio_.play_packets(next_audio_tick_, *playout_position_at_time_zero_ + next_audio_tick_);
  }
}

}  // namespace voxcast
