#include "scene/scene_description.h"

namespace voxcast {

// Segments start on bars of the generated music. The show has no strobe, which can cause seizures.
SceneDescription make_demo_scene(std::uint64_t seed, int performer_count, double set_area_m2) {
  SceneDescription scene = {
      .seed = seed,
      .segments = {{.at_s = 0, .motion = Motion::Dance},
                   {.at_s = 16, .motion = Motion::Walk},
                   {.at_s = 24, .motion = Motion::Sway, .lighting = Lighting::ColorFade},
                   {.at_s = 32,
                    .motion = Motion::Dance,
                    .performer_count = 3,
                    .lighting = Lighting::MovingSpotlights,
                    .scene_cut = true},
                   {.at_s = 48,
                    .motion = Motion::SpinWithCloth,
                    .scene_cut = true,
                    .particle_fraction = 0.03},
                   {.at_s = 56, .motion = Motion::Dance, .particle_fraction = 0.03}},
      .loop_duration_s = 64,
      .has_printed_fabric = true};
  for (SceneSegment& segment : scene.segments) {
    if (performer_count > 0) segment.performer_count = performer_count;
    segment.set_area_m2 = set_area_m2;
    // Walkers would pass through the set.
    if (set_area_m2 > 0 && segment.motion == Motion::Walk) segment.motion = Motion::Sway;
  }
  return scene;
}

}  // namespace voxcast
