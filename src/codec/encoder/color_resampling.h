#pragma once

#include <span>

#include "codec/motion/node_locator.h"
#include "codec/octree/node_tree.h"

namespace voxcast::codec {

class ColorResampler {
 public:
  // Gives each of nodes the mean color of the nearest source nodes of the same level, unless none
  // of them touches it at a face or an edge.
  void resample_colors(std::span<const Position> source_positions, const ColorVector* source_colors,
                       TreeLevel& nodes);

 private:
  NodeLocator locator_;
  AlignedBuffer<std::uint32_t> pending_nodes_;
};

}  // namespace voxcast::codec
