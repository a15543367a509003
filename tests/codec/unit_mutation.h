#pragma once

#include <cstring>

#include "codec/bitstream/unit_checksum.h"

namespace voxcast {

// A copy of a frame's units that can be damaged and still pass the checksums, so that the damage
// reaches the parsers.
struct MutableFrame {
  explicit MutableFrame(FrameUnits original) : frame(std::move(original)) {
    for (const FrameUnit& unit : frame.units)
      payloads.emplace_back(unit.payload.begin(), unit.payload.end());
  }

  const FrameUnits& recompute_checksums(const FrameUnits& reference) {
    codec::ChecksumChain chain{.reference =
                                   codec::read_stored_checksum(reference.units[0].payload)};
    for (std::size_t index = 0; index < payloads.size(); ++index) {
      frame.units[index].payload = payloads[index];
      if (payloads[index].size() < sizeof(codec::Checksum)) continue;
      const codec::Checksum checksum = codec::compute_unit_checksum(frame.units[index], chain);
      std::memcpy(payloads[index].data(), &checksum, sizeof(checksum));
      if (index == 0) chain.frame = checksum;
    }
    return frame;
  }

  FrameUnits frame;
  std::vector<Bytes> payloads;
};

}  // namespace voxcast
