#include "config/config_fields.h"

#include "codec/limits.h"
#include "security/access_verifier.h"

namespace voxcast {
namespace {

constexpr FieldRange<int> thread_count_range = {1, 64};

void visit_required_address(ConfigFieldVisitor& visitor, std::string_view key, Address& value) {
  std::optional<Address> address = value;
  visitor.require_key(key);
  visitor.visit_address(key, address);
  value = *address;
}

void visit_control_fields(ConfigFieldVisitor& visitor, ControlConfig& control) {
  visit_required_address(visitor, "peer_listen", control.peer_listen);
  visitor.visit_address("peer_advertise", control.peer_advertise);
}

void visit_rig_fields(ConfigFieldVisitor& visitor, RigConfig& rig) {
  visitor.require_key("stage");
  visitor.visit_text("stage", rig.stage, {});
  visitor.visit_text("images", rig.images,
                     {"generated", "recording", "realsense", "camera", "none"});
  if (rig.images == "generated") {
    visitor.visit_integer("camera_count", rig.camera_count, {1, 64});
    visitor.visit_integer("camera_index", rig.camera_index, {0, rig.camera_count - 1});
    visitor.visit_integer("points_per_frame", rig.points_per_frame,
                          {1000, max_generated_point_count});
    visitor.visit_integer("scene_seed", rig.scene_seed, {0, 1'000'000'000});
    visitor.visit_integer("performer_count", rig.performer_count,
                          {0, max_generated_performer_count});
    visitor.visit_number("set_area_m2", rig.set_area_m2, {0, max_generated_set_area_m2});
  } else if (rig.images == "recording") {
    visitor.require_key("images_path");
    visitor.visit_path("images_path", rig.images_path);
    visitor.visit_number("recording_unit_m", rig.recording.unit_m, {0, 1000});
    visitor.visit_text("recording_up_axis", rig.recording.up_axis,
                       {up_axis_names.begin(), up_axis_names.end()});
    visitor.visit_numbers("recording_position_m", rig.recording.position_m, {-100, 100});
  } else if (rig.images == "realsense") {
    RealSenseSettings& camera = rig.realsense;
    constexpr FieldRange<int> image_size_range{16, 4096};
    visitor.visit_path("images_path", rig.images_path);
    visitor.visit_text("serial_number", camera.serial_number, {});
    visitor.visit_text("sync_mode", camera.sync_mode,
                       {realsense_sync_modes.begin(), realsense_sync_modes.end()});
    visitor.visit_integer("depth_width", camera.depth_width, image_size_range);
    visitor.visit_integer("depth_height", camera.depth_height, image_size_range);
    visitor.visit_integer("color_width", camera.color_width, image_size_range);
    visitor.visit_integer("color_height", camera.color_height, image_size_range);
    visitor.visit_numbers("camera_to_stage", camera.camera_to_stage, {-100, 100});
  }
  visitor.visit_text("audio", rig.audio, {"generated", "file", "stdin", "pipe", "driver", "none"});
  if (rig.audio != "none") visitor.visit_number("audio_delay_ms", rig.audio_delay_ms, {-100, 1000});
  if (rig.audio == "file" || rig.audio == "pipe") {
    visitor.require_key("audio_path");
    visitor.visit_path("audio_path", rig.audio_path);
  }
}

void visit_encoder_fields(ConfigFieldVisitor& visitor, EncoderConfig& encoder) {
  visitor.visit_integer("thread_count", encoder.thread_count, thread_count_range);
  visitor.visit_integer("spare_stage_count", encoder.spare_stage_count, {0, 64});
  visitor.visit_limit("spool_duration_s", encoder.spool_duration_s, 14400);
  visitor.visit_text("standby_layers", encoder.standby_layers, {"auto", "all", "base"});
}

void visit_relay_fields(ConfigFieldVisitor& visitor, RelayConfig& relay) {
  visitor.visit_number("egress_mbps", relay.egress_mbps, {1, 1e6});
  visitor.visit_integer("max_viewer_count", relay.max_viewer_count, {0, 1'000'000});
  visitor.visit_number("failover_reserve_fraction", relay.failover_reserve_fraction, {0, 0.9});
  visitor.visit_integer("lease_duration_s", relay.lease_duration_s, {30, 43200});
  visitor.visit_integer("max_sessions_per_ticket", relay.max_sessions_per_ticket, {1, 1'000'000});
  visitor.visit_integer("thread_count", relay.thread_count, thread_count_range);
  visitor.visit_integer("rewind_cache_mib", relay.rewind_cache_mib, {16, 1 << 20});
  visitor.visit_address("web_listen", relay.web_listen);
  visitor.visit_text("web_url", relay.web_url, {});
  visitor.visit_path("web_certificate", relay.web_certificate);
  visitor.visit_path("web_private_key", relay.web_private_key);
  if (!relay.web_certificate.empty()) visitor.require_key("web_private_key");
  if (!relay.web_private_key.empty()) visitor.require_key("web_certificate");
}

void visit_priority_box_fields(ConfigFieldVisitor& visitor, StagePriorityBox& box) {
  visitor.require_key("from_m");
  visitor.visit_numbers("from_m", box.from_m, {-100, 100});
  visitor.require_key("to_m");
  visitor.visit_numbers("to_m", box.to_m, {-100, 100});
  visitor.visit_integer("priority", box.priority, {1, max_box_priority});
}

}  // namespace

void visit_cluster_fields(ConfigFieldVisitor& visitor, ClusterConfig& config) {
  visitor.visit_path("credentials_directory", config.credentials_directory);
  visitor.visit_path("data_directory", config.data_directory);
  visitor.visit_text("ticket_audience", config.ticket_audience, {});
  visitor.visit_integer("viewing_retention_days", config.viewing_retention_days, {1, 3650});
}

void visit_stage_fields(ConfigFieldVisitor& visitor, StageRecord& stage) {
  std::string state(get_stage_state_name(stage.state));
  visitor.visit_text("initial_state", state, {"rehearsal", "live", "hold", "ended"});
  stage.state = *parse_stage_state(state);
  visitor.visit_number("frame_rate_hz", stage.frame_rate_hz, {1, 120});
  visitor.visit_numbers("volume_m", stage.volume_m, {0.1, 60});
  visitor.visit_number("voxel_size_m", stage.voxel_size_m, {0.001, 0.05});
  visitor.visit_number("base_layer_cap_mbps", stage.base_layer_cap_mbps, {0.25, 20});
  visitor.visit_number("max_viewer_mbps", stage.max_viewer_mbps, {0, max_rate_cap_mbps});
  visitor.visit_integer("color_quality", stage.color_quality, {1, 100});
  visitor.visit_boolean("rewind", stage.allows_rewind);
  std::vector<StagePriorityBox>& boxes = stage.priority_boxes;
  visitor.visit_table_array("priority_boxes", boxes.size(), max_priority_box_count,
                            [&](ConfigFieldVisitor& table, std::size_t index) {
                              if (index == boxes.size()) boxes.emplace_back();
                              visit_priority_box_fields(table, boxes[index]);
                            });
}

void visit_node_fields(ConfigFieldVisitor& visitor, NodeConfig& node) {
  std::string role(get_role_name(node.role));
  visitor.require_key("role");
  visitor.visit_text("role", role, {"control", "rig", "encoder", "relay", "archive"});
  node.role = *parse_role(role);
  visitor.visit_text("region", node.region, {});
  visit_required_address(visitor, "listen", node.listen);
  visitor.visit_address("advertise", node.advertise);
  if (is_wildcard_address(node.listen)) visitor.require_key("advertise");

  if (node.role != Role::Control) {
    visitor.visit_text("time_service", node.time_service, {"auto", "none"});
    visitor.visit_number("time_service_error_ms", node.time_service_error_ms,
                         {0, max_time_service_error_ms});
    visitor.visit_text("clock_name", node.clock_name, {});
  }
  if (node.role == Role::Control) visit_control_fields(visitor, node.control);
  if (node.role == Role::Rig) visit_rig_fields(visitor, node.rig);
  if (node.role == Role::Encoder) visit_encoder_fields(visitor, node.encoder);
  if (node.role == Role::Relay) visit_relay_fields(visitor, node.relay);
}

}  // namespace voxcast
