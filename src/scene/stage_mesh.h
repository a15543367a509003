#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "scene/performer/body_shape.h"

namespace voxcast::scene {

struct MeshVertex {
  Vector3 position, normal;  // In stage coordinates.
  Vector3 rest_position;     // The texture coordinate.
};

struct MeshTriangle {
  std::array<std::uint32_t, 3> vertex_indices;  // Counterclockwise, seen from outside.
  Material material;
  std::uint8_t appearance_index;
};

// Every surface on the stage at one instant.
struct StageMesh {
  std::vector<MeshVertex> vertices;
  std::vector<MeshTriangle> triangles;
  std::vector<Appearance> appearances;

  // Adds a posed part, which uses the last element of appearances.
  void add_part(const BodyPart& part, const BoneTransforms& transforms);
  void add_mesh(const StageMesh& other);
  double compute_area_m2() const;
};

}  // namespace voxcast::scene
