#pragma once

#include <array>
#include <span>
#include <vector>

#include "calibration/rig_correction.h"

namespace voxcast {

// A rectangle of the floor, in meters: minimum x, minimum z, maximum x and maximum z.
using StageArea = std::array<float, 4>;

// Something that stands within the volume of the empty stage.
struct SetObject {
  StageArea area{};
  float height_m = 0;
  bool is_kept = false;
};

// Adds object, merged with those of objects that it touches and whose is_kept is the same.
void merge_set_object(SetObject object, std::vector<SetObject>& objects);

struct SeparatedSet {
  RigImage limits;  // Without the kept objects, and with the floor behind them.
  std::vector<SetObject> objects;
};

// Finds the objects in the limits of a BackgroundModel, and keeps what stands in kept_areas. The
// camera's pose may still be 5 cm and 2 degrees off.
SeparatedSet separate_set(const RigImage& limits, const RigCorrection& correction,
                          const std::array<double, 3>& volume_m,
                          std::span<const StageArea> kept_areas);

}  // namespace voxcast
