#pragma once

#include <span>

#include "codec/executor.h"
#include "formats/png.h"
#include "render/pinhole_view.h"

namespace voxcast {

// Fills raster, whose size is even, with a dark hall, a pool of light on its floor, and the soft
// shadows of points.
void paint_floor(std::span<const Point> points, float point_edge_m, const PinholeView& view,
                 ColorRaster& raster, const Executor& executor);

}  // namespace voxcast
