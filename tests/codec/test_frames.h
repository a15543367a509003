#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "codec/frame_decoder.h"
#include "codec/frame_encoder.h"
#include "core/random.h"

namespace voxcast {

inline constexpr VoxelGrid unit_grid{.voxel_size = 1};

inline ClusterTime get_frame_time(int frame_index) { return ClusterTime(frame_index * 33ms); }

// A textured, undulating sheet of edge x edge distinct voxels, translated by offset.
inline std::vector<Voxel> make_sheet(int edge, std::array<int, 3> offset = {}) {
  std::vector<Voxel> voxels;
  voxels.reserve(edge * edge);
  for (int x = 0; x < edge; ++x) {
    for (int y = 0; y < edge; ++y) {
      const int z =
          static_cast<int>(30 + 14 * std::sin(0.06 * x) + 9 * std::cos(0.09 * y + 0.02 * x));
      const auto stripes = static_cast<std::uint8_t>((x / 7 + y / 11) % 3 * 100);
      voxels.push_back(
          {static_cast<std::uint16_t>(x + offset[0]),
           static_cast<std::uint16_t>(y + offset[1]),
           static_cast<std::uint16_t>(z + offset[2]),
           {stripes, static_cast<std::uint8_t>(4 * z), static_cast<std::uint8_t>(x * y / 16)}});
    }
  }
  return voxels;
}

inline Color draw_color(Random& random) {
  const auto draw = [&] { return static_cast<std::uint8_t>(random.draw_bits()); };
  return {draw(), draw(), draw()};
}

inline void add_random_voxels(int count, int extent, Random& random, std::vector<Voxel>& voxels) {
  const auto draw = [&] { return static_cast<std::uint16_t>(random.draw_index(extent)); };
  for (int index = 0; index < count; ++index)
    voxels.push_back({draw(), draw(), draw(), draw_color(random)});
}

// Returns a random valid choice of units: each slice has its own depth and each unit its own form.
inline FrameUnits draw_units(const FrameLayers& layers, const DecodedUnits& previous,
                             Random& random) {
  FrameUnits frame{layers[0]->frame_id, layers[0]->reference_time};
  frame.tile_id = layers[0]->tile_id;
  if (random.draw_bernoulli(0.5)) frame.point_budget = random.draw_index(30'000);
  DecodedUnits current{.frame_id = frame.frame_id};
  const double omission_probability = random.draw_bernoulli(0.5) ? 0 : 0.08;
  for (const SharedLayer& layer : layers) {
    for (int slice = 0; slice < std::ssize(layer->slices); ++slice) {
      if (layer->layer_index > 0 && random.draw_bernoulli(omission_probability)) continue;
      for (const Form form :
           {random.draw_bernoulli(0.7) ? Form::Delta : all_forms[random.draw_index(3)],
            Form::Key}) {
        const FrameUnit unit = make_frame_unit(*layer, slice, form);
        if (!is_unit_decodable(unit, frame.reference_time, current, previous)) continue;
        frame.units.push_back(unit);
        current.add_unit(unit);
        break;
      }
    }
  }
  return frame;
}

}  // namespace voxcast
