#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/bitstream/geometry_delta.h"
#include "codec/decoder/track_copy.h"
#include "codec/encoded_frame.h"
#include "codec/motion/motion_compensation.h"

namespace voxcast::codec {

// What the next frame's delta form may refer to. A unit leaves either geometry or the others.
struct UnitReference {
  GeometryReference geometry;
  TrackReference leaves;
  TrackCopy copy;
  // If not null, the previous frame's unit, which this one repeats. See take_repeated_units.
  UnitReference* repeated_unit = nullptr;
};

// The units above the base layer of one decoded frame. It keeps its memory for the next.
class FrameReferences {
 public:
  // Forgets all units, and makes room for those of units.
  void start_frame(std::span<const FrameUnit> units);

  // Takes the buffers of the previous frame's units that this frame repeats, which avoids copying
  // them. Call once the frame has decoded without an error.
  void take_repeated_units();

  // Returns null unless start_frame got a unit with the indices of unit. Thread-safe.
  UnitReference* find_unit(const FrameUnit& unit);

 private:
  struct Entry {
    int layer_index = 0;            // 0 if the entry is unused.
    std::size_t expected_size = 0;  // Of the samples of its leaves.
    UnitReference reference;
  };

  void release_buffers();

  // A slice's size changes little between frames, so its buffers rarely need to grow.
  std::array<std::vector<Entry>, max_slice_count> entries_by_slice_;
};

}  // namespace voxcast::codec
