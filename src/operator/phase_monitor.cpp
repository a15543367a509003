#include "operator/phase_monitor.h"

#include <set>

#include <nlohmann/json.hpp>

#include "core/random.h"
#include "node/metrics_format.h"
#include "timing/frame_timing_log.h"

namespace voxcast {
namespace {

constexpr Duration relay_sample_duration = 1min;
// A relay that is polled for the first time returns its whole log.
constexpr std::uint64_t max_retained_poll_count = FrameTimingLog::retention_duration / 1s + 2;

std::vector<const NodeRecord*> select_nodes(TimePoint now, const Membership& membership) {
  std::vector<const NodeRecord*> nodes;
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == Role::Relay) nodes.push_back(&node);
  }
  const Random random(now.time_since_epoch() / relay_sample_duration);
  std::ranges::sort(nodes, {}, [&](const NodeRecord* node) {
    return random.derive_stream(node->name).draw_bits();
  });
  nodes.resize(std::min(nodes.size(), PhaseMonitor::max_relay_count));
  for (const NodeRecord& node : membership.nodes) {
    if (node.role == Role::Encoder) nodes.push_back(&node);
  }
  return nodes;
}

}  // namespace

void PhaseMonitor::poll_nodes(TimePoint now, const Membership& membership) {
  join_frames(membership);
  ++poll_index_;
  std::set<std::string_view> polled_names;
  for (const NodeRecord* node : select_nodes(now, membership)) {
    polled_names.insert(node->name);
    const auto store_frames = [this, role = node->role](TimingUpdate update) {
      for (FrameTiming& frame : update.frames) {
        if (const FrameId frame_id = frame.frame_id; role == Role::Encoder) {
          encoder_frames_[frame_id] = {poll_index_, std::move(frame)};
        } else if (!frame.viewers.empty()) {
          relay_frames_.push_back({poll_index_, std::move(frame)});
        }
      }
    };
    poller_.poll_node(node->name, node->role, node->address, store_frames);
  }
  poller_.remove_nodes_if([&](const NodeName& name) { return !polled_names.contains(name); });
}

void PhaseMonitor::join_frames(const Membership& membership) {
  std::map<StageName, StagePhases> previous_stages = std::exchange(stages_, {});
  for (const StageRecord& record : membership.stages) {
    StagePhases& stage = stages_[record.name] = std::move(previous_stages[record.name]);
    if (stage.window.size() == window_poll_count) stage.window.pop_front();
    stage.window.emplace_back();
  }
  const auto is_expired = [&](const PolledFrame& frame) {
    return frame.poll_index + max_retained_poll_count < poll_index_;
  };
  std::erase_if(relay_frames_, [&](const PolledFrame& relay) {
    const auto encoder = encoder_frames_.find(relay.timing.frame_id);
    const auto stage = stages_.find(relay.timing.stage);
    if (encoder == encoder_frames_.end() || stage == stages_.end()) return is_expired(relay);
    for (const ViewerTiming& viewer : relay.timing.viewers) {
      add_viewer_phases(encoder->second.timing, relay.timing, viewer, stage->second.window.back());
      add_viewer_phases(encoder->second.timing, relay.timing, viewer, stage->second.totals);
    }
    return true;
  });
  std::erase_if(encoder_frames_, [&](const auto& entry) { return is_expired(entry.second); });
}

nlohmann::json PhaseMonitor::describe_phases(const StageName& stage) const {
  nlohmann::json phases = nlohmann::json::array();
  if (!stages_.contains(stage)) return phases;
  for (std::size_t index = 0; index < std::size(phase_descriptions); ++index) {
    DurationHistogram durations;
    for (const PhaseHistograms& poll : stages_.at(stage).window) durations.merge_from(poll[index]);
    if (durations.is_empty()) break;
    phases.push_back({{"name", phase_descriptions[index].name},
                      {"title", phase_descriptions[index].title},
                      {"mean_seconds", to_seconds(durations.get_mean())},
                      {"p50_seconds", to_seconds(durations.get_percentile(50))},
                      {"p99_seconds", to_seconds(durations.get_percentile(99))}});
  }
  return phases;
}

std::string PhaseMonitor::format_metrics() const {
  std::vector<LabeledHistogram> histograms;
  for (const auto& [name, stage] : stages_) {
    for (std::size_t index = 0; index < std::size(phase_descriptions); ++index) {
      histograms.push_back(
          {{{"stage", name}, {"phase", std::string(phase_descriptions[index].name)}},
           &stage.totals[index]});
    }
  }
  return format_histogram_metric("voxcast_frame_phase_seconds", histograms);
}

}  // namespace voxcast
