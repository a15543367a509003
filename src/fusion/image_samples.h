#pragma once

#include "core/rig_image.h"
#include "fusion/stage_grid.h"

namespace voxcast::fusion {

// How far a sample's own image vouches for it.
enum class Support : std::uint8_t {
  Isolated,   // An outlier, or an object of one pixel.
  Connected,  // An adjacent pixel has a similar depth.
  Finished,   // Part of a point cloud that fusion must not filter.
};

struct PackedSample {
  std::int32_t position;  // See fraction_bit_count.
  Color color;
  Support support;
};

// One thread's workspace: the samples of one image on the stage's grid.
struct ImageSamples {
  void assign_image(const RigImage& image, const StageGrid& grid);
  // Appends the voxel of every stride-th sample, unless it is isolated or outside the grid.
  void append_subsample(std::size_t stride, std::vector<Voxel>& output) const;

  std::size_t sample_count = 0, outside_count = 0;
  // The arrays are padded. A sample belongs to the bricks from its first to its last on each axis;
  // both are no_brick if it is outside the grid.
  std::vector<PackedSample> samples;
  std::vector<BrickKey> first_bricks, last_bricks;
  // The start of each range of samples that belong to the same bricks, followed by sample_count.
  std::vector<std::int32_t> range_starts;
  std::size_t range_count = 0;

  // The image, padded: pixels (column and row, 16 bits each) and depths start at index 1.
  std::vector<std::uint32_t> pixels;
  std::vector<std::uint16_t> depths;
  std::vector<Color> colors;
};

}  // namespace voxcast::fusion
