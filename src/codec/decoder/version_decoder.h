#pragma once

#include <memory>
#include <span>
#include <string>

#include "codec/encoded_frame.h"
#include "codec/executor.h"
#include "codec/frame_parts.h"
#include "core/byte_reader.h"
#include "core/points.h"
#include "core/result.h"

namespace voxcast::codec {

// Decodes the frames of one bitstream version. FrameDecoder has checked that their units are in
// order, decodable and match their checksums.
class VersionDecoder {
 public:
  virtual ~VersionDecoder() = default;
  // Removes the points that it writes from the start of output. An error keeps the reference.
  virtual Status decode(const FrameUnits& frame, std::span<Point>& output,
                        const Executor& executor) = 0;
  // Appends to output.runs. By default, part 0 is the whole frame.
  virtual Status decode_part(const FrameUnits& frame, FramePart part, DecodedPart& output);
};

std::unique_ptr<VersionDecoder> make_version1_decoder();
// For versions 2 and 3, which differ only in how they describe their slices.
std::unique_ptr<VersionDecoder> make_sliced_decoder();

inline Error make_unit_error(ErrorCode code, const FrameUnit& unit, const char* problem) {
  return make_error(code, "layer " + std::to_string(unit.layer_index) + ", slice " +
                              std::to_string(unit.slice_index) + ": " + problem);
}

inline Error make_invalid_payload_error(const FrameUnit& unit) {
  return make_unit_error(ErrorCode::Corrupt, unit, "the payload is invalid");
}

inline Status check_output_capacity(std::size_t point_count, std::size_t capacity) {
  if (point_count <= capacity) return {};
  return make_error(ErrorCode::LimitExceeded, "point_count " + std::to_string(point_count) +
                                                  " exceeds the " + std::to_string(capacity) +
                                                  " points left in the output");
}

inline Status check_output_capacity(std::size_t point_count, std::span<const Point> output) {
  return check_output_capacity(point_count, output.size());
}

// A tile without layer 1 has no slices, and the streams below it are displayed instead.
inline bool is_tile_displayed(const FrameUnits& tile) { return tile.units.size() > 1; }

}  // namespace voxcast::codec
