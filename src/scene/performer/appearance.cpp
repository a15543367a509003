#include "scene/performer/appearance.h"

#include <span>

namespace voxcast::scene {
namespace {

constexpr std::uint32_t skin_colors[] = {0xf1c8ac, 0xe2ad88, 0xc68a60, 0x9c6644, 0x7a4d33};
constexpr std::uint32_t hair_colors[] = {0x241b18, 0x45291a, 0x70421f, 0xc39a52, 0x96381c};
constexpr std::uint32_t iris_colors[] = {0x3d2616, 0x2f5d86, 0x3f6a3c};
constexpr std::uint32_t shirt_colors[] = {0xc8323c, 0x2563b8, 0x1d8f76, 0x7d44b0,
                                          0xdd7422, 0xc93a86, 0x2d8ab0};
constexpr std::uint32_t accent_colors[] = {0xe8dfcc, 0xecc75a, 0xb5dbe6, 0xefb7b0};
constexpr std::uint32_t trouser_colors[] = {0x35507c, 0x33343d, 0x9a8562, 0x54637a, 0x4f5c3e};
constexpr std::uint32_t shoe_colors[] = {0x26242a, 0x6b3f24, 0xb5302f, 0xd0d0d4};

// Heights in the rest pose, in meters.
constexpr float belt_height = 1.03F;
constexpr float eye_height = 1.683F;
constexpr float mouth_height = 1.611F;

// Half the width of a color edge in clothes, as blurred by a camera's lens.
constexpr float edge_radius_m = 0.004F;

Rgb to_rgb(std::uint32_t color) {
  return Rgb(color >> 16, (color >> 8) & 0xff, color & 0xff) / 255;
}

// A smooth wave in [0, 1] with period 1; much cheaper than a sine. Requires phase > -1024.
float compute_wave(float phase) {
  const float shifted = phase + 1024;
  const float triangle = std::abs(2 * (shifted - static_cast<int>(shifted)) - 1);
  return triangle * triangle * (3 - 2 * triangle);
}

// 1 where distance is positive, 0 where it is negative.
float compute_edge_mask(float distance) {
  return smooth_step(-edge_radius_m, edge_radius_m, distance);
}

float compute_ellipse_mask(float x, float y, float radius_x, float radius_y) {
  return smooth_step(1.4F, 0.6F, x * x / (radius_x * radius_x) + y * y / (radius_y * radius_y));
}

// Brightness variation from folds and weave.
float compute_fabric_shade(const Vector3& position) {
  const float across = position.x() + 0.7F * position.z();
  const float fold = compute_wave(9 * position.y() + 5 * across + 0.7F * compute_wave(7 * across));
  const float weave = compute_wave(61 * position.y() + 47 * across);
  return 0.89F + 0.08F * fold + 0.03F * weave;
}

// Brightness variation from an irregular print: motifs of about 3 cm with sharp outlines, on a
// mottled ground. Warping the waves by each other keeps the print from repeating.
[[gnu::always_inline]] inline float compute_print_shade(const Vector3& position) {
  const float x = position.x(), y = position.y(), z = position.z();
  const float first = compute_wave(19 * x + 7 * y - 11 * z + compute_wave(8.3F * y + 5.1F * z));
  const float second = compute_wave(23 * y - 6 * x + 9 * z + compute_wave(7.1F * x - 6.7F * z));
  const float third = compute_wave(21 * z + 13 * x - 10 * y + 0.4F * first);
  const float motif = smooth_step(1.45F, 1.7F, first + second + third);
  const float mottle =
      compute_wave(53 * x - 31 * y + 41 * z + second) * compute_wave(59 * y + 29 * z + third);
  return 0.72F + 0.34F * motif + 0.16F * mottle;
}

[[gnu::always_inline]] inline Rgb compute_shirt_color(const Appearance& appearance,
                                                      const Vector3& position) {
  const float horizontal = compute_wave(position.y() * appearance.pattern_frequency);
  const float vertical = compute_wave((std::abs(position.x()) - 0.6F * std::abs(position.z())) *
                                      appearance.pattern_frequency);
  const float stripes = smooth_step(0.45F, 0.95F, horizontal);
  const float plaid = 0.33F * (stripes + smooth_step(0.45F, 0.95F, vertical));
  const float dots = 0.85F * smooth_step(0.35F, 0.8F, horizontal * vertical);
  // An open jacket with darker lapels over a light shirt.
  const float opening = 0.02F + 0.1F * (position.y() - belt_height) - std::abs(position.x());
  const float lapel = compute_edge_mask(std::min(position.z(), opening + 0.035F));
  const float undershirt = compute_edge_mask(std::min(position.z(), opening));
  const auto select_value = [&](FabricPattern pattern, float value) {
    return appearance.pattern == pattern ? value : 0;
  };
  return interpolate_linear<Rgb>(
      appearance.shirt * (1 - select_value(FabricPattern::Jacket, 0.35F * lapel)),
      appearance.accent,
      select_value(FabricPattern::Stripes, 0.8F * stripes) +
          select_value(FabricPattern::Plaid, plaid) + select_value(FabricPattern::Dots, dots) +
          select_value(FabricPattern::Jacket, undershirt));
}

Rgb compute_face_color(const Appearance& appearance, const Vector3& position) {
  Rgb color = appearance.skin;
  if (position.z() < 0.04F) return color;
  const auto blend_color = [&](const Rgb& top, float weight) {
    color = interpolate_linear(color, top, weight);
  };
  const float x = std::abs(position.x());
  const float eye_x = x - 0.033F, eye_y = position.y() - eye_height;
  const float mouth_y = position.y() - mouth_height - 7 * x * x;
  const Rgb lips = appearance.skin * Rgb(0.85F, 0.5F, 0.55F);
  blend_color(lips, 0.2F * compute_ellipse_mask(x - 0.047F, eye_y + 0.037F, 0.02F, 0.017F));
  blend_color(appearance.hair, 0.4F * compute_ellipse_mask(eye_x, eye_y - 0.002F, 0.018F, 0.009F));
  blend_color(to_rgb(0xf2efe9), compute_ellipse_mask(eye_x, eye_y, 0.014F, 0.006F));
  blend_color(appearance.iris, compute_ellipse_mask(eye_x, eye_y, 0.0068F, 0.0068F));
  blend_color(to_rgb(0x0c0a0a), compute_ellipse_mask(eye_x, eye_y, 0.003F, 0.003F));
  blend_color(appearance.hair * 0.8F,
              compute_ellipse_mask(eye_x, eye_y - 0.021F + 9 * eye_x * eye_x, 0.021F, 0.004F));
  blend_color(lips, compute_ellipse_mask(x, mouth_y, 0.026F, 0.009F));
  blend_color(to_rgb(0xeee6dc), compute_ellipse_mask(x, mouth_y - 0.001F, 0.018F, 0.0025F));
  return color;
}

Rgb compute_torso_color(const Appearance& appearance, const Vector3& position, float shade) {
  const float above_belt = position.y() - belt_height;
  const float belt_mask = compute_edge_mask(0.018F - std::abs(above_belt));
  const float buckle = compute_edge_mask(std::min(0.022F - std::abs(position.x()), position.z()));
  Rgb color = interpolate_linear(appearance.trousers, compute_shirt_color(appearance, position),
                                 compute_edge_mask(above_belt));
  color = interpolate_linear<Rgb>(
      color * shade, interpolate_linear(to_rgb(0x3a271c), to_rgb(0xc9b47a), buckle), belt_mask);
  const float neckline_height = 1.505F - 0.5F * position.z() + 7 * position.x() * position.x();
  return interpolate_linear(color, appearance.skin,
                            compute_edge_mask(position.y() - neckline_height));
}

Rgb compute_skirt_color(const Appearance& appearance, const Vector3& position, float shade) {
  const float zigzag = 0.15F * (compute_wave(8 * position.x()) + compute_wave(8 * position.z()));
  const float band = smooth_step(0.55F, 0.95F, compute_wave(7 * position.y() + zigzag));
  return interpolate_linear(appearance.shirt, appearance.accent, 0.8F * band) * shade;
}

Rgb compute_hair_color(const Appearance& appearance, const Vector3& position) {
  const float strand =
      compute_wave(45 * position.x() + 25 * position.z() + compute_wave(6 * position.y()));
  return appearance.hair * (0.8F + 0.25F * strand);
}

Rgb compute_arm_color(const Appearance& appearance, const Vector3& position, float shade) {
  const Rgb sleeve = compute_shirt_color(appearance, position) * shade;
  return interpolate_linear(appearance.skin, sleeve,
                            compute_edge_mask(position.y() - appearance.sleeve_end_height));
}

Rgb compute_leg_color(const Appearance& appearance, const Vector3& position, float shade) {
  const float seam = compute_edge_mask(0.003F - std::abs(position.z()));
  return appearance.trousers * (shade + 0.2F * seam);
}

Rgb compute_shoe_color(const Appearance& appearance, const Vector3& position) {
  return interpolate_linear(to_rgb(0xcfc9bd), appearance.shoes,
                            compute_edge_mask(position.y() - 0.022F));
}

// Wooden planks with dark joints.
Rgb compute_riser_color(const Appearance&, const Vector3& position) {
  const float across = position.y() + position.z();
  const float joint = smooth_step(0.93F, 1, compute_wave(7 * across));
  const float grain = compute_wave(38 * across + 1.5F * compute_wave(2.3F * position.x()));
  return to_rgb(0xa8793f) * (0.82F + 0.18F * grain) * (1 - 0.55F * joint);
}

// A lacquered shell with light hoops and lugs.
Rgb compute_drum_color(const Appearance& appearance, const Vector3& position) {
  const float hoop = smooth_step(0.88F, 0.96F, compute_wave(4 * position.y()));
  const float lug = smooth_step(0.8F, 0.95F, compute_wave(9 * position.x() + 5 * position.z()));
  return interpolate_linear<Rgb>(appearance.shirt * compute_fabric_shade(position),
                                 appearance.accent, std::max(hoop, 0.5F * lug));
}

// A cabinet with a woven grille in front of its loudspeakers.
Rgb compute_amplifier_color(const Appearance& appearance, const Vector3& position) {
  const float grille = compute_wave(33 * position.x()) * compute_wave(33 * position.y());
  const float loudspeaker =
      smooth_step(0.35F, 0.25F, compute_wave(3 * position.x()) * compute_wave(3 * position.y()));
  const Rgb front = appearance.accent * (0.3F + 0.15F * loudspeaker + 0.12F * grille);
  return interpolate_linear<Rgb>(appearance.trousers * compute_fabric_shade(position), front,
                                 compute_edge_mask(position.z() - 0.1F));
}

// With every call inlined, the compiler vectorizes the loop.
template <auto compute_color>
[[gnu::flatten]] TextureBatch map_texture(const Appearance appearance,
                                          const TextureBatch& positions) {
  TextureBatch colors;
  for (int row = 0; row < texture_batch_size; ++row) {
    const Rgb color =
        compute_color(appearance, {positions(row, 0), positions(row, 1), positions(row, 2)});
    for (int channel = 0; channel < 3; ++channel) colors(row, channel) = color[channel];
  }
  return colors;
}

template <auto compute_color, bool is_printed>
[[gnu::flatten]] Rgb compute_fabric_color(const Appearance& appearance, const Vector3& position) {
  const float print_shade = is_printed ? compute_print_shade(position) : 1;
  return compute_color(appearance, position, print_shade * compute_fabric_shade(position));
}

template <auto compute_color>
TextureBatch map_fabric(const Appearance& appearance, const TextureBatch& positions) {
  return appearance.has_printed_fabric
             ? map_texture<compute_fabric_color<compute_color, true>>(appearance, positions)
             : map_texture<compute_fabric_color<compute_color, false>>(appearance, positions);
}

}  // namespace

Appearance draw_appearance(Random random, bool has_printed_fabric) {
  const auto draw_color = [&](std::span<const std::uint32_t> palette) {
    return to_rgb(palette[random.draw_index(palette.size())]);
  };
  return {.skin = draw_color(skin_colors),
          .hair = draw_color(hair_colors),
          .iris = draw_color(iris_colors),
          .shirt = draw_color(shirt_colors),
          .accent = draw_color(accent_colors),
          .trousers = draw_color(trouser_colors),
          .shoes = draw_color(shoe_colors),
          .pattern =
              static_cast<FabricPattern>(random.draw_index(static_cast<int>(FabricPattern::Count))),
          .pattern_frequency = static_cast<float>(random.draw_uniform(11, 16)),
          .sleeve_end_height = random.draw_bernoulli(0.5) ? 1.25F : 0.94F,
          .has_long_hair = random.draw_bernoulli(0.5),
          .has_printed_fabric = has_printed_fabric};
}

TextureBatch compute_albedos(const Appearance& appearance, Material material,
                             const TextureBatch& rest_positions) {
  switch (material) {
    case Material::Face:
      return map_texture<compute_face_color>(appearance, rest_positions);
    case Material::Hair:
      return map_texture<compute_hair_color>(appearance, rest_positions);
    case Material::Torso:
      return map_fabric<compute_torso_color>(appearance, rest_positions);
    case Material::Arm:
      return map_fabric<compute_arm_color>(appearance, rest_positions);
    case Material::Leg:
      return map_fabric<compute_leg_color>(appearance, rest_positions);
    case Material::Shoe:
      return map_texture<compute_shoe_color>(appearance, rest_positions);
    case Material::Skirt:
      return map_fabric<compute_skirt_color>(appearance, rest_positions);
    case Material::Riser:
      return map_texture<compute_riser_color>(appearance, rest_positions);
    case Material::Drum:
      return map_texture<compute_drum_color>(appearance, rest_positions);
    case Material::Amplifier:
      return map_texture<compute_amplifier_color>(appearance, rest_positions);
    case Material::Skin:
      return appearance.skin.transpose().replicate<texture_batch_size, 1>();
    case Material::Metal:
      break;
  }
  return to_rgb(0x8b8f99).transpose().replicate<texture_batch_size, 1>();
}

}  // namespace voxcast::scene
