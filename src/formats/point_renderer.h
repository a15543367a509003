#pragma once

#include <span>

#include "core/points.h"
#include "formats/png.h"

namespace voxcast {

struct PointRenderOptions {
  int width = 960, height = 720;
  float voxel_size = 0.004F;  // Edge of a point whose size_log2 is 0, in the points' units.
  float azimuth_degrees = 0;  // 0 looks from the audience (+z), 90 from +x.
  float elevation_degrees = 8;
  Color background = {18, 18, 26};
};

// Draws points as smooth surfaces in an orthographic view, scaled so that they fill the picture.
ColorRaster render_points(std::span<const Point> points, const PointRenderOptions& options = {});

}  // namespace voxcast
