#include "harness/scenario/link/capacity_trace.h"

#include <algorithm>
#include <array>
#include <sstream>

#include <fmt/core.h>
#include <lzma.h>

#include "formats/text_lines.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr std::size_t max_trace_size = 1 << 30;  // Over four hours at 80 Mbit/s.

Result<std::string> decompress_xz(ByteSpan input) {
  lzma_stream stream = LZMA_STREAM_INIT;
  lzma_ret status = lzma_stream_decoder(&stream, max_trace_size, LZMA_CONCATENATED);
  stream.next_in = input.data();
  stream.avail_in = input.size();
  std::string text;
  std::array<std::uint8_t, 1 << 16> buffer;
  while (status == LZMA_OK && text.size() < max_trace_size) {
    stream.next_out = buffer.data();
    stream.avail_out = buffer.size();
    status = lzma_code(&stream, LZMA_FINISH);
    text.append(buffer.begin(), buffer.end() - stream.avail_out);
  }
  lzma_end(&stream);
  if (status == LZMA_STREAM_END) return text;
  return make_error(
      ErrorCode::InvalidInput,
      fmt::format("expected a complete xz stream of at most {} bytes", max_trace_size));
}

}  // namespace

Result<CapacityTrace> CapacityTrace::parse_text(std::string_view text) {
  CapacityTrace trace;
  std::istringstream input{std::string(remove_byte_order_mark(text))};
  std::int64_t last_time_ms = 0;
  while (!(input >> std::ws).eof()) {
    std::int64_t time_ms = 0;
    if (!(input >> time_ms) || time_ms < last_time_ms || time_ms > UINT32_MAX) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("trace entry {}: expected an integer time of at least {} ms",
                                    trace.times_ms_.size() + 1, last_time_ms));
    }
    trace.times_ms_.push_back(last_time_ms = time_ms);
  }
  if (last_time_ms == 0) return make_error(ErrorCode::InvalidInput, "trace has no time above 0 ms");
  return trace;
}

Result<CapacityTrace> CapacityTrace::load_file(const std::string& path) {
  Result<std::string> text = read_text_file(path);
  if (text && path.ends_with(".xz")) text = decompress_xz(as_byte_span(*text));
  VOXCAST_RETURN_IF_ERROR(text);
  return parse_text(*text);
}

std::int64_t CapacityTrace::count_opportunities_before(Duration time) const {
  const std::int64_t last_ms = std::chrono::ceil<std::chrono::milliseconds>(time).count() - 1;
  if (last_ms < 0) return 0;
  const std::int64_t period_ms = times_ms_.back();
  return last_ms / period_ms * std::ssize(times_ms_) +
         (std::ranges::upper_bound(times_ms_, last_ms % period_ms) - times_ms_.begin());
}

Duration CapacityTrace::get_opportunity_time(std::int64_t index) const {
  const std::int64_t count = std::ssize(times_ms_);
  return index / count * get_period() + std::chrono::milliseconds(times_ms_[index % count]);
}

}  // namespace voxcast
