#include "scene/head_locator.h"

#include <gtest/gtest.h>

#include "scene/show_timeline.h"

namespace voxcast::scene {
namespace {

TEST(HeadLocator, EveryFaceIsWithin140MillimetersOfItsHead) {
  const SceneDescription description{
      .segments = {{.motion = Motion::Walk, .performer_count = 3},
                   {.at_s = 2, .motion = Motion::Dance, .performer_count = 3}}};
  const HeadLocator heads(description);
  const ShowTimeline timeline(description);
  for (const double time_s : {0.7, 2.6, 5.2}) {
    const StageMesh mesh = timeline.build_mesh(timeline.find_instant(time_s));
    float max_distance_m = 0;
    for (const MeshTriangle& triangle : mesh.triangles) {
      if (triangle.material != Material::Face) continue;
      const Vector3 head(heads.locate_head(triangle.appearance_index, time_s).data());
      max_distance_m = std::max(max_distance_m,
                                (mesh.vertices[triangle.vertex_indices[0]].position - head).norm());
    }
    EXPECT_GT(max_distance_m, 0.1);
    EXPECT_LT(max_distance_m, 0.14);
  }
}

}  // namespace
}  // namespace voxcast::scene
