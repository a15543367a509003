#include "formats/color_image.h"

#include <algorithm>

#include <fmt/core.h>

#include "formats/jpeg.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

// Each output pixel is the mean of the input pixels that it covers, or else the one that covers it.
ColorRaster resample_raster(const ColorRaster& input, int width, int height) {
  const auto get_input_range = [](int index, int input_size, int output_size) {
    const int begin = index * input_size / output_size;
    return std::pair(begin, std::max(begin + 1, (index + 1) * input_size / output_size));
  };
  ColorRaster output{width, height};
  for (int row = 0; row < height; ++row) {
    const auto [top, bottom] = get_input_range(row, input.height, height);
    for (int column = 0; column < width; ++column) {
      const auto [left, right] = get_input_range(column, input.width, width);
      const std::uint64_t count = (bottom - top) * (right - left);
      std::uint64_t red = count / 2, green = count / 2, blue = count / 2;
      for (int y = top; y < bottom; ++y) {
        for (const Color& color :
             std::span(input.pixels).subspan(y * input.width + left, right - left)) {
          red += color.red;
          green += color.green;
          blue += color.blue;
        }
      }
      output.pixels.emplace_back(red / count, green / count, blue / count);
    }
  }
  return output;
}

}  // namespace

Result<ColorRaster> read_color_image(const std::filesystem::path& path, int width, int height) {
  const Result<Bytes> contents = read_file(path);
  VOXCAST_RETURN_IF_ERROR(contents);
  const bool is_jpeg = as_string_view(*contents).starts_with("\xff\xd8");
  Result<ColorRaster> raster = is_jpeg ? decode_jpeg(*contents) : decode_color_png(*contents);
  if (!raster)
    return make_error(raster.error().code, path.string() + ": " + raster.error().message);
  if (raster->width == width && raster->height == height) return raster;
  if (std::abs(raster->width * height - raster->height * width) >= std::max(raster->width, width)) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("{} is {}x{} pixels, which is not the aspect ratio of the {}x{} "
                                  "depth image; align the two",
                                  path.string(), raster->width, raster->height, width, height));
  }
  return resample_raster(*raster, width, height);
}

}  // namespace voxcast
