#pragma once

#include <functional>

#include "core/result.h"
#include "harness/scenario/quality/view/view_measurement.h"
#include "scene/scene_generator.h"

namespace voxcast {

// Returns up to 100,000 noise-free samples of the surfaces that rig_indices see in the volume.
PointCloud select_view_samples(const SceneGenerator& scene, double scene_time_s,
                               std::span<const int> rig_indices);

// Returns the slice that codes a position, as any number that is the same for one slice.
using SliceFinder = std::function<int(const std::array<float, 3>&)>;

// Sets the patches, the faces and the omitted errors of measurement from select_view_samples(), and
// returns the samples of each patch.
std::vector<PointCloud> make_patches(const SceneGenerator& scene, double scene_time_s,
                                     std::span<const int> rig_indices,
                                     const SliceFinder& find_slice, ViewMeasurement& measurement);

// Adds the rungs of layers to measurement, with room for the errors of each upsampling depth.
// Returns the levels: pairs of the highest layer and the depth.
std::vector<std::pair<int, int>> add_rungs(std::span<const SharedLayer> layers,
                                           ViewMeasurement& measurement);

std::vector<PatchError> compare_points(std::span<const PointCloud> patch_samples,
                                       std::span<const Point> decoded);

// Decodes every level of layers, in parallel, and compares it with select_view_samples().
Result<ViewMeasurement> measure_view_errors(std::span<const SharedLayer> layers,
                                            const SceneGenerator& scene, double scene_time_s,
                                            std::span<const int> rig_indices);

}  // namespace voxcast
