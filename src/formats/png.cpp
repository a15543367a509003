#include "formats/png.h"

#include <algorithm>
#include <csetjmp>
#include <string>

#include <fmt/core.h>
#include <png.h>

#include "core/byte_reader.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

template <typename Pixel>
Result<Bytes> encode_raster(const Raster<Pixel>& raster, png_uint_32 format) {
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(raster.width),
                  .height = static_cast<png_uint_32>(raster.height),
                  .format = format,
                  .flags = PNG_IMAGE_FLAG_FAST};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  Bytes contents(size);
  if (!png_image_write_to_memory(&image, contents.data(), &size, 0, raster.pixels.data(), 0,
                                 nullptr)) {
    return make_error(
        ErrorCode::InvalidInput,
        fmt::format("cannot encode a {}x{} PNG: {}", raster.width, raster.height, image.message));
  }
  contents.resize(size);
  return contents;
}

// Uses libpng's full API, because the simplified one applies gamma correction to 16-bit values.
class PngDecoder {
 public:
  explicit PngDecoder(ByteSpan contents) : reader_(contents) {
    png_set_read_fn(png_, &reader_, read_input);
    png_set_user_limits(png_, max_png_dimension, max_png_dimension);
  }
  PngDecoder(const PngDecoder&) = delete;
  ~PngDecoder() { png_destroy_read_struct(&png_, &info_, nullptr); }

  // libpng reports an error by longjmp, so no local variable here may have a destructor.
  template <typename Pixel>
  bool decode_raster(Raster<Pixel>& raster) {
    if (setjmp(png_jmpbuf(png_))) return false;
    png_read_info(png_, info_);
    set_output_format(raster);
    const int pass_count = png_set_interlace_handling(png_);
    png_read_update_info(png_, info_);
    raster.width = static_cast<int>(png_get_image_width(png_, info_));
    raster.height = static_cast<int>(png_get_image_height(png_, info_));
    raster.pixels.resize(static_cast<std::size_t>(raster.width) * raster.height);
    for (int row = 0; row < pass_count * raster.height; ++row) {
      Pixel* pixels = &raster.pixels[row % raster.height * raster.width];
      png_read_row(png_, reinterpret_cast<png_bytep>(pixels), nullptr);
    }
    png_read_end(png_, nullptr);
    return true;
  }

  const std::string& get_error_message() const { return error_message_; }

 private:
  void set_output_format(const ColorRaster&) {
    png_set_expand(png_);
    png_set_scale_16(png_);
    png_set_strip_alpha(png_);
    png_set_gray_to_rgb(png_);
  }

  void set_output_format(const DepthRaster&) {
    if (png_get_color_type(png_, info_) != PNG_COLOR_TYPE_GRAY ||
        png_get_bit_depth(png_, info_) != 16) {
      png_error(png_, "a depth image must be 16-bit grayscale");
    }
    png_set_swap(png_);
  }

  static void read_input(png_structp png, png_bytep output, std::size_t size) {
    const ByteSpan bytes = static_cast<ByteReader*>(png_get_io_ptr(png))->read_bytes(size);
    if (bytes.size() != size) png_error(png, "the PNG file is truncated");
    std::ranges::copy(bytes, output);
  }

  static void handle_error(png_structp png, const char* message) {
    *static_cast<std::string*>(png_get_error_ptr(png)) = message;
    png_longjmp(png, 1);
  }

  ByteReader reader_;
  std::string error_message_;
  png_structp png_ = png_create_read_struct(PNG_LIBPNG_VER_STRING, &error_message_, handle_error,
                                            [](png_structp, const char*) {});
  png_infop info_ = png_create_info_struct(png_);
};

template <typename Pixel>
Result<Raster<Pixel>> decode_png(ByteSpan contents) {
  PngDecoder decoder(contents);
  Raster<Pixel> raster;
  if (!decoder.decode_raster(raster)) {
    return make_error(ErrorCode::InvalidInput, decoder.get_error_message());
  }
  return raster;
}

}  // namespace

Result<Bytes> encode_png(const ColorRaster& raster) {
  return encode_raster(raster, PNG_FORMAT_RGB);
}

Result<Bytes> encode_png(const DepthRaster& raster) {
  return encode_raster(raster, PNG_FORMAT_LINEAR_Y);
}

Result<ColorRaster> decode_color_png(ByteSpan contents) { return decode_png<Color>(contents); }

Result<DepthRaster> read_depth_png(const std::filesystem::path& path) {
  const Result<Bytes> contents = read_file(path);
  VOXCAST_RETURN_IF_ERROR(contents);
  Result<DepthRaster> raster = decode_png<std::uint16_t>(*contents);
  if (!raster)
    return make_error(raster.error().code, path.string() + ": " + raster.error().message);
  return raster;
}

}  // namespace voxcast
