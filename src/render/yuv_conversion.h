#pragma once

#include "codec/executor.h"
#include "formats/png.h"

namespace voxcast {

// Writes the planes Y, U and V of a raster of even size: 4:2:0, BT.709, limited range. ffmpeg's own
// conversion takes more CPU, and twice the bytes in the pipe (journal/video-rendering.md).
void convert_to_yuv(const ColorRaster& raster, Bytes& planes, const Executor& executor);

}  // namespace voxcast
