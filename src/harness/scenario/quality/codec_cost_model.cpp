#include "harness/scenario/quality/codec_cost_model.h"

#include "codec/frame_units.h"

namespace voxcast {
namespace {

constexpr double decode_ns_per_frame = 41'000;
constexpr double decode_ns_per_cost = 5;
// Fitted over four scenes, then scaled by the speedups in journal/capture-pipeline.md.
constexpr double fusion_ns_per_sample = 26;
constexpr double encode_ns_per_base_point = 300;
constexpr double encode_ns_per_point = 22;
constexpr double encode_ns_per_delta_point = 30;

Duration from_nanoseconds(double nanoseconds) { return from_seconds(nanoseconds * 1e-9); }

}  // namespace

double get_slice_speedup(int slice_count, int thread_count) {
  // Both are fitted in journal/decode-threads.md. Threads move data between their caches.
  constexpr double slice_time_ratio = 1.2, unsliced_speedup_per_thread = 0.5;
  if (thread_count == 1) return 1;
  if (slice_count <= 1) return 1 + unsliced_speedup_per_thread * (std::min(thread_count, 4) - 1);
  const int round_count = (slice_count + thread_count - 1) / thread_count;
  return slice_count / (slice_time_ratio * round_count);
}

// The unsliced units are serial, except those of tiles. Each slice is decoded and upsampled by one
// thread.
Duration estimate_decode_time(const FrameUnits& frame, int thread_count) {
  double cost = get_decode_cost(frame);
  if (thread_count > 1 && !frame.units.empty()) {
    double serial_cost = 0;
    for (const FrameUnit& unit : frame.units)
      serial_cost += unit.slice_count > 1 ? 0 : get_decode_cost(unit);
    int slice_count = frame.units.back().slice_count;
    for (const FrameUnits& tile : frame.tiles) slice_count += tile.units.back().slice_count;
    cost = serial_cost + (cost - serial_cost) / get_slice_speedup(slice_count, thread_count);
  }
  return from_nanoseconds(decode_ns_per_frame + decode_ns_per_cost * cost);
}

double estimate_part_decode_time_s(double unit_cost, double added_point_count,
                                   bool has_frame_cost) {
  static const double cost_per_added_point = [] {
    const FrameUnit unit{.point_count = 1000, .role = {.node_level = 1, .upsampling_depth = 1}};
    const FrameUnits frame{.units = {unit}};
    return (get_decode_cost(frame) - get_decode_cost(unit)) /
           (estimate_point_count(frame) - unit.point_count);
  }();
  return 1e-9 * ((has_frame_cost ? decode_ns_per_frame : 0) +
                 decode_ns_per_cost * (unit_cost + cost_per_added_point * added_point_count));
}

Duration estimate_fusion_time(std::size_t sample_count) {
  return from_nanoseconds(fusion_ns_per_sample * sample_count);
}

Duration estimate_encode_time(const EncodedLayer& layer, bool key_only) {
  double time_ns = 0;
  for (const EncodedSlice& slice : layer.slices) {
    time_ns += (layer.layer_index == 0 ? encode_ns_per_base_point : encode_ns_per_point) *
               slice.point_count;
    if (!key_only && !slice.delta_payload.empty())
      time_ns += encode_ns_per_delta_point * slice.point_count;
  }
  return from_nanoseconds(time_ns);
}

}  // namespace voxcast
