#include "render/yuv_conversion.h"

namespace voxcast {

// The weights are in units of 1/256 for luma, and 1/1024 for chroma.
void convert_to_yuv(const ColorRaster& raster, Bytes& planes, const Executor& executor) {
  const auto width = static_cast<std::size_t>(raster.width);
  const std::size_t pixel_count = raster.pixels.size();
  planes.resize(pixel_count * 3 / 2);
  executor.process_items(raster.height / 2, [&](int, int pair_index) {
    const Color* const __restrict colors = &raster.pixels[2 * width * pair_index];
    std::uint8_t* const __restrict lumas = &planes[2 * width * pair_index];
    std::uint8_t* const __restrict blues = &planes[pixel_count + width / 2 * pair_index];
    std::uint8_t* const __restrict reds = blues + pixel_count / 4;
    for (std::size_t index = 0; index < width / 2; ++index) {
      int red = 0, green = 0, blue = 0;
      for (const std::size_t pixel_index :
           {2 * index, 2 * index + 1, width + 2 * index, width + 2 * index + 1}) {
        const Color color = colors[pixel_index];
        lumas[pixel_index] =
            (47 * color.red + 157 * color.green + 16 * color.blue + (16 << 8) + 100) >> 8;
        red += color.red;
        green += color.green;
        blue += color.blue;
      }
      blues[index] = (450 * blue - 103 * red - 347 * green + (257 << 11)) >> 12;
      reds[index] = (450 * red - 409 * green - 41 * blue + (257 << 11)) >> 12;
    }
  });
}

}  // namespace voxcast
