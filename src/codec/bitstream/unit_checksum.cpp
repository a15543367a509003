#include "codec/bitstream/unit_checksum.h"

#ifndef XXH_INLINE_ALL
#define XXH_INLINE_ALL
#endif
#include <xxhash.h>

#include "codec/ladder.h"

namespace voxcast::codec {

Checksum compute_unit_checksum(const FrameUnit& unit, ChecksumChain chain) {
  const bool is_delta = unit.form == Form::Delta;
  const auto reference_slices =
      static_cast<std::uint32_t>(unit.reference_slices ^ unit.reference_slices >> 32);
  const std::uint32_t fields[] = {chain.frame,
                                  unit.layer_index,
                                  unit.slice_index,
                                  unit.point_count,
                                  static_cast<std::uint32_t>(unit.form),
                                  is_delta ? chain.reference : 0,
                                  is_delta ? reference_slices : 0U};
  // The role of every layer of version 1 packs to 0.
  const std::uint32_t seed = XXH32(fields, sizeof(fields), pack_layer_role(unit.role));
  const ByteSpan body = unit.payload.subspan(sizeof(Checksum));
  return XXH32(body.data(), body.size(), seed);
}

}  // namespace voxcast::codec
