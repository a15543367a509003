#include <algorithm>
#include <ctime>
#include <limits>
#include <stdexcept>
#include <vector>

#include "codec/frame_decoder.h"
#include "encoder/capture_encoder.h"
#include "measurements.h"

namespace voxcast {
namespace {

// Temporal filters and delta chains reach their steady state in these frames.
constexpr int warmup_frame_count = 15;
constexpr int pass_count = 5;

double get_cpu_time_ms() { return 1000.0 * std::clock() / CLOCKS_PER_SEC; }

struct FormCost {
  double size = 0, decode_ms = 0;
};

// Each frame counts with its shortest time in several passes.
FormCost measure_form(const std::vector<FrameLayers>& frames, Form form, int layer_limit) {
  const std::size_t frame_count = frames.size() - warmup_frame_count;
  std::vector<double> times_ms(frames.size(), std::numeric_limits<double>::max());
  FrameDecoder decoder;
  PointCloud points;
  FormCost cost;
  for (int pass = 0; pass < pass_count; ++pass) {
    for (std::size_t index = 0; index < frames.size(); ++index) {
      FrameUnits units =
          make_frame_units(frames[index], index == 0 ? Form::Key : form, layer_limit);
      units.point_budget = 0;
      const double start_ms = get_cpu_time_ms();
      if (const Status status = decoder.decode(units, points); !status)
        throw std::runtime_error(status.error().message);
      times_ms[index] = std::min(times_ms[index], get_cpu_time_ms() - start_ms);
      if (pass + 1 < pass_count || index < warmup_frame_count) continue;
      cost.size += static_cast<double>(count_payload_bytes(units)) / frame_count;
      cost.decode_ms += times_ms[index] / frame_count;
    }
  }
  return cost;
}

}  // namespace

DeltaMeasurement measure_deltas(const SceneGenerator& scene, int frame_count, int layer_limit,
                                bool has_all_deltas) {
  CaptureEncoder live_encoder({.volume_m = scene.get_description().volume_m}, 1);
  FrameEncoder encoder({.cell_level = 4});
  DeltaMeasurement result;
  std::vector<FrameLayers> frames(warmup_frame_count + frame_count);
  for (int index = 0; index < std::ssize(frames); ++index) {
    const double time_s = index / benchmark_frame_rate_hz;
    const FrameParameters parameters{.capture_time = ClusterTime(from_seconds(time_s))};
    const std::vector<RigImage> images = scene.render_all_images(time_s);
    const auto add_layer = [&](SharedLayer layer) { frames[index].push_back(std::move(layer)); };
    const double start_ms = get_cpu_time_ms();
    const FusedFrame frame = live_encoder.fuse_images(images, parameters);
    const double fused_ms = get_cpu_time_ms();
    const Status status = has_all_deltas
                              ? encoder.encode(frame.voxels, frame.grid, parameters, add_layer)
                              : live_encoder.encode_frame(frame, parameters, add_layer);
    if (!status) throw std::runtime_error(status.error().message);
    if (index < warmup_frame_count) continue;
    result.encode_ms += (get_cpu_time_ms() - fused_ms) / frame_count;
    result.fusion_ms += (fused_ms - start_ms) / frame_count;
    result.voxel_count += static_cast<double>(frame.voxels.size()) / frame_count;
    for (const SharedLayer& layer : frames[index]) {
      if (layer->role.kind != LayerKind::Geometry || layer->layer_index >= layer_limit) continue;
      for (const EncodedSlice& slice : layer->slices) {
        const Bytes& payload =
            slice.delta_payload.empty() ? slice.key_payload : slice.delta_payload;
        result.delta_geometry_bytes += static_cast<double>(payload.size()) / frame_count;
      }
    }
  }
  const FormCost key = measure_form(frames, Form::Key, layer_limit);
  const FormCost delta = measure_form(frames, Form::Delta, layer_limit);
  result.key_bytes = key.size;
  result.key_decode_ms = key.decode_ms;
  result.delta_bytes = delta.size;
  result.delta_decode_ms = delta.decode_ms;
  return result;
}

}  // namespace voxcast
