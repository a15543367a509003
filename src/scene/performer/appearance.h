#pragma once

#include <cstdint>

#include "core/random.h"
#include "scene/vector_math.h"

namespace voxcast::scene {

enum class Material : std::uint8_t {
  Face,
  Skin,
  Hair,
  Torso,
  Arm,
  Leg,
  Shoe,
  Skirt,
  Riser,
  Drum,
  Amplifier,
  Metal
};
inline constexpr int material_count = static_cast<int>(Material::Metal) + 1;

enum class FabricPattern : std::uint8_t { Stripes, Plaid, Dots, Jacket, Count };

// The colors and clothes of one performer, or the colors of one piece of the set.
struct Appearance {
  Rgb skin, hair, iris, shirt, accent, trousers, shoes;
  FabricPattern pattern = FabricPattern::Stripes;
  float pattern_frequency = 0;  // Repeats per meter.
  float sleeve_end_height = 0;  // In the rest pose.
  bool has_long_hair = false;
  bool has_printed_fabric = false;
};

Appearance draw_appearance(Random random, bool has_printed_fabric);

// Textures are evaluated for several samples at once, with SIMD. Each row is one sample.
inline constexpr int texture_batch_size = 32;
using TextureBatch = Eigen::Array<float, texture_batch_size, 3>;

// A solid texture: returns the red, green and blue reflectance at positions in the rest pose.
TextureBatch compute_albedos(const Appearance& appearance, Material material,
                             const TextureBatch& rest_positions);

}  // namespace voxcast::scene
