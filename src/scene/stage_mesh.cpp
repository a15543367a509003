#include "scene/stage_mesh.h"

namespace voxcast::scene {

void StageMesh::add_part(const BodyPart& part, const BoneTransforms& transforms) {
  const auto first_index = static_cast<std::uint32_t>(vertices.size());
  for (const SkinnedVertex& vertex : part.vertices) {
    vertices.push_back({interpolate_linear<Vector3>(transforms[part.parent_bone] * vertex.position,
                                                    transforms[part.child_bone] * vertex.position,
                                                    vertex.child_bone_weight),
                        Vector3::Zero(), vertex.position});
  }
  const auto appearance_index = static_cast<std::uint8_t>(appearances.size() - 1);
  const std::uint32_t side_count = part.side_count;
  for (std::uint32_t ring = first_index; ring < vertices.size(); ring += side_count) {
    const std::uint32_t below = ring > first_index ? ring - side_count : ring;
    const std::uint32_t above = ring + side_count < vertices.size() ? ring + side_count : ring;
    for (std::uint32_t side = 0; side < side_count; ++side) {
      const std::uint32_t next = side + 1 < side_count ? side + 1 : 0;
      const std::uint32_t previous = side > 0 ? side - 1 : side_count - 1;
      // Diagonals, unlike the ring's own tangent, do not vanish at a closed end.
      const Vector3 rising = vertices[above + next].position - vertices[below + previous].position;
      const Vector3 falling = vertices[below + next].position - vertices[above + previous].position;
      vertices[ring + side].normal = falling.cross(rising).normalized();
      if (above == ring) continue;
      triangles.push_back(
          {{ring + side, ring + next, above + next}, part.material, appearance_index});
      triangles.push_back(
          {{ring + side, above + next, above + side}, part.material, appearance_index});
    }
  }
}

void StageMesh::add_mesh(const StageMesh& other) {
  for (MeshTriangle triangle : other.triangles) {
    for (std::uint32_t& index : triangle.vertex_indices) index += vertices.size();
    triangle.appearance_index += appearances.size();
    triangles.push_back(triangle);
  }
  vertices.insert(vertices.end(), other.vertices.begin(), other.vertices.end());
  appearances.insert(appearances.end(), other.appearances.begin(), other.appearances.end());
}

double StageMesh::compute_area_m2() const {
  double area_m2 = 0;
  for (const MeshTriangle& triangle : triangles) {
    const auto [first, second, third] = triangle.vertex_indices;
    const Vector3& corner = vertices[first].position;
    area_m2 +=
        (vertices[second].position - corner).cross(vertices[third].position - corner).norm() / 2;
  }
  return area_m2;
}

}  // namespace voxcast::scene
