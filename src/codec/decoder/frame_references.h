#pragma once

#include <array>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "codec/motion/motion_compensation.h"

namespace voxcast::codec {

// The color tracks of one decoded frame. It keeps its memory for the next.
class FrameReferences {
 public:
  // Forgets all tracks, and makes room for those of units.
  void start_frame(std::span<const FrameUnit> units);

  // Returns null unless start_frame got a track with the indices of unit. Thread-safe.
  TrackReference* find_track(const FrameUnit& unit);

 private:
  struct Entry {
    int layer_index = 0;  // 0 if the entry is unused.
    TrackReference reference;
  };

  // A slice's size changes little between frames, so its buffers rarely need to grow.
  std::array<std::vector<Entry>, max_slice_count> entries_by_slice_;
};

}  // namespace voxcast::codec
