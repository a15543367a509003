#pragma once

#include "codec/color/track_predictor.h"

namespace voxcast::codec {

// Decodes the tiles of level, in the delta form if it has a reference, and writes its child colors.
void decode_level(const TrackLevel& level, SymbolReader& reader);

}  // namespace voxcast::codec
