#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "core/bytes.h"
#include "core/points.h"
#include "core/result.h"

namespace voxcast {

inline constexpr int max_png_dimension = 8192;

template <typename Pixel>
struct Raster {
  int width = 0, height = 0;
  std::vector<Pixel> pixels;  // Row-major, top row first.
  bool operator==(const Raster&) const = default;
};

using ColorRaster = Raster<Color>;
using DepthRaster = Raster<std::uint16_t>;

Result<Bytes> encode_png(const ColorRaster& raster);
Result<Bytes> encode_png(const DepthRaster& raster);

Result<ColorRaster> decode_color_png(ByteSpan contents);
// The file must be 16-bit grayscale. Values are returned as stored, whatever its gamma.
Result<DepthRaster> read_depth_png(const std::filesystem::path& path);

}  // namespace voxcast
