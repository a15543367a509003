#pragma once

#include <optional>
#include <vector>

#include "formats/splat_rasterizer.h"
#include "render/stage_picture.h"

namespace voxcast {

struct PictureOptions {
  int width = 1920, height = 1080;  // Even.
  std::optional<Color> background;  // Instead of the lit floor, as for a chroma key.
};

// Draws a stage in perspective, on the CPU.
class StageRenderer {
 public:
  explicit StageRenderer(const PictureOptions& options);

  // cloud is null for an empty stage. The result is valid until the next call.
  const ColorRaster& draw_picture(const StageCloud* cloud, const CameraView& view,
                                  const Executor& executor);

 private:
  std::optional<Color> background_;
  ColorRaster raster_;
  std::vector<Splat> splats_;
  SplatRasterizer rasterizer_;
};

}  // namespace voxcast
