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

Duration estimate_decode_time(const FrameUnits& frame) {
  return from_nanoseconds(decode_ns_per_frame + decode_ns_per_cost * get_decode_cost(frame));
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
