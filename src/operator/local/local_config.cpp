#include "operator/local/local_config.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "control/membership_json.h"

namespace voxcast {
namespace {

constexpr int control_count = 3;
constexpr int audio_source_count = 2;  // The second stands by.

// Node N of a role prefers the role's first port plus N - 1.
constexpr int first_relay_port = 7400;
constexpr int first_encoder_port = 7700;
constexpr int first_archive_port = 7750;
constexpr int first_control_port = 7770;
constexpr int first_etcd_peer_port = 7780;
constexpr int first_rig_port = 7800;
constexpr int first_web_port = 8400;

// Enlarges the default floor until each performer and the set have room.
std::array<double, 3> choose_volume(const RigConfig& rig) {
  constexpr double floor_area_per_performer_m2 = 2, floor_area_per_set_area = 0.5;
  const auto [width_m, depth_m, height_m] = StageRecord().volume_m;
  const double edge_m = std::ceil(std::sqrt(floor_area_per_performer_m2 * rig.performer_count +
                                            floor_area_per_set_area * rig.set_area_m2));
  return {std::max(width_m, edge_m), std::max(depth_m, edge_m), height_m};
}

class LocalConfigBuilder {
 public:
  LocalConfigBuilder(ClusterConfig& config, const LocalClusterLayout& layout)
      : config_(config), layout_(layout) {}

  Address make_address(int port) const { return {layout_.host, static_cast<std::uint16_t>(port)}; }

  NodeConfig& add_node(Role role, int first_port) {
    const int index = static_cast<int>(config_.get_advertised_addresses(role).size());
    return config_.nodes.emplace_back(
        NodeConfig{.name = fmt::format("{}-{}", get_role_name(role), index + 1),
                   .role = role,
                   .listen = make_address(first_port + index)});
  }

  void add_stage(const StageName& name) {
    RigConfig rig = layout_.rig;
    rig.stage = name;
    rig.scene_seed += static_cast<int>(config_.stages.size());
    // One rig plays a whole recording.
    rig.camera_count = rig.images == "recording" ? 1 : layout_.rigs_per_stage;
    for (rig.camera_index = 0; rig.camera_index < rig.camera_count; ++rig.camera_index) {
      if (rig.camera_index == audio_source_count) rig.audio = "none";
      add_node(Role::Rig, first_rig_port).rig = rig;
    }
    config_.stages.push_back({.name = name, .state = layout_.initial_state});
    config_.stages.back().volume_m = choose_volume(rig);
    config_.stages.back().allows_rewind = layout_.allows_rewind && layout_.archive_count > 0;
  }

 private:
  ClusterConfig& config_;
  const LocalClusterLayout& layout_;
};

}  // namespace

Result<ClusterConfig> make_local_config(const std::filesystem::path& directory,
                                        const LocalClusterLayout& layout) {
  ClusterConfig config = make_empty_config(directory);
  LocalConfigBuilder builder(config, layout);
  for (int index = 0; index < control_count; ++index) {
    builder.add_node(Role::Control, first_control_port).control.peer_listen =
        builder.make_address(first_etcd_peer_port + index);
  }
  for (const StageName& stage : layout.stages) {
    VOXCAST_RETURN_IF_ERROR(validate_stage_name(stage));
    if (std::ranges::count(layout.stages, stage) > 1) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("stage name {} is given twice", quote_text(stage)));
    }
    builder.add_stage(stage);
  }
  for (int index = 0; index < layout.encoder_count; ++index)
    builder.add_node(Role::Encoder, first_encoder_port);
  for (int index = 0; index < layout.relay_count; ++index) {
    RelayConfig& relay = builder.add_node(Role::Relay, first_relay_port).relay;
    relay = layout.relay;
    relay.web_listen = builder.make_address(first_web_port + index);
  }
  for (int index = 0; index < layout.archive_count; ++index)
    builder.add_node(Role::Archive, first_archive_port);
  VOXCAST_RETURN_IF_ERROR(reassign_taken_ports(config));
  return config;
}

Status reassign_taken_ports(ClusterConfig& config) {
  PortAllocator allocator;
  for (NodeConfig& node : config.nodes) {
    for (Address* listener : node.get_listeners()) {
      const Result<Address> address = allocator.allocate_address(listener->host, listener->port);
      VOXCAST_RETURN_IF_ERROR(address);
      *listener = *address;
    }
  }
  return {};
}

}  // namespace voxcast
