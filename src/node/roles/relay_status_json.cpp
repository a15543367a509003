#include "node/roles/relay_status_json.h"

#include "control/json_types.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

Json describe_relay_stage(const RelayStageStatus& stage) {
  Json levels = Json::array();
  for (const std::size_t viewer_count : stage.audience.viewer_count_by_layer_count)
    levels.push_back({{"viewer_count", viewer_count}});
  Json description = describe_subscriber(stage.subscriber);
  description.update({{"name", stage.name},
                      {"state", stage.state.state},
                      {"child_count", stage.children.size()},
                      {"viewer_count", stage.audience.viewer_count},
                      {"standby_count", stage.audience.standby_count},
                      {"time_shifted_viewer_count", stage.audience.time_shifted_count},
                      {"late_viewer_count", stage.audience.late_viewer_count},
                      {"levels", levels},
                      {"budget_mbps", stage.audience.budget_mbps},
                      {"congested_viewer_count", stage.audience.congested_viewer_count},
                      {"max_queue_delay_seconds", to_seconds(stage.audience.max_queue_delay)},
                      {"viewer_frame_age_seconds", to_seconds(stage.audience.max_frame_age)},
                      {"freezes_total", stage.audience.freeze_count}});
  return description;
}

}  // namespace

Json describe_subscriber(const SubscriberStatus& status) {
  Json upstreams = Json::array();
  for (const UpstreamStatus& upstream : status.upstreams) {
    upstreams.push_back({{"name", upstream.name},
                         {"is_parent", upstream.is_active},
                         {"is_delivering", upstream.is_delivering}});
  }
  const ClusterTime newest_capture_time = status.newest_frame_id.value_or(FrameId()).capture_time;
  return {{"upstreams", upstreams},
          {"silent_tile_encoder_count", status.silent_tile_encoder_count},
          {"is_disconnected", is_disconnected(status.source_state)},
          {"newest_capture_time_seconds", to_seconds(newest_capture_time.time_since_epoch())},
          {"frame_age_seconds", to_seconds(status.frame_age)},
          {"frames_total", status.frame_count},
          {"late_frames_total", status.late_frame_count},
          {"failovers_total", status.failover_count},
          {"future_timestamps_total", status.future_timestamp_count}};
}

Json describe_relay(const RelayStatus& status) {
  Json stages = Json::array();
  for (const RelayStageStatus& stage : status.stages) stages.push_back(describe_relay_stage(stage));
  return {{"stages", stages},
          {"load_ratio", status.load.get_ratio()},
          {"overload_level", static_cast<int>(status.load.get_level())},
          {"is_overloaded", status.load.is_overloaded()},
          {"egress_mbps", status.egress_mbps},
          {"viewer_count", status.admission.viewer_count},
          {"spare_viewer_count", status.admission.spare_viewer_count},
          {"spare_failover_count", status.admission.spare_failover_count},
          {"admissions_total", status.sessions.admitted_count},
          {"resumptions_total", status.sessions.resumed_count},
          {"refusals_total", status.sessions.refused_count},
          {"unauthorized_joins_total", status.sessions.unauthorized_count},
          {"proven_hellos_total", status.sessions.proven_hello_count},
          {"rate_limited_messages_total", status.sessions.rate_limited_message_count},
          {"cut_frames_total", status.sessions.cut_frame_count},
          {"skipped_frames_total", status.sessions.skipped_frame_count},
          {"repair_packets_total", status.sessions.repair_packet_count},
          {"sent_bytes_total", status.sessions.sent_size}};
}

}  // namespace voxcast
