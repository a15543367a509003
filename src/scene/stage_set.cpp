#include "scene/stage_set.h"

#include <limits>

namespace voxcast::scene {
namespace {

// A larger area enlarges the pieces instead.
constexpr int max_piece_count = 48;
// Light is evaluated at the vertices, so even a flat face needs many.
constexpr int side_count = 64, wall_ring_count = 12, top_ring_count = 8;
constexpr int candidate_count = 64;
constexpr float performer_radius_m = 0.6F;

// An upright prism, whose outline is a superellipse.
struct PieceShape {
  Material material;
  float half_width_m, half_depth_m, height_m;
  float exponent;  // 2 gives an ellipse, and 12 a rectangle with rounded corners.
};

constexpr PieceShape piece_shapes[] = {{Material::Drum, 0.28F, 0.28F, 0.75F, 2},
                                       {Material::Amplifier, 0.35F, 0.2F, 0.9F, 12},
                                       {Material::Riser, 0.6F, 0.45F, 0.3F, 12}};

BodyPart make_piece(const PieceShape& shape) {
  BodyPart part{shape.material, Pelvis, Pelvis, side_count};
  const auto add_ring = [&](float scale, float height_m) {
    for (int side = 0; side < side_count; ++side) {
      const Vector3 direction = make_floor_point(1, two_pi * side / side_count);
      const float norm =
          std::pow(direction.array().abs().pow(shape.exponent).sum(), 1 / shape.exponent);
      const Vector3 radii = Vector3(shape.half_width_m, 0, shape.half_depth_m) * (scale / norm);
      part.vertices.push_back({direction.cwiseProduct(radii) + height_m * Vector3::UnitY(), 0});
    }
  };
  for (int ring = 0; ring < wall_ring_count; ++ring)
    add_ring(1, shape.height_m * ring / wall_ring_count);
  for (int ring = top_ring_count; ring >= 0; --ring)
    add_ring(static_cast<float>(ring) / top_ring_count, shape.height_m);
  return part;
}

void add_piece(const BodyPart& part, const RigidTransform& placement, StageMesh& mesh) {
  BoneTransforms transforms;
  transforms.fill(placement);
  mesh.add_part(part, transforms);
}

double compute_piece_area_m2(const BodyPart& part) {
  StageMesh mesh{.appearances = {{}}};
  add_piece(part, RigidTransform::Identity(), mesh);
  return mesh.compute_area_m2();
}

struct Footprint {
  Vector3 center;
  float radius_m;
};

// Returns the candidate within spread_m of the stage's center that is farthest from occupied.
Vector3 choose_position(std::span<const Footprint> occupied, const Vector3& limits_m,
                        double spread_m, Random& random) {
  Vector3 best_position = Vector3::Zero();
  float best_clearance_m = std::numeric_limits<float>::lowest();
  for (int index = 0; index < candidate_count; ++index) {
    const double radius_m = spread_m * std::sqrt(random.draw_uniform());
    const Vector3 position = make_floor_point(radius_m, random.draw_uniform(0, two_pi))
                                 .cwiseMin(limits_m)
                                 .cwiseMax(-limits_m);
    float clearance_m = std::numeric_limits<float>::max();
    for (const Footprint& other : occupied)
      clearance_m = std::min(clearance_m, (position - other.center).norm() - other.radius_m);
    if (clearance_m <= best_clearance_m) continue;
    best_clearance_m = clearance_m;
    best_position = position;
  }
  return best_position;
}

}  // namespace

StageMesh build_set_mesh(double area_m2, std::span<const Vector3> performer_positions,
                         const std::array<double, 3>& volume_m, Random random) {
  std::vector<BodyPart> parts;
  double unscaled_area_m2 = 0;
  while (unscaled_area_m2 < area_m2 && std::ssize(parts) < max_piece_count) {
    parts.push_back(make_piece(piece_shapes[parts.size() % std::size(piece_shapes)]));
    unscaled_area_m2 += compute_piece_area_m2(parts.back());
  }
  std::vector<Footprint> occupied;
  double spread_m = performer_radius_m + 0.4 * std::sqrt(area_m2);
  for (const Vector3& position : performer_positions) {
    occupied.push_back({position, performer_radius_m});
    spread_m = std::max<double>(spread_m, position.norm());
  }

  StageMesh mesh;
  for (BodyPart& part : parts) {
    float radius_m = 0;
    for (SkinnedVertex& vertex : part.vertices) {
      vertex.position *= static_cast<float>(std::sqrt(area_m2 / unscaled_area_m2));
      radius_m = std::max(radius_m, std::hypot(vertex.position.x(), vertex.position.z()));
    }
    const Vector3 limits_m =
        Vector3(volume_m[0] / 2 - radius_m, 0, volume_m[1] / 2 - radius_m).cwiseMax(0);
    occupied.push_back({choose_position(occupied, limits_m, spread_m, random), radius_m});
    RigidTransform placement(Eigen::AngleAxisf(random.draw_uniform(-0.5, 0.5), Vector3::UnitY()));
    placement.translation() = occupied.back().center;
    mesh.appearances.push_back(draw_appearance(Random(random.draw_bits()), false));
    add_piece(part, placement, mesh);
  }
  return mesh;
}

}  // namespace voxcast::scene
