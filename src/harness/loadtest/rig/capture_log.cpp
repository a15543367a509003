#include "harness/loadtest/rig/capture_log.h"

#include <algorithm>

namespace voxcast {
namespace {

// An image is on time if it is out within this margin of the stage's slowest sensor.
constexpr Duration on_time_margin = 5ms;

struct PublishedImage {
  int node_index;
  const RigFeedFrame* frame;
};

std::size_t get_delivery_offset(const Plan& plan, int stage_index, std::int64_t frame_index) {
  return (frame_index * plan.stages.size() + stage_index) * plan.scale.rigs_per_stage;
}

bool is_rig_partitioned(const Plan& plan, std::span<const FaultRecord> faults, int node_index,
                        RunTime time) {
  return std::ranges::any_of(faults, [&](const FaultRecord& fault) {
    const EventSpec& spec = plan.events[fault.event_index].spec;
    return spec.kind == EventKind::Partition && includes_role(spec.peer_role, Role::Encoder) &&
           fault.interval.contains(time) && std::ranges::count(fault.node_indices, node_index) > 0;
  });
}

void add_capture(CaptureLog& log, const Plan& plan, std::span<const FaultRecord> faults,
                 std::vector<PublishedImage> images, std::int64_t frame_index,
                 TimePoint time_zero) {
  const int stage_index = plan.nodes[images.front().node_index].stage_index;

  // A delay that all rigs share makes the frame late, but none of its images.
  Duration common_delay = Duration::max();
  for (const auto& [node_index, frame] : images) {
    common_delay = std::min(common_delay, frame->output_delay);
    log.output_delays.add_sample(frame->output_delay);
  }
  // An encoder groups images around their median, and stamps the frame with the earliest that
  // reached it. Frames are matched to the nearest record, so the record lies between those two.
  std::ranges::sort(images, {}, [](const PublishedImage& image) { return image.frame->timestamp; });
  const RigFeedFrame& first = *images.front().frame;
  const RigFeedFrame& median = *images[images.size() / 2].frame;
  const ClusterTime timestamp = first.timestamp + (median.timestamp - first.timestamp) / 2;
  const RunTime time = first.capture_time - time_zero;
  log.captures[stage_index].push_back({timestamp, time, frame_index});

  const Duration max_latency =
      plan.stages[stage_index].sensor_latency + common_delay + on_time_margin;
  for (const auto& [node_index, frame] : images) {
    const NodePlan& rig = plan.nodes[node_index];
    const Duration latency = rig.sensor_latency + frame->output_delay;
    log.deliveries
        .is_on_time[get_delivery_offset(plan, stage_index, frame_index) + rig.role_index] =
        latency <= max_latency && !is_rig_partitioned(plan, faults, node_index, time + latency);
  }
}

}  // namespace

std::vector<int> RigDeliveries::list_on_time_rigs(const Plan& plan, int stage_index,
                                                  std::int64_t frame_index) const {
  std::vector<int> rig_indices;
  std::size_t offset = get_delivery_offset(plan, stage_index, frame_index);
  for (int index = 0; index < plan.scale.rigs_per_stage && offset < is_on_time.size(); ++index) {
    if (is_on_time[offset++] != 0) rig_indices.push_back(index);
  }
  return rig_indices;
}

CaptureLog read_capture_log(const Plan& plan, const CaptureSource& source,
                            std::span<const FaultRecord> faults) {
  const std::vector<int> rig_node_indices = plan.get_node_indices(Role::Rig);
  const RigFeed& first_feed = source.get_feed(rig_node_indices.front());
  const std::int64_t frame_count = first_feed.get_settings().frame_count;
  CaptureLog log;
  log.captures.resize(plan.stages.size());
  log.deliveries.is_on_time.resize(get_delivery_offset(plan, 0, frame_count));
  for (std::int64_t frame_index = 0; frame_index < frame_count; ++frame_index) {
    std::map<int, std::vector<PublishedImage>> images_by_stage;
    for (const int node_index : rig_node_indices) {
      const RigFeedFrame& frame = source.get_feed(node_index).get_frames()[frame_index];
      if (frame.is_published)
        images_by_stage[plan.nodes[node_index].stage_index].push_back({node_index, &frame});
    }
    for (const auto& [stage_index, images] : images_by_stage) {
      add_capture(log, plan, faults, images, frame_index, first_feed.get_control().time_zero);
    }
  }
  for (auto& captures : log.captures) std::ranges::sort(captures, {}, &CaptureRecord::timestamp);
  return log;
}

}  // namespace voxcast
