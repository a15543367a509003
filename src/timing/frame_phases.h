#pragma once

#include <array>
#include <string_view>

#include "timing/duration_histogram.h"
#include "timing/frame_timing.h"

namespace voxcast {

// The consecutive parts of a frame's way to one viewer. From FineLayers on, they follow the last of
// the layers that this viewer decoded.
enum class Phase : std::uint8_t {
  Sensors,
  RigToEncoder,
  Fusion,
  BaseLayer,
  FineLayers,
  Backbone,
  Relay,
  AccessLink,
  PlayoutMargin,  // The waits before and after Decoding.
  Decoding,
  Refresh,
  Total,  // The sum of the others: the frame's age when it is first displayed.
};

struct PhaseDescription {
  std::string_view name;  // In JSON and Prometheus.
  std::string_view title;
};

inline constexpr PhaseDescription phase_descriptions[] = {
    {"sensors", "Sensors, to the slowest rig"},
    {"rig_to_encoder", "Rig to encoder"},
    {"fusion", "Fusion"},
    {"base_layer", "Encoding the base layer"},
    {"fine_layers", "Encoding further layers"},
    {"backbone", "Backbone"},
    {"relay", "Relay, to the last byte"},
    {"access_link", "Access link"},
    {"playout_margin", "Playout margin"},
    {"decoding", "Decoding"},
    {"refresh", "Next refresh"},
    {"total", "First displayed"}};

template <typename Value>
struct PhaseArray : std::array<Value, std::size(phase_descriptions)> {
  Value& get_phase(Phase phase) { return (*this)[static_cast<std::size_t>(phase)]; }
  const Value& get_phase(Phase phase) const { return (*this)[static_cast<std::size_t>(phase)]; }
};

using PhaseDurations = PhaseArray<Duration>;
using PhaseHistograms = PhaseArray<DurationHistogram>;

// encoder and relay are records of one frame. No result is negative: if clock errors put an event
// after the next one, it counts as simultaneous.
PhaseDurations compute_phases(const FrameTiming& encoder, const FrameTiming& relay,
                              const ViewerTiming& viewer);

// Adds the phases of viewer, weighted by the reports on relay that it represents.
void add_viewer_phases(const FrameTiming& encoder, const FrameTiming& relay,
                       const ViewerTiming& viewer, PhaseHistograms& histograms);

}  // namespace voxcast
