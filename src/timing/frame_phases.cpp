#include "timing/frame_phases.h"

namespace voxcast {

PhaseDurations compute_phases(const FrameTiming& encoder, const FrameTiming& relay,
                              const ViewerTiming& viewer) {
  const PlaybackTiming& playback = viewer.playback;
  const std::pair<Phase, Duration> start_ages[] = {
      {Phase::Refresh, playback.playout_age},
      {Phase::PlayoutMargin, playback.decode_end_age},
      {Phase::Decoding, playback.decode_start_age},
      {Phase::PlayoutMargin, playback.arrival_age},
      {Phase::AccessLink, viewer.send_age},
      {Phase::Relay, relay.get_layers_age(playback.layer_count)},
      {Phase::Backbone, encoder.get_layers_age(playback.layer_count)},
      {Phase::FineLayers, encoder.get_layers_age(1)},
      {Phase::BaseLayer, std::max(encoder.fusion_age, encoder.match_age)},
      {Phase::Fusion, encoder.match_age},
      {Phase::RigToEncoder, encoder.sensor_age},
      {Phase::Sensors, 0us}};
  PhaseDurations durations{};
  durations.get_phase(Phase::Total) = playback.display_age;
  Duration end_age = playback.display_age;
  for (const auto& [phase, start_age] : start_ages) {
    const Duration duration = std::max(end_age - start_age, 0us);
    durations.get_phase(phase) += duration;
    end_age -= duration;
  }
  return durations;
}

void add_viewer_phases(const FrameTiming& encoder, const FrameTiming& relay,
                       const ViewerTiming& viewer, PhaseHistograms& histograms) {
  const double weight = std::max(
      1.0, static_cast<double>(relay.report_count) / static_cast<double>(relay.viewers.size()));
  const PhaseDurations durations = compute_phases(encoder, relay, viewer);
  for (std::size_t index = 0; index < durations.size(); ++index)
    histograms[index].add_duration(durations[index], weight);
}

}  // namespace voxcast
