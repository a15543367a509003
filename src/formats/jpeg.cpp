#include "formats/jpeg.h"

#include <algorithm>
#include <csetjmp>
#include <cstdio>

#include <fmt/format.h>
#include <jpeglib.h>

#include <jerror.h>

namespace voxcast {
namespace {

// Each scan of a progressive image takes a pass over all pixels.
constexpr int max_scan_count = 500;
// The pixels are complete despite these.
constexpr int harmless_warnings[] = {JWRN_EXTRANEOUS_DATA, JWRN_JFIF_MAJOR, JWRN_NOT_SEQUENTIAL,
                                     JWRN_ADOBE_XFORM};

// libjpeg reports errors by longjmp, so the frames that it skips must own nothing.
class JpegDecoder {
 public:
  JpegDecoder() {
    state_.err = jpeg_std_error(&error_manager_);
    state_.client_data = this;
    error_manager_.error_exit = handle_error;
    error_manager_.emit_message = handle_message;
    jpeg_create_decompress(&state_);
    state_.progress = &progress_manager_;
  }
  JpegDecoder(const JpegDecoder&) = delete;
  ~JpegDecoder() { jpeg_destroy_decompress(&state_); }

  Status decode_image(ByteSpan contents, ColorRaster& raster) {
    if (setjmp(error_target_) != 0) return make_error(ErrorCode::InvalidInput, error_message_);
    jpeg_mem_src(&state_, contents.data(), contents.size());
    jpeg_read_header(&state_, TRUE);
    raster.width = static_cast<int>(state_.image_width);
    raster.height = static_cast<int>(state_.image_height);
    if (std::max(raster.width, raster.height) > max_png_dimension) {
      return make_error(ErrorCode::LimitExceeded,
                        fmt::format("{}x{} pixels exceed the limit of {} a side", raster.width,
                                    raster.height, max_png_dimension));
    }
    raster.pixels.resize(static_cast<std::size_t>(raster.width) * raster.height);
    state_.out_color_space = JCS_EXT_RGB;
    jpeg_start_decompress(&state_);
    while (state_.output_scanline < state_.output_height) {
      auto* row = reinterpret_cast<JSAMPROW>(&raster.pixels[state_.output_scanline * raster.width]);
      jpeg_read_scanlines(&state_, &row, 1);
    }
    jpeg_finish_decompress(&state_);
    return {};
  }

 private:
  static void handle_error(j_common_ptr state) {
    auto& decoder = *static_cast<JpegDecoder*>(state->client_data);
    state->err->format_message(state, decoder.error_message_);
    std::longjmp(decoder.error_target_, 1);
  }

  // A negative level is a warning.
  static void handle_message(j_common_ptr state, int level) {
    if (level < 0 && std::ranges::count(harmless_warnings, state->err->msg_code) == 0)
      handle_error(state);
  }

  static void check_scan_count(j_common_ptr state) {
    auto& decoder = *static_cast<JpegDecoder*>(state->client_data);
    if (decoder.state_.input_scan_number <= max_scan_count) return;
    *fmt::format_to(decoder.error_message_, "the image has over {} scans", max_scan_count) = '\0';
    std::longjmp(decoder.error_target_, 1);
  }

  jpeg_decompress_struct state_{};
  jpeg_error_mgr error_manager_{};
  jpeg_progress_mgr progress_manager_{check_scan_count};
  std::jmp_buf error_target_{};
  char error_message_[JMSG_LENGTH_MAX]{};
};

}  // namespace

Result<ColorRaster> decode_jpeg(ByteSpan contents) {
  ColorRaster raster;
  VOXCAST_RETURN_IF_ERROR(JpegDecoder().decode_image(contents, raster));
  return raster;
}

}  // namespace voxcast
