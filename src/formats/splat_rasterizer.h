#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "codec/executor.h"
#include "formats/png.h"

namespace voxcast {

// A point in a picture.
struct Splat {
  float column, row, edge_px;  // An edge that is not positive draws nothing.
  float depth, edge_depth;     // In any one unit; the depth grows away from the viewer.
  Color color;
};

// Draws points as smooth surfaces. The result does not depend on the executor.
class SplatRasterizer {
 public:
  // In edges of a point's cube. Opaque discs also cover a missing neighbor.
  static constexpr float opaque_radius = 1.02F;

  // The pixels of raster are the background.
  void draw_splats(std::span<const Splat> splats, ColorRaster& raster,
                   const Executor& executor = {});

 private:
  // For each range of the splats and each square of the picture, the indexes of those that touch
  // it.
  std::vector<std::vector<std::uint32_t>> bins_;
};

}  // namespace voxcast
