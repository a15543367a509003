#include "scene/stage_set.h"

#include <gtest/gtest.h>

#include "scene/scene_generator.h"
#include "scene/show_timeline.h"

namespace voxcast::scene {
namespace {

constexpr std::array<double, 3> volume_m = {10, 6, 3};

std::vector<Vector3> list_set_vertices(const ShowTimeline& timeline, double time_s) {
  const StageMesh mesh = timeline.build_mesh(timeline.find_instant(time_s));
  std::vector<Vector3> positions;
  for (const MeshTriangle& triangle : mesh.triangles) {
    if (triangle.material == Material::Drum)
      positions.push_back(mesh.vertices[triangle.vertex_indices[0]].position);
  }
  return positions;
}

TEST(StageSet, HasTheGivenAreaInsideTheVolume) {
  for (const double area_m2 : {0.0, 0.5, 10.0, 18.0, 150.0}) {
    const StageMesh mesh = build_set_mesh(area_m2, {{Vector3::Zero()}}, volume_m, Random(1));
    EXPECT_NEAR(mesh.compute_area_m2(), area_m2, 0.001 * area_m2);
    Eigen::AlignedBox3f bounds(Vector3::Zero());
    for (const MeshVertex& vertex : mesh.vertices) bounds.extend(vertex.position);
    EXPECT_TRUE(
        Eigen::AlignedBox3f(Vector3(-5.001, 0, -3.001), Vector3(5.001, 3, 3.001)).contains(bounds));
  }
}

TEST(StageSet, StaysClearOfThePerformers) {
  const std::vector<Vector3> performers = {{-2, 0, 0}, {2, 0, 0}, {0, 0, 2}};
  float min_distance_m = 10;
  for (const MeshVertex& vertex : build_set_mesh(10, performers, volume_m, Random(1)).vertices) {
    for (const Vector3& performer : performers) {
      const Vector3 offset = vertex.position - performer;
      min_distance_m = std::min(min_distance_m, std::hypot(offset.x(), offset.z()));
    }
  }
  EXPECT_GT(min_distance_m, 0.4);
}

TEST(StageSet, MovesOnlyAtSceneCuts) {
  const ShowTimeline timeline(
      {.segments = {{.set_area_m2 = 4},
                    {.at_s = 2, .motion = Motion::Dance, .performer_count = 2, .set_area_m2 = 4},
                    {.at_s = 4, .scene_cut = true, .set_area_m2 = 4}}});
  EXPECT_FALSE(list_set_vertices(timeline, 0).empty());
  EXPECT_TRUE(list_set_vertices(timeline, 0) == list_set_vertices(timeline, 3));
  EXPECT_FALSE(list_set_vertices(timeline, 0) == list_set_vertices(timeline, 5));
}

TEST(StageSet, TakesItsShareOfPointsPerFrame) {
  const SceneGenerator generator(
      {.segments = {{.motion = Motion::Static, .set_area_m2 = 6}}, .points_per_frame = 30'000});
  double sample_count = 0, set_sample_count = 0;
  for (int rig_index = 0; rig_index < 12; ++rig_index) {
    for (const Point& point : generator.render_labeled_image(rig_index, 0).noise_free_points) {
      ++sample_count;
      set_sample_count += std::hypot(point.x, point.z) > 0.55F;
    }
  }
  EXPECT_NEAR(sample_count, 30'000, 1500);
  EXPECT_NEAR(set_sample_count / sample_count, 6.0 / (6 + 2), 0.1);
}

}  // namespace
}  // namespace voxcast::scene
