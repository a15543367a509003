#include "harness/loadtest/rig/capture_log.h"

#include <algorithm>

namespace voxcast {
namespace {

// An image is on time if it is out within this margin of the stage's slowest sensor.
constexpr Duration on_time_margin = 5ms;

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

// images are those of one frame of one stage.
void add_capture(CaptureLog& log, const Plan& plan, std::span<const FaultRecord> faults,
                 std::span<RigImageRecord> images) {
  const int stage_index = plan.nodes[images.front().node_index].stage_index;
  const std::int64_t frame_index = images.front().frame_index;

  // A delay that all rigs share makes the frame late, but none of its images.
  Duration common_delay = Duration::max();
  for (const RigImageRecord& image : images) {
    common_delay = std::min(common_delay, image.output_delay);
    log.output_delays.add_sample(image.output_delay);
  }
  // An encoder groups images around their median, and stamps the frame with the earliest that
  // reached it. Frames are matched to the nearest record, so the record lies between those two.
  std::ranges::sort(images, {}, &RigImageRecord::timestamp);
  const RigImageRecord& first = images.front();
  const RigImageRecord& median = images[images.size() / 2];
  const ClusterTime timestamp = first.timestamp + (median.timestamp - first.timestamp) / 2;
  const RunTime time = first.capture_time;
  log.captures[stage_index].push_back({timestamp, time, frame_index});

  const Duration max_latency =
      plan.stages[stage_index].sensor_latency + common_delay + on_time_margin;
  for (const RigImageRecord& image : images) {
    const NodePlan& rig = plan.nodes[image.node_index];
    const Duration latency = rig.sensor_latency + image.output_delay;
    log.deliveries
        .is_on_time[get_delivery_offset(plan, stage_index, frame_index) + rig.role_index] =
        latency <= max_latency &&
        !is_rig_partitioned(plan, faults, image.node_index, time + latency);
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

std::vector<RigImageRecord> list_published_images(const CaptureSource& source) {
  std::vector<RigImageRecord> images;
  for (const int node_index : source.get_rig_node_indices()) {
    const RigFeed& feed = source.get_feed(node_index);
    const TimePoint time_zero = feed.get_control().time_zero;
    for (std::int64_t frame_index = 0; const RigFeedFrame& frame : feed.get_frames()) {
      if (frame.is_published)
        images.push_back({frame_index, node_index, frame.timestamp, frame.capture_time - time_zero,
                          frame.output_delay});
      ++frame_index;
    }
  }
  return images;
}

CaptureLog make_capture_log(const Plan& plan, std::vector<RigImageRecord> images,
                            std::span<const FaultRecord> faults) {
  const auto get_capture_key = [&](const RigImageRecord& image) {
    return std::pair(image.frame_index, plan.nodes.at(image.node_index).stage_index);
  };
  std::ranges::stable_sort(images, {}, get_capture_key);
  CaptureLog log;
  log.captures.resize(plan.stages.size());
  log.deliveries.is_on_time.resize(
      get_delivery_offset(plan, 0, images.empty() ? 0 : images.back().frame_index + 1));
  for (auto begin = images.begin(); begin != images.end();) {
    const auto end =
        std::ranges::upper_bound(begin, images.end(), get_capture_key(*begin), {}, get_capture_key);
    add_capture(log, plan, faults, {begin, end});
    begin = end;
  }
  for (auto& captures : log.captures) std::ranges::sort(captures, {}, &CaptureRecord::timestamp);
  return log;
}

}  // namespace voxcast
