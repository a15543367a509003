#pragma once

#include "codec/encoded_frame.h"

// CPU times of fusion and the codec as functions of point counts, for one core of the reference
// machine (journal/quality-scoring.md). They read no clock, so one seed gives one simulation. The
// load test scales the decode time by what its decoding viewers measure.
namespace voxcast {

// Ignores the payloads, which a viewer that does not decode discards.
Duration estimate_decode_time(const FrameUnits& frame);

Duration estimate_fusion_time(std::size_t sample_count);

// Of this layer alone, with the delta forms that a live encoder computes.
Duration estimate_encode_time(const EncodedLayer& layer, bool key_only = false);

}  // namespace voxcast
