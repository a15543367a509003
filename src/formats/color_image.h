#pragma once

#include "formats/png.h"

namespace voxcast {

// Reads a PNG or JPEG file, whatever its name, and resamples it to width x height. Its aspect ratio
// must be the same, since the two images could not have one field of view otherwise.
Result<ColorRaster> read_color_image(const std::filesystem::path& path, int width, int height);

}  // namespace voxcast
