#pragma once

#include "codec/encoded_frame.h"
#include "core/byte_reader.h"

// A payload is a checksum, then the frame header if it is the base layer's, then the unit's body.
namespace voxcast::codec {

using Checksum = std::uint32_t;

// The checksums of the base layers that a unit depends on; 0 for the base layer itself.
struct ChecksumChain {
  Checksum frame = 0;
  Checksum reference = 0;
};

// Covers the payload after the checksum, the unit's other fields and chain, so that a unit fails
// the check in any other frame, layer or slice, and with any other reference.
Checksum compute_unit_checksum(const FrameUnit& unit, ChecksumChain chain);

inline Checksum read_stored_checksum(ByteSpan payload) {
  return ByteReader(payload).read<Checksum>();
}

}  // namespace voxcast::codec
