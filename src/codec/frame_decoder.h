#pragma once

#include <memory>
#include <optional>
#include <span>

#include "codec/encoded_frame.h"
#include "codec/executor.h"
#include "codec/frame_parts.h"
#include "codec/frame_units.h"
#include "codec/limits.h"
#include "core/points.h"
#include "core/result.h"

namespace voxcast {

// Each thread has its own working memory. With more, 500,000 points could take over 96 MiB.
inline constexpr int max_decode_thread_count = 6;

// Decodes frames of any streams, in any valid mix of forms, prefixes and depths per slice, and
// keeps the frame decoded last as the reference for delta forms. It allocates only when a frame is
// larger than those before it. Any input is safe.
class FrameDecoder {
 public:
  FrameDecoder();
  // For decode_part only. part.count is at most max_decode_thread_count.
  explicit FrameDecoder(FramePart part);
  FrameDecoder(FrameDecoder&&) noexcept;
  FrameDecoder& operator=(FrameDecoder&&) noexcept;
  ~FrameDecoder();

  // Writes at most get_max_point_count(frame) points to output and returns their count. Errors:
  //   NotFound       a unit lacks its lower layer or its reference (see is_unit_decodable)
  //   LimitExceeded  output is too small
  //   Corrupt        a payload is damaged, or belongs to another frame, slice or reference
  //   InvalidInput   frame.tiles has too many tiles, or a stream id twice
  // After an error, output is unspecified and the reference is unchanged. The points and the
  // error do not depend on executor, which may differ from frame to frame.
  Result<std::size_t> decode(const FrameUnits& frame, std::span<Point> output,
                             const Executor& executor = {});

  // The same, resizing output to the point count.
  Status decode(const FrameUnits& frame, PointCloud& output, const Executor& executor = {});

  // Decodes this decoder's part; see codec/frame_parts.h. The decoders of all parts must get the
  // same frames. One may succeed where another fails.
  Status decode_part(const FrameUnits& frame, DecodedPart& output);

  // The frame decoded last; no slices before the first.
  const DecodedUnits& get_reference() const;
  // The same for one of its tiles; no slices if it had none with stream_id.
  DecodedUnits get_tile_reference(StreamId stream_id) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Reads the tile from the payload of its layer 0. Returns nothing for a frame of a whole stage.
Result<std::optional<Tile>> read_tile(ByteSpan base_layer_payload);

// Fails with Corrupt for a version that FrameDecoder does not read.
Result<int> read_bitstream_version(ByteSpan base_layer_payload);

// Reads the voxel grid from a base layer's payload. A decoded point stands for a cube with an edge
// of voxel_size * 2^size_log2.
Result<VoxelGrid> read_voxel_grid(ByteSpan base_layer_payload);

}  // namespace voxcast
