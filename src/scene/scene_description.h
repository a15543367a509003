#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

namespace voxcast {

enum class Motion : std::uint8_t { Static, Sway, Walk, Dance, SpinWithCloth, CrossBoundary };
// Indexed by enumerator, for parse_enum().
inline constexpr std::array<std::string_view, 6> motion_names = {
    "static", "sway", "walk", "dance", "spin_with_cloth", "cross_boundary"};

enum class Lighting : std::uint8_t { Static, Dim, Blackout, ColorFade, MovingSpotlights, Strobe };
inline constexpr std::array<std::string_view, 6> lighting_names = {
    "static", "dim", "blackout", "color_fade", "moving_spotlights", "strobe"};

// Performers and the generated music share this tempo. Beat 0 is at scene time 0.
inline constexpr double show_beat_duration_s = 0.5;

inline constexpr int max_performer_count = 64;
inline constexpr double max_set_area_m2 = 1000;

struct SceneSegment {
  double at_s = 0;
  Motion motion = Motion::Sway;
  int performer_count = 1;  // 0 leaves a microphone stand.
  Lighting lighting = Lighting::Static;
  bool scene_cut = false;  // Replaces pose and texture in one frame; otherwise poses blend.
  double strobe_hz = 5;
  double point_multiplier = 1;   // 0 gives empty images.
  double particle_fraction = 0;  // Share of the samples that are confetti.
  double set_area_m2 = 0;        // Visible surface of the risers, drums and amplifiers.
  bool operator==(const SceneSegment&) const = default;
};

// Defaults describe a perfect sensor.
struct SensorModel {
  double depth_noise_mm = 0;        // Gaussian sigma, independent per sample and frame.
  double color_noise_levels = 0;    // Gaussian sigma per 8-bit channel.
  double dropout_fraction = 0;      // Pixels without a reading.
  double outlier_fraction = 0;      // Samples with a random depth.
  double calibration_error_mm = 0;  // Length of a fixed offset per rig.
  bool operator==(const SensorModel&) const = default;
};

inline constexpr SensorModel typical_sensor = {.depth_noise_mm = 2.5,
                                               .color_noise_levels = 2,
                                               .dropout_fraction = 0.03,
                                               .outlier_fraction = 0.003,
                                               .calibration_error_mm = 1};

// One stage's synthetic show and the rigs that capture it.
struct SceneDescription {
  std::uint64_t seed = 1;
  std::vector<SceneSegment> segments = {{}};  // Sorted by at_s; not empty.
  double loop_duration_s = 0;                 // The timeline repeats with this period; 0: never.
  int rig_count = 12;
  int points_per_frame = 300'000;              // Mean number of valid samples of all rigs together.
  std::array<double, 3> volume_m = {4, 4, 3};  // Width (x), depth (z) and height (y).
  SensorModel sensor = typical_sensor;
  std::vector<SensorModel> rig_sensors;  // Entry i, if present, replaces sensor for rig i.
  // Gives clothes as much color detail as real ones. Off in scenarios, whose luma targets assume
  // plain clothes; see journal/geometry-networks.md.
  bool has_printed_fabric = false;
  bool operator==(const SceneDescription&) const = default;

  const SensorModel& get_sensor(std::size_t rig_index) const {
    return rig_index < rig_sensors.size() ? rig_sensors[rig_index] : sensor;
  }
};

// The looping show that a rig plays by default. Each seed gives other performers.
// A performer_count above 0 replaces that of every segment.
SceneDescription make_demo_scene(std::uint64_t seed, int performer_count = 0,
                                 double set_area_m2 = 0);

}  // namespace voxcast
