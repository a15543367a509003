#include "implicit_surfaces.h"

#include <Eigen/Dense>

#include "core/random.h"

namespace voxcast::codec {
namespace {

using Eigen::Vector3f;

constexpr int grid_level = 8;
constexpr float grid_center = 1 << (grid_level - 1);

Vector3f draw_direction(Random& random) {
  Vector3f direction;
  for (float& component : direction) component = random.draw_normal();
  return direction.normalized();
}

float draw_log_uniform(Random& random, double low, double high) {
  return std::exp(random.draw_uniform(std::log(low), std::log(high)));
}

// An approximate signed distance function.
class Figure {
 public:
  explicit Figure(Random random) {
    for (int index = 0; index < 14; ++index) {
      const float radius =
          index < 4 ? draw_log_uniform(random, 11, 42) : draw_log_uniform(random, 2.2, 12);
      Vector3f start = 25 * draw_direction(random);
      if (index >= 2) {
        const Limb& parent = limbs_[random.draw_index(index)];
        start = parent.start + random.draw_uniform() * parent.axis;
        start += 0.9F * parent.radius * draw_direction(random);
      }
      const float length = std::min(70.0, radius * random.draw_uniform(0.5, 8));
      limbs_.push_back({start, length * draw_direction(random), radius,
                        static_cast<float>(random.draw_uniform(0, 0.35)),
                        draw_log_uniform(random, 0.3, radius)});
    }
    const float roughness = draw_log_uniform(random, 0.5, 1.6);
    for (int index = 0; index < 20; ++index) {
      const float wavelength = 5 * std::pow(1.19F, index);
      const float frequency = 2 * std::numbers::pi / wavelength;
      const float slope = roughness * 0.055F * std::min(1.0F, wavelength / 30);
      bumps_.push_back({frequency * draw_direction(random), slope / frequency});
    }
    for (int index = 0; index < 7; ++index) {
      const float frequency = 2 * std::numbers::pi / draw_log_uniform(random, 8, 45);
      const float amplitude = roughness * random.draw_uniform(0.3, 1.1) / frequency;
      folds_.push_back({{frequency * draw_direction(random), amplitude},
                        0.22F * frequency * draw_direction(random),
                        {0.06F * draw_direction(random), 0.1F * draw_direction(random)}});
    }
    if (random.draw_bernoulli(0.2)) plate_axis_ = random.draw_index(3);
  }

  float compute_distance(const Vector3f& point) const {
    float distance = 1e4;
    for (const Limb& limb : limbs_) {
      const float fraction =
          std::clamp((point - limb.start).dot(limb.axis) / limb.axis.squaredNorm(), 0.0F, 1.0F);
      const float limb_distance = (point - limb.start - fraction * limb.axis).norm() -
                                  limb.radius * (1 - limb.taper * fraction);
      const float overlap = std::max(limb.blend_radius - std::abs(distance - limb_distance), 0.0F);
      distance = std::min(distance, limb_distance) - overlap * overlap / (4 * limb.blend_radius);
    }
    const Vector3f shifted = point + Vector3f::Constant(300);
    for (const Wave& bump : bumps_) distance += bump.amplitude * std::sin(bump.vector.dot(shifted));
    for (const Fold& fold : folds_) {
      const float envelope =
          std::sin(fold.envelopes[0].dot(shifted)) * std::sin(fold.envelopes[1].dot(shifted));
      if (envelope <= 0) continue;
      const float phase = fold.wave.vector.dot(shifted) + 2 * std::sin(fold.bend.dot(shifted));
      const float ridge = 0.5F + 0.5F * std::sin(phase);
      distance -= 2 * fold.wave.amplitude * envelope * envelope * (ridge * ridge - 0.4F);
    }
    if (plate_axis_ < 0) return distance;
    Vector3f half_size = Vector3f::Constant(45);
    half_size[plate_axis_] = 8;
    return std::min(distance, (point.cwiseAbs() - half_size).maxCoeff());
  }

 private:
  struct Limb {
    Vector3f start, axis;
    float radius, taper, blend_radius;
  };
  struct Wave {
    Vector3f vector;
    float amplitude;
  };
  // Curved ridges that cover only patches of the surface.
  struct Fold {
    Wave wave;
    Vector3f bend, envelopes[2];
  };

  std::vector<Limb> limbs_;
  std::vector<Wave> bumps_;
  std::vector<Fold> folds_;
  int plate_axis_ = -1;
};

}  // namespace

Positions voxelize_random_figure(std::uint64_t seed, float scale, Voxelization voxelization) {
  Random random(seed);
  const Figure figure(random.derive_stream("figure"));
  const auto compute_distance = [&](const Vector3f& point) {
    return scale * figure.compute_distance((point.array() - grid_center) / scale);
  };
  // The half thickness is a weighted sum of the gradient's 1-norm, 2-norm and maximum norm.
  Vector3f norm_weights(random.draw_uniform(0.47, 0.5), 0, 0);
  if (voxelization != Voxelization::Conservative) {
    const float thinness = voxelization == Voxelization::Thin ? random.draw_uniform(0.5, 1.05)
                                                              : random.draw_uniform(0.1, 0.55);
    const Vector3f thin_weights[] = {{0, 0.5F, 0}, {0, 0, 0.5F}, {0.35F, 0, 0}};
    norm_weights = (1 - thinness) * Vector3f(0.5F, 0, 0) + thinness * thin_weights[seed % 3];
  }

  Positions nodes{0};
  for (int level = grid_level - 1; level >= 0; --level) {
    nodes = list_children({nodes, std::vector<std::uint8_t>(nodes.size(), 255)});
    std::erase_if(nodes, [&](Position node) {
      Vector3f center, gradient;
      for (int axis = 0; axis < 3; ++axis)
        center[axis] = (get_coordinate(node, axis) + 0.5F) * (1 << level);
      const float distance = compute_distance(center);
      const bool is_far = std::abs(distance) > 1.6F * (1 << level);
      if (is_far || level > 0) return is_far;
      for (int axis = 0; axis < 3; ++axis)
        gradient[axis] = 10 * (compute_distance(center + 0.1F * Vector3f::Unit(axis)) - distance);
      const Vector3f norms(gradient.lpNorm<1>(), gradient.norm(), gradient.cwiseAbs().maxCoeff());
      return std::abs(distance) > norm_weights.dot(norms);
    });
  }
  return nodes;
}

}  // namespace voxcast::codec
