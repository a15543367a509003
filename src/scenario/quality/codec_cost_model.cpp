#include "scenario/quality/codec_cost_model.h"

#include "codec/frame_units.h"

namespace voxcast {
namespace {

// Least-squares fits of relative error over four scenes.
constexpr double decode_ns_per_frame = 41'000;
constexpr double decode_ns_per_unit = 2'100;
constexpr double decode_ns_per_output_point = 18;
constexpr double decode_ns_per_delta_point = 9.4;
// Fitted likewise, then scaled by the speedups in journal/capture-pipeline.md.
constexpr double fusion_ns_per_sample = 33;
constexpr double encode_ns_per_point = 20;

Duration from_nanoseconds(double nanoseconds) { return from_seconds(nanoseconds * 1e-9); }

}  // namespace

Duration estimate_decode_time(const FrameUnits& frame) {
  double time_ns = decode_ns_per_frame + decode_ns_per_output_point * get_max_point_count(frame);
  for (const FrameUnit& unit : frame.units) {
    time_ns += decode_ns_per_unit;
    if (unit.form == Form::Delta) time_ns += decode_ns_per_delta_point * unit.point_count;
  }
  return from_nanoseconds(time_ns);
}

Duration estimate_fusion_time(std::size_t sample_count) {
  return from_nanoseconds(fusion_ns_per_sample * sample_count);
}

Duration estimate_encode_time(const EncodedLayer& layer) {
  double time_ns = 0;
  for (const EncodedSlice& slice : layer.slices) {
    time_ns += encode_ns_per_point * slice.point_count;
  }
  return from_nanoseconds(time_ns);
}

}  // namespace voxcast
