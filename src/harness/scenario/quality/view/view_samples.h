#pragma once

#include "core/result.h"
#include "harness/scenario/quality/view/view_measurement.h"
#include "scene/scene_generator.h"

namespace voxcast {

// Returns up to 100,000 noise-free samples of the surfaces that rig_indices see in the volume.
PointCloud select_view_samples(const SceneGenerator& scene, double scene_time_s,
                               std::span<const int> rig_indices);

// Decodes every level of layers, in parallel, and compares it with select_view_samples().
Result<ViewMeasurement> measure_view_errors(std::span<const SharedLayer> layers,
                                            const SceneGenerator& scene, double scene_time_s,
                                            std::span<const int> rig_indices);

}  // namespace voxcast
