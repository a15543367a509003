#pragma once

#include "codec/ladder.h"
#include "harness/scenario/plan/view_path.h"
#include "harness/scenario/plan_from_text.h"
#include "harness/scenario/quality/content_catalog.h"
#include "harness/scenario/quality/point_index.h"

namespace voxcast {

// Two performers who stand 6 m apart, in frames of several slices. Both viewers are 1 m from one.
inline constexpr const char* sliced_stage_text = R"(
  scale.test.rigs_per_stage = 6
  scale.test.points_per_frame = 120000
  capture = {volume_m = [8, 8, 3], depth_noise_mm = 1, color_noise_levels = 2}
  scene = [{performer_count = 2, motion = 'static'}]
  cohorts = [{name = 'a', view.distance_m = 1, link.downlink_mbps = 200}]
)";

// Returns the units of the highest rung for the slices within 2 m of pose, if is_near is set, or
// for the others. The remaining slices stay on the last unsliced rung.
inline DecodedSlices select_fine_slices(const FrameLayers& layers, const HeadPose& pose,
                                        bool is_near) {
  const auto first_sliced = std::ranges::find_if(
      layers, [](const SharedLayer& layer) { return layer->slices.size() > 1; });
  SliceMask fine_slices = 0;
  for (std::size_t index = 0; index < (*first_sliced)->slices.size(); ++index) {
    if ((get_squared_distance((*first_sliced)->slices[index].bounds, pose.position) < 2 * 2) ==
        is_near)
      fine_slices |= get_slice_bit(index);
  }
  DecodedSlices slices = select_rung({layers.begin(), first_sliced}, max_layer_count);
  const DecodedSlices top_slices = select_rung(layers, max_layer_count);
  for (auto index = first_sliced - layers.begin(); index < max_layer_count; ++index)
    slices[index] = top_slices[index] & fine_slices;
  return slices;
}

}  // namespace voxcast
