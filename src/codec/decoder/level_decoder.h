#pragma once

#include "codec/color/track_predictor.h"
#include "core/byte_reader.h"

namespace voxcast::codec {

// Decodes the tiles of level, in the delta form if it has a reference, and writes its child colors.
void decode_level(const TrackLevel& level, SymbolReader& reader);
// The same for the fast form.
void decode_fast_level(const TrackLevel& level, ByteReader& reader);

}  // namespace voxcast::codec
