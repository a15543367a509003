#include "timing/frame_timing_log.h"

#include "timing/frame_sampling.h"
#include "timing/layer_age_log.h"

namespace voxcast {
namespace {

Duration clamp_age(Duration age) { return std::clamp(age, 1us, max_timed_age); }

}  // namespace

void FrameTimingLog::record_match(ClusterTime cluster_now, const StageName& stage,
                                  ClusterTime capture_time, Duration sensor_age) {
  FrameTiming* frame = find_or_add_frame(cluster_now, stage, capture_time);
  if (frame == nullptr) return;
  frame->sensor_age = clamp_age(sensor_age);
  frame->match_age = clamp_age(cluster_now - capture_time);
}

void FrameTimingLog::record_fusion(ClusterTime cluster_now, const StageName& stage,
                                   ClusterTime capture_time) {
  if (FrameTiming* frame = find_or_add_frame(cluster_now, stage, capture_time))
    frame->fusion_age = clamp_age(cluster_now - capture_time);
}

FrameTiming* FrameTimingLog::record_layer(ClusterTime cluster_now, const StageName& stage,
                                          const EncodedLayer& layer) {
  FrameTiming* frame = find_or_add_frame(cluster_now, stage, layer.frame_id.capture_time);
  if (frame == nullptr) return nullptr;
  // If two encoders supply a relay with one capture, the stream with more layers counts.
  if (layer.layer_index >= frame->layer_ages.size()) {
    frame->layer_ages.resize(layer.layer_index + 1);
    frame->frame_id = layer.frame_id;
    frame->full_layer_count = layer.full_layer_count;
  }
  if (Duration& age = frame->layer_ages[layer.layer_index]; age == 0us) {
    age = clamp_age(cluster_now - layer.frame_id.capture_time);
    for (const EncodedSlice& slice : layer.slices) frame->size += slice.key_payload.size();
  }
  return frame;
}

void FrameTimingLog::record_viewer(const StageName& stage, ViewerTiming viewer) {
  PlaybackTiming& playback = viewer.playback;
  FrameTiming* frame = find_frame(stage, playback.capture_time);
  if (frame == nullptr) return;
  for (Duration* age : {&playback.arrival_age, &playback.decode_start_age, &playback.decode_end_age,
                        &playback.playout_age, &playback.display_age}) {
    *age = clamp_age(*age);
  }

  // Reservoir sampling.
  if (++frame->report_count <= max_viewer_count) return frame->viewers.push_back(viewer);
  const std::uint64_t index = Random(playback.capture_time.time_since_epoch().count())
                                  .derive_stream(frame->report_count)
                                  .draw_bits() %
                              frame->report_count;
  if (index < max_viewer_count) frame->viewers[index] = viewer;
}

std::vector<FrameTiming> FrameTimingLog::list_frames(ClusterTime begin_time,
                                                     ClusterTime end_time) const {
  std::vector<FrameTiming> frames;
  std::ranges::copy_if(frames_, std::back_inserter(frames), [&](const FrameTiming& frame) {
    const ClusterTime capture_time = frame.frame_id.capture_time;
    return capture_time >= begin_time && capture_time < end_time && !frame.layer_ages.empty();
  });
  return frames;
}

FrameTiming* FrameTimingLog::find_frame(const StageName& stage, ClusterTime capture_time) {
  const auto match = std::find_if(frames_.rbegin(), frames_.rend(), [&](const FrameTiming& frame) {
    return frame.frame_id.capture_time == capture_time && frame.stage == stage;
  });
  return match == frames_.rend() ? nullptr : &*match;
}

FrameTiming* FrameTimingLog::find_or_add_frame(ClusterTime cluster_now, const StageName& stage,
                                               ClusterTime capture_time) {
  if (!is_frame_timed(capture_time)) return nullptr;
  if (FrameTiming* frame = find_frame(stage, capture_time)) return frame;
  while (!frames_.empty() &&
         (frames_.size() >= max_frame_count ||
          frames_.front().frame_id.capture_time < cluster_now - retention_duration)) {
    frames_.pop_front();
  }
  frames_.push_back({.stage = stage, .frame_id = {.capture_time = capture_time}});
  return &frames_.back();
}

}  // namespace voxcast
