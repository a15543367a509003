#include "broadcast.h"

#include "harness/scenario/quality/codec_cost_model.h"

namespace voxcast {
namespace {

constexpr int encoder_thread_count = 3;

}  // namespace

int Broadcast::get_frame_count() const {
  return static_cast<int>(to_seconds(plan.duration) * plan.scenario.capture.frame_rate_hz);
}

CaptureRecord Broadcast::get_capture(int frame_index) const {
  const RunTime time = from_seconds(frame_index / plan.scenario.capture.frame_rate_hz);
  return {ClusterTime(time), time, frame_index};
}

RunTime Broadcast::get_relay_arrival_time(int frame_index, int layer_index,
                                          int region_index) const {
  const ContentSample& sample = catalog.get_frame(0, frame_index);
  Duration cpu_time = estimate_fusion_time(sample.rig_sample_count);
  for (int index = 0; index <= layer_index; ++index)
    cpu_time += estimate_encode_time(*sample.layers[index]);
  return get_capture(frame_index).time + plan.stages[0].sensor_latency +
         cpu_time / encoder_thread_count +
         from_milliseconds(plan.scenario.regions[region_index].backbone_delay_ms);
}

Duration Broadcast::get_decode_duration(const ViewerPlan& viewer, RunTime now,
                                        const FrameUnits& units) const {
  return from_seconds(viewer.get_decoder_slowdown(now) * to_seconds(estimate_decode_time(units)));
}

RunRecord Broadcast::make_empty_record() const {
  RunRecord record{.engine = "delivery_benchmark", .captures = {{}}};
  for (int index = 0; index < get_frame_count(); ++index)
    record.captures[0].push_back(get_capture(index));
  for (int index = 0; index < std::ssize(plan.viewers); ++index) {
    ViewerRecord& viewer = record.viewers.emplace_back(ViewerRecord{.viewer_index = index});
    viewer.received_sizes.resize(plan.duration / 1s + 1);
    for (const SessionPlan& session : plan.viewers[index].sessions) {
      const RunTime begin = session.interval.begin;
      viewer.sessions.push_back({.interval = {begin, std::min(session.interval.end, plan.duration)},
                                 .response_time = begin,
                                 .admission_time = begin,
                                 .accepted_request_time = begin});
    }
  }
  return record;
}

DisplayRecord Broadcast::make_prefix_record(RunTime display_time, int frame_index,
                                            int layer_count) const {
  DisplayRecord record{.display_time = display_time, .frame_id = get_frame_id(frame_index)};
  for (int index = 0; index < layer_count; ++index) {
    record.slices[index] = get_first_slices(get_layers(frame_index)[index]->slices.size());
  }
  return record;
}

void add_received_size(ViewerRecord& record, RunTime time, std::size_t size) {
  if (time / 1s < std::ssize(record.received_sizes)) record.received_sizes[time / 1s] += size;
}

}  // namespace voxcast
