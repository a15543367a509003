// Highway includes this file once for each target.
#if defined(VOXCAST_TILE_PREDICTOR_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef VOXCAST_TILE_PREDICTOR_INL_H
#undef VOXCAST_TILE_PREDICTOR_INL_H
#else
#define VOXCAST_TILE_PREDICTOR_INL_H
#endif

#include <hwy/highway.h>

#include "codec/color/tile_lanes-inl.h"
#include "codec/color/track_predictor.h"

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {

// With 13 fraction bits. A weight above 1 restores the contrast that interpolation takes.
inline constexpr std::array<int, temporal_mode_count> temporal_weights = {0, 5734, 7946, 10650};

HWY_INLINE RowVector weigh_temporal_lanes(RowVector temporal, int mode) {
  return MulFixedPoint15(ShiftLeft<2>(temporal), set_lanes(temporal_weights[mode]));
}

HWY_INLINE RowVector round_to_steps(RowVector sixteenths) {
  return ShiftRight<4>(sixteenths + set_lanes(8));
}

// Returns the change per child edge, from the differences to the lower and the upper neighbor.
// Their median with 0 adds weight where they agree.
HWY_INLINE RowVector estimate_gradient(RowVector backward, RowVector forward) {
  constexpr int sum_factor = 6800, median_factor = 9000;
  // Keeps the magnitude of every prediction error below 2^13.
  constexpr int max_gradient = 1300;
  const RowVector median = Max(Min(backward, forward), Min(Max(backward, forward), Zero(row_tag)));
  return Clamp(MulFixedPoint15(backward + forward, set_lanes(sum_factor)) +
                   MulFixedPoint15(median, set_lanes(median_factor)),
               set_lanes(-max_gradient), set_lanes(max_gradient));
}

// Predicts and reconstructs the coefficients of one tile at a time. Each is
//   spatial + step * (round_to_steps(temporal) + value).
// The key form has no temporal term and codes the sum in parentheses, so both forms give the same
// colors, and nothing drifts.
//
// Above the leaves, lane 3 of a color holds the node classes of the node's parent, as contexts:
// four bits for luma and four for chroma, in the low byte for the key form and in the high byte for
// the delta form.
class TilePredictor {
 public:
  explicit TilePredictor(const TrackLevel& level) : level(level) {}

  // Sets spatial, activities, axis_classes and energies.
  HWY_INLINE void start_tile(std::uint32_t tile) {
    tile_ = tile;
    shape = &level.shape.tiles[tile];
    gather_neighbors();
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      predict_from_neighbors(node);
    }
    if (level.base != nullptr) spatial = level.base[tile];
  }

  // Returns difference in sixteenths of a step. Its magnitude is below 2^13.
  HWY_INLINE RowVector scale_difference(RowVector difference, int channel, int split,
                                        std::size_t node) const {
    return MulHigh(ShiftLeft<2>(difference), look_up(level.steps[channel].inverse_steps,
                                                     load_lanes(shape->step_classes[split], node)));
  }

  // Returns what coefficients add to the spatial prediction, in sixteenths of a step.
  HWY_INLINE RowVector get_residuals(const TileCoefficients& coefficients, int channel, int split,
                                     std::size_t node) const {
    return scale_difference(
        load_lanes(coefficients[channel][split], node) - load_lanes(spatial[channel][split], node),
        channel, split, node);
  }

  HWY_INLINE RowVector get_reference_residuals(int channel, int split, std::size_t node) const {
    return Clamp(get_residuals(level.reference[tile_], channel, split, node), set_lanes(-4095),
                 set_lanes(4095));
  }

  // Sets temporal for a mode above 0.
  HWY_INLINE void predict_from_reference(int mode) {
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      for (int split = 0; split < split_count; ++split) {
        for (int channel = 0; channel < channel_count; ++channel) {
          store_lanes(weigh_temporal_lanes(get_reference_residuals(channel, split, node), mode),
                      temporal[channel][split], node);
        }
      }
    }
  }

  // Adds step_counts steps to spatial.
  HWY_INLINE void add_steps(RowVector step_counts, int channel, int split, std::size_t node) {
    const RowVector steps =
        look_up(level.steps[channel].steps, load_lanes(shape->step_classes[split], node));
    store_lanes(load_lanes(spatial[channel][split], node) + step_counts * steps,
                spatial[channel][split], node);
  }

  // Writes the colors of the children for the coefficients in spatial.
  HWY_INLINE void reconstruct_children() {
    for (std::uint32_t node = 0; node < tile_node_count; node += lane_count) {
      ColorLanes heap[split_count + slot_count];
      for (int channel = 0; channel < channel_count; ++channel)
        heap[0].channels[channel] = load_lanes(colors_[channel], node);
#pragma GCC unroll 7
      for (int split = 0; split < split_count; ++split) {
        const RowVector shares = load_upper_shares(*shape, split, node);
        for (int channel = 0; channel < channel_count; ++channel) {
          const RowVector difference = load_lanes(spatial[channel][split], node);
          const RowVector lower =
              heap[split].channels[channel] - MulFixedPoint15(difference, shares);
          heap[2 * split + 1].channels[channel] = lower;
          heap[2 * split + 2].channels[channel] = lower + difference;
        }
      }
      const RowVector classes =
          level.has_leaf_children ? Zero(row_tag) : load_lanes(packed_classes, node);
#pragma GCC unroll 8
      for (int slot = 0; slot < slot_count; ++slot) {
        heap[split_count + slot].channels[channel_count] = classes;
        store_colors(heap[split_count + slot], &slots_[slot * tile_node_count + node]);
      }
    }
    level.shape.visit_children(
        tile_, [this, children = level.child_colors](std::size_t child, std::size_t slot) {
          children[child] = slots_[slot];
        });
  }

  TileCoefficients spatial;
  TileCoefficients temporal;  // In sixteenths of a step.
  // The contrast with the neighbors, in quarters of a step; 0 without a coded split.
  std::array<Row, channel_count> activities;
  // By axis: 0 to 2 for a small to a large share of the luma contrast.
  std::array<Row, 3> axis_classes;
  // For luma and chroma: the sum of the node classes of the neighbors' parents, one byte per form.
  std::array<Row, 2> energies;
  Row packed_classes;  // Lane 3 of the children.
  const TrackLevel level;
  const TileShape* shape = nullptr;

 private:
  HWY_INLINE void gather_neighbors() {
    const NodeRange nodes = level.shape.get_tile_nodes(tile_);
    const ColorVector* colors = level.shape.nodes->colors.data();
    const NeighborTable::View neighbors = level.shape.nodes->neighbors.get_view(nodes.begin);
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      for (int axis = 0; axis < 3; ++axis) {
        lower_colors_[axis][node] = colors[neighbors[node].lower[axis]];
        upper_colors_[axis][node] = colors[neighbors[node].upper[axis]];
      }
    }
  }

  HWY_INLINE void predict_from_neighbors(std::uint32_t node) {
    ColorLanes own, lower, upper;
    load_colors(&level.shape.nodes->colors[tile_ * tile_node_count + node], own);
    RowVector gradients[channel_count][3], contrasts[channel_count][3];
    RowVector luma_energy = Zero(row_tag), chroma_energy = Zero(row_tag);
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      load_colors(&lower_colors_[axis][node], lower);
      load_colors(&upper_colors_[axis][node], upper);
      for (int channel = 0; channel < channel_count; ++channel) {
        const RowVector backward = own.channels[channel] - lower.channels[channel];
        const RowVector forward = upper.channels[channel] - own.channels[channel];
        gradients[channel][axis] = estimate_gradient(backward, forward);
        contrasts[channel][axis] = Abs(backward) + Abs(forward);
      }
      for (const ColorLanes* side : {&lower, &upper}) {
        luma_energy += side->channels[channel_count] & set_lanes(0x0f0f);
        chroma_energy += ShiftRight<4>(side->channels[channel_count]) & set_lanes(0x0f0f);
      }
    }
    for (int channel = 0; channel < channel_count; ++channel)
      store_lanes(own.channels[channel], colors_[channel], node);
    const auto is_coded = load_lanes(shape->coded_split_counts, node) > Zero(row_tag);
    store_lanes(IfThenElseZero(is_coded, luma_energy), energies[0], node);
    store_lanes(IfThenElseZero(is_coded, chroma_energy), energies[1], node);
    store_lanes(Zero(row_tag), packed_classes, node);
    store_activities(contrasts, node);
    store_spatial_predictions(gradients, node);
  }

  HWY_INLINE void store_activities(const RowVector (&contrasts)[channel_count][3],
                                   std::size_t node) {
    auto step_classes = Zero(byte_row_tag);
    for (const ByteRow& row : shape->step_classes)
      step_classes = Max(step_classes, Load(byte_row_tag, &row[node]));
    RowVector sums[channel_count];
    for (int channel = 0; channel < channel_count; ++channel) {
      sums[channel] = contrasts[channel][0] + contrasts[channel][1] + contrasts[channel][2];
      const RowVector inverse_steps =
          look_up(level.steps[channel].inverse_steps, PromoteTo(row_tag, step_classes));
      store_lanes(Clamp(MulHigh(sums[channel], inverse_steps), Zero(row_tag), set_lanes(255)),
                  activities[channel], node);
    }
    for (int axis = 0; axis < 3; ++axis) {
      store_lanes(Zero(row_tag) -
                      VecFromMask(row_tag, contrasts[0][axis] > ShiftRight<2>(sums[0])) -
                      VecFromMask(row_tag, contrasts[0][axis] > ShiftRight<1>(sums[0])),
                  axis_classes[axis], node);
    }
  }

  // A coefficient of a linear gradient is its product with the offset between the centroids of the
  // split's sides.
  HWY_INLINE void store_spatial_predictions(const RowVector (&gradients)[channel_count][3],
                                            std::size_t node) {
    RowVector y_centroids[2], z_centroids[2], z_offsets[2];  // By side along x.
    for (int side = 0; side < 2; ++side) {
      const RowVector lower = load_upper_shares(*shape, 2 * side + 3, node);
      y_centroids[side] = load_upper_shares(*shape, side + 1, node);
      z_offsets[side] = load_upper_shares(*shape, 2 * side + 4, node) - lower;
      z_centroids[side] = lower + MulFixedPoint15(z_offsets[side], y_centroids[side]);
    }
    for (int channel = 0; channel < channel_count; ++channel) {
      const auto& [x, y, z] = gradients[channel];
      SplitRows& rows = spatial[channel];
      store_lanes(x + MulFixedPoint15(y, y_centroids[1] - y_centroids[0]) +
                      MulFixedPoint15(z, z_centroids[1] - z_centroids[0]),
                  rows[0], node);
      for (int side = 0; side < 2; ++side)
        store_lanes(y + MulFixedPoint15(z, z_offsets[side]), rows[side + 1], node);
      for (int split = 3; split < split_count; ++split) store_lanes(z, rows[split], node);
    }
  }

  std::uint32_t tile_ = 0;
  std::array<Row, channel_count> colors_;
  std::array<RowOf<ColorVector>, 3> lower_colors_{}, upper_colors_{};  // By axis.
  TileSlots<ColorVector> slots_;
};

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
