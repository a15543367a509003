#include <algorithm>
#include <cmath>
#include <mutex>
#include <thread>

#include "encoder/capture_pipeline.h"
#include "measurements.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// The latencies of these frames, in which buffers grow and threads start, are not recorded.
constexpr std::size_t warmup_frame_count = 10;
// The images of a frame arrive evenly within this time.
constexpr Duration sensor_latency_spread = 20ms;

double select_quantile(std::vector<double> values, double fraction) {
  if (values.empty()) return NAN;
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(std::ceil(fraction * values.size())) - 1];
}

// Submits frames in real time. Their capture times are the times of submission.
void run_pipeline(const StageRecord& stage, std::vector<CapturedFrame>& frames, int thread_count,
                  int layer_limit, std::optional<Tile> tile, SpeedMeasurement& result) {
  const auto get_time = [] { return ClusterTime(get_monotonic_time().time_since_epoch()); };
  const auto get_due_time = [start_time = get_time()](std::size_t frame_index) {
    return start_time + from_seconds(frame_index / benchmark_frame_rate_hz);
  };
  std::vector<double> base_latencies_ms, last_latencies_ms;
  int complete_count = 0;
  std::mutex mutex;
  CapturePipeline pipeline(
      {.stage = stage, .thread_count = thread_count}, [&](const SharedLayer& layer) {
        if (layer->frame_id.capture_time < get_due_time(warmup_frame_count)) return;
        const double latency_ms = to_milliseconds(get_time() - layer->frame_id.capture_time);
        const int layer_count = layer->layer_index + 1;
        const std::lock_guard lock(mutex);
        if (layer_count == 1) base_latencies_ms.push_back(latency_ms);
        if (layer_count == layer->layer_count) last_latencies_ms.push_back(latency_ms);
        if (layer_count != std::min<int>(layer_limit, layer->full_layer_count)) return;
        ++complete_count;
        for (const EncodedSlice& slice : layer->slices) result.top_point_count += slice.point_count;
      });
  for (std::size_t index = 0; index < frames.size(); ++index) {
    const std::vector<RigImage>& images = frames[index].images;
    for (int later_count = std::ssize(images); const RigImage& image : images) {
      const Duration lead = sensor_latency_spread * --later_count / std::ssize(images);
      std::this_thread::sleep_for(get_due_time(index) - lead - get_time());
      pipeline.prepare_image(image);
    }
    const ClusterTime capture_time = frames[index].capture_time = get_time();
    pipeline.submit_frame(std::move(frames[index]),
                          {.capture_time = capture_time, .layer_limit = layer_limit, .tile = tile});
  }
  for (CapturePipelineStatus status;
       status.error.empty() &&
       status.encoded_frame_count + status.dropped_frame_count < frames.size();
       status = pipeline.get_status()) {
    std::this_thread::sleep_for(10ms);
  }
  result.base_p50_ms = select_quantile(base_latencies_ms, 0.5);
  result.base_p99_ms = select_quantile(base_latencies_ms, 0.99);
  result.last_p50_ms = select_quantile(last_latencies_ms, 0.5);
  result.last_p99_ms = select_quantile(last_latencies_ms, 0.99);
  result.top_point_count /= complete_count;
  result.complete_fps =
      benchmark_frame_rate_hz * complete_count / (frames.size() - warmup_frame_count);
}

}  // namespace

SpeedMeasurement measure_speed(const SceneGenerator& scene, int frame_count, int thread_count,
                               int layer_limit, std::optional<double> tile_voxel_size_mm) {
  std::vector<CapturedFrame> frames(warmup_frame_count + frame_count);
  StageRecord stage{.volume_m = scene.get_description().volume_m};
  if (tile_voxel_size_mm) stage.voxel_size_m = *tile_voxel_size_mm / 1000;
  const auto render_frames = [&] {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      frames[index].images = scene.render_all_images(index / benchmark_frame_rate_hz);
      frames[index].rig_names.resize(frames[index].images.size());
    }
  };
  const auto fuse_frames = [&] {
    FrameFuser fuser({.volume_m = stage.volume_m, .voxel_size_m = stage.voxel_size_m});
    for (const CapturedFrame& frame : frames) fuser.fuse_images(frame.images);
  };
  SpeedMeasurement result;
  const auto encode_frames = [&] {
    run_pipeline(stage, frames, thread_count, layer_limit,
                 tile_voxel_size_mm ? std::optional(Tile()) : std::nullopt, result);
  };
  result.render_ms = measure_cpu_ms(render_frames) / frames.size();
  result.fusion_ms = measure_cpu_ms(fuse_frames) / frames.size();
  result.pipeline_ms = measure_cpu_ms(encode_frames) / frames.size();
  return result;
}

}  // namespace voxcast
