#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "core/realsense_settings.h"
#include "core/recording_placement.h"
#include "core/result.h"
#include "relay/admission_options.h"

// The contents of voxcast.toml. docs/configuration.md describes every key.
namespace voxcast {

struct ControlConfig {
  Address peer_listen;                    // Where etcd listens for the other members.
  std::optional<Address> peer_advertise;  // Defaults to peer_listen.

  Address get_advertised_address() const { return peer_advertise.value_or(peer_listen); }
};

// Limits of a generated scene.
inline constexpr int max_generated_point_count = 5'000'000;
inline constexpr int max_generated_performer_count = 40;
inline constexpr double max_generated_set_area_m2 = 100;

struct RigConfig {
  StageName stage;
  std::string images = "generated";  // "generated", "recording", "realsense", "camera" or "none".
  std::filesystem::path images_path;
  RecordingPlacement recording;
  RealSenseSettings realsense;
  int camera_index = 0;
  int camera_count = 12;
  int points_per_frame = 300'000;  // Of the whole generated scene.
  int scene_seed = 1;
  int performer_count = 0;  // 0: one to three, by the scene.
  double set_area_m2 = 0;
  std::string audio = "none";  // "generated", "file", "stdin", "pipe", "driver" or "none".
  std::filesystem::path audio_path;
  double audio_delay_ms = 0;
};

struct EncoderConfig {
  int thread_count = 16;
  int spare_stage_count = 1;
  int spool_duration_s = 0;             // 0 leaves only the disk as the limit.
  std::string standby_layers = "auto";  // "auto", "all" or "base".
};

struct RelayConfig {
  std::size_t get_max_viewer_count() const;

  double egress_mbps = AdmissionOptions{}.egress_mbps;
  int max_viewer_count = 0;  // 0: in proportion to thread_count.
  double failover_reserve_fraction = AdmissionOptions{}.failover_reserve_fraction;
  int lease_duration_s = static_cast<int>(AdmissionOptions{}.lease_duration / 1s);
  int max_sessions_per_ticket = static_cast<int>(AdmissionOptions{}.max_sessions_per_ticket);
  int thread_count = 1;
  int rewind_cache_mib = 512;
  std::optional<Address> web_listen;
  std::string web_url;  // Defaults to the origin of web_listen.
  std::filesystem::path web_certificate;
  std::filesystem::path web_private_key;
};

// A time service with a larger error proves no frame to be in time.
inline constexpr double max_time_service_error_ms = to_milliseconds(max_frame_age) / 2;

struct NodeConfig {
  NodeName name;
  Role role = Role::Relay;
  std::string region = "main";
  Address listen;
  std::optional<Address> advertise;   // Defaults to listen.
  std::string time_service = "auto";  // "auto" or "none".
  double time_service_error_ms = 0;   // 0: as the kernel states it.
  std::string clock_name;             // Defaults to the kernel's boot_id.
  // Only the member that matches role applies.
  ControlConfig control;
  RigConfig rig;
  EncoderConfig encoder;
  RelayConfig relay;

  Address get_advertised_address() const { return advertise.value_or(listen); }
  std::vector<Address*> get_listeners();
};

struct ClusterConfig {
  std::filesystem::path path;  // Of the file itself. All paths here are absolute.
  std::filesystem::path credentials_directory;
  std::filesystem::path data_directory;  // Each node uses the subdirectory with its name.
  std::vector<StageRecord> stages;
  std::vector<NodeConfig> nodes;
  std::string ticket_audience;  // This venue's name in a ticket's claim aud.
  int viewing_retention_days = 90;

  // Returns null if no node has this name.
  const NodeConfig* find_node(const NodeName& name) const;
  std::vector<Address> get_advertised_addresses(Role role) const;
};

// Returns a configuration without stages or nodes that keeps all its files in directory.
ClusterConfig make_empty_config(const std::filesystem::path& directory);

NodeRecord make_node_record(const NodeConfig& node);
// The membership that a new cluster starts with.
Membership make_initial_membership(const ClusterConfig& config);

// True for an address that listens on every interface. No peer can connect to it.
bool is_wildcard_address(const Address& address);

}  // namespace voxcast
