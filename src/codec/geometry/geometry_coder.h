#pragma once

#include <cstdint>
#include <vector>

#include "codec/geometry/network_inputs.h"
#include "core/bytes.h"

namespace voxcast::codec {

inline constexpr std::size_t coder_lane_count = 8;

// A step of LaneRangeEncoder in which some lanes moved by a word.
struct RangeShift {
  std::uint32_t increments[coder_lane_count];
  std::uint32_t lane_bits;
};

// Codes the occupancy of nodes losslessly: an integer network gives the probability of each child
// to binary range coders in SIMD lanes. Each call makes an independent stream, with about 3 bytes
// of overhead for each lane. An instance holds scratch memory for one thread.
class GeometryCoder {
 public:
  // Appends the stream for the nonzero occupancy of each of nodes.positions to output. The stream
  // does not record its own size.
  void encode_occupancy(const LevelNodes& nodes, const std::uint8_t* occupancy, Bytes& output);

  // Returns false if input does not have the size of the stream for the decoded occupancy. Every
  // node gets a nonzero occupancy, even if input is damaged.
  [[nodiscard]] bool decode_occupancy(const LevelNodes& nodes, ByteSpan input,
                                      std::uint8_t* occupancy);

  // Reads the networks that it has decoded with since the last call into the calling thread's
  // cache. Returns false if there are none.
  bool load_recent_networks();

 private:
  int choose_model(std::size_t node_count) const;

  PlaneSweep sweep_;
  // For encoding, in the order of the sweep.
  AlignedBuffer<CoderInputs::Context> contexts_;
  AlignedBuffer<std::uint8_t> occupancy_;
  std::vector<std::size_t> plane_sizes_;
  std::vector<RangeShift> range_shifts_;
  AlignedBuffer<std::uint8_t> padded_input_;
  unsigned recent_models_ = 0;  // One bit for each model index.
};

}  // namespace voxcast::codec
