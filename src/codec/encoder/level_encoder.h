#pragma once

#include "codec/color/track_predictor.h"

namespace voxcast::codec {

struct LevelTask {
  const TileCoefficients* targets;  // By tile.
  // With a bound, the RMS error of luma stays below 0.4 steps, even where that takes many bits.
  bool is_error_bounded;
  SymbolEncoder &key_encoder, &delta_encoder;
  Bytes& fast_payload;  // Empty without a fast form.
};

// Chooses the temporal modes and the values of level, for the least sum of squared error and
// weighted bits. Records its key form and, if it has a reference, its delta form. Writes its child
// colors unless they are null.
void encode_level(const TrackLevel& level, const LevelTask& task);

}  // namespace voxcast::codec
