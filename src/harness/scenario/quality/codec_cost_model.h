#pragma once

#include <algorithm>

#include "codec/frame_decoder.h"

// CPU times of fusion and the codec as functions of point counts, for one core of the reference
// machine (journal/quality-scoring.md). They read no clock, so one seed gives one simulation. The
// load test scales the decode time by what its decoding viewers measure.
namespace voxcast {

// Real decoders, modeled decoders and the operating points all get this many threads.
inline int count_decode_threads(int decoder_thread_count) {
  return std::min(decoder_thread_count, max_decode_thread_count);
}

// Returns how many times faster thread_count threads decode slice_count equal slices than one does.
// With one slice, that applies to upsampling only.
double get_slice_speedup(int slice_count, int thread_count);

// Returns the wall time. Ignores the payloads, which a viewer that does not decode discards.
Duration estimate_decode_time(const FrameUnits& frame, int thread_count = 1);

// The same on one thread, for some units whose get_decode_cost() is unit_cost, and for upsampling
// that adds added_point_count points. One part of each frame has its fixed cost.
double estimate_part_decode_time_s(double unit_cost, double added_point_count, bool has_frame_cost);

Duration estimate_fusion_time(std::size_t sample_count);

// Of this layer alone, with the delta forms that a live encoder computes.
Duration estimate_encode_time(const EncodedLayer& layer, bool key_only = false);

}  // namespace voxcast
