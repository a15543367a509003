#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/rig_image.h"
#include "core/time.h"

namespace voxcast {

// A box of unlimited height: x and z in stage coordinates. An edge may be infinite. The default is
// empty.
struct FloorArea {
  std::array<float, 2> min_m{}, max_m{};
  bool operator==(const FloorArea&) const = default;
};

// What the encoder of a tile asks of a rig, for the images captured from start_time on.
struct ImageCrop {
  ClusterTime start_time;
  FloorArea area;
  bool operator==(const ImageCrop&) const = default;
};

inline constexpr std::size_t max_image_crop_count = 8;

// Returns the last crop that has started by capture_time, or else the first. crops is not empty,
// and is sorted by start_time.
const ImageCrop& select_crop(std::span<const ImageCrop> crops, ClusterTime capture_time);

// Divides an image among the encoders of a stage's tiles. Each sample is unprojected once for up to
// 64 areas.
class ImageCropper {
 public:
  // Returns one image for each area, valid until the next call. It has every sample within the
  // area, and may have those up to a thousandth of the span of all finite edges beyond it.
  std::span<const RigImage> crop_image(const RigImage& image, std::span<const FloorArea> areas);

 private:
  using AreaMask = std::uint64_t;
  static constexpr int bin_count = 2048;

  // Maps a coordinate to the areas whose range on one axis holds it.
  struct AxisTable {
    void assign_areas(std::span<const FloorArea> areas, int axis);
    float origin_m = 0, bins_per_meter = 0;
    std::array<AreaMask, bin_count> masks;
  };

  void compute_bins(const RigImage& image);
  void copy_samples(const RigImage& image, std::span<RigImage> outputs) const;

  std::array<AxisTable, 2> tables_;
  std::array<std::vector<std::uint16_t>, 2> bins_;  // By axis, then by sample.
  std::vector<RigImage> outputs_;
};

}  // namespace voxcast
