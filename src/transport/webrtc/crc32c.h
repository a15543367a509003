#pragma once

#include "core/bytes.h"

namespace voxcast {

// The checksum of SCTP (RFC 9260, appendix A).
std::uint32_t compute_crc32c(ByteSpan bytes);

}  // namespace voxcast
