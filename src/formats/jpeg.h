#pragma once

#include "formats/png.h"

namespace voxcast {

// contents may be untrusted. Fails if image data is missing or corrupt; padding is ignored.
Result<ColorRaster> decode_jpeg(ByteSpan contents);

}  // namespace voxcast
