#include "codec/color/color_prediction.h"

namespace voxcast::codec {
namespace {

using Gradient = std::array<ColorVector, 3>;  // By axis, per child edge.

// Keeps every prediction error within the range of multiply_fraction.
constexpr int max_gradient = 1300;

// Returns the mean coordinate of slots, which is between 0 and 1, with 14 fraction bits.
constexpr int compute_centroid(int slots, int axis) {
  constexpr int upper_slots[] = {0xf0, 0xcc, 0xaa};
  return slots == 0 ? 0 : (bit_counts[slots & upper_slots[axis]] << 14) / bit_counts[slots];
}

// Only the first split of a node can have an offset along x, and only the first three along y.
constexpr std::array<int, 3> offset_counts = {1, 3, max_split_count}, first_offsets = {0, 1, 4};

// Each value fills a vector.
struct NodeShape {
  std::array<Int16x4, 3> centroid;
  std::array<Int16x4, 11> offsets;  // Between the centroids of each split's sides.
};

const std::array<NodeShape, 256>& get_node_shapes() {
  static const auto shapes = [] {
    std::array<NodeShape, 256> table{};
    for (int occupancy = 0; occupancy < 256; ++occupancy) {
      const auto splits = find_splits(occupancy);
      for (int axis = 0; axis < 3; ++axis) {
        table[occupancy].centroid[axis] = broadcast_lane(compute_centroid(occupancy, axis));
        for (int split = 0; split < offset_counts[axis]; ++split) {
          table[occupancy].offsets[first_offsets[axis] + split] =
              broadcast_lane(compute_centroid(splits[split].upper, axis) -
                             compute_centroid(splits[split].lower, axis));
        }
      }
    }
    return table;
  }();
  return shapes;
}

// With 16 fraction bits. Opposite neighbors are four child edges apart. Where one is missing, the
// gradient is less certain, and the same factor predicts best.
constexpr int gradient_factor = 17400;

// The result has two more fraction bits than a color.
[[gnu::always_inline]] inline Gradient compute_gradient(const ColorVector* colors,
                                                        const FaceNeighbors& neighbors) {
  Gradient gradient;
  for (int axis = 0; axis < 3; ++axis) {
    const std::uint32_t lower = neighbors.lower[axis], upper = neighbors.upper[axis];
    gradient[axis] = clamp_lanes(
        multiply_high((colors[upper] - colors[lower]) << 2, broadcast_lane(gradient_factor)),
        -4 * max_gradient, 4 * max_gradient);
  }
  return gradient;
}

// By occupancy and slot, the ranks of the first and the last of the nearest children.
using NearestRanks = std::array<std::array<std::array<std::uint8_t, 2>, slot_count>, 256>;

NearestRanks find_nearest_ranks() {
  NearestRanks table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int slot = 0; slot < slot_count; ++slot) {
      for (int other = 0, min_distance = 4; other < slot_count; ++other) {
        const int distance = bit_counts[slot ^ other];
        if ((occupancy >> other & 1) == 0 || distance > min_distance) continue;
        if (distance < min_distance) table[occupancy][slot][0] = child_ranks[occupancy][other];
        table[occupancy][slot][1] = child_ranks[occupancy][other];
        min_distance = distance;
      }
    }
  }
  return table;
}

}  // namespace

void predict_coefficients(const TreeLevel& nodes, ColorVector* coefficients,
                          ColorVector* contrasts) {
  const std::array<NodeShape, 256>& shapes = get_node_shapes();
  const ColorVector* colors = nodes.colors.data();
  const FaceNeighbors* neighbors = nodes.neighbors.data();
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  const std::uint32_t* first_children = nodes.children.first_children.data();
  for (std::uint32_t node = 0, end = nodes.node_count; node < end; ++node) {
    const Gradient gradient = compute_gradient(colors, neighbors[node]);
    ColorVector contrast{};
    for (int axis = 0; axis < 3; ++axis) {
      contrast += get_magnitudes(colors[neighbors[node].lower[axis]] - colors[node]) +
                  get_magnitudes(colors[neighbors[node].upper[axis]] - colors[node]);
    }
    const NodeShape& shape = shapes[occupancy[node]];
    ColorVector* output = coefficients + (first_children[node] - node);
    contrasts[node] = contrast;
#pragma GCC unroll 7
    for (int split = 0; split < max_split_count; ++split) {
      ColorVector sum{};
      for (int axis = 0; axis < 3; ++axis) {
        if (split < offset_counts[axis])
          sum += multiply_high(gradient[axis], shape.offsets[first_offsets[axis] + split]);
      }
      output[split] = sum;
    }
  }
}

void interpolate_child_colors(const TreeLevel& nodes, ColorVector* child_colors) {
  const std::array<NodeShape, 256>& shapes = get_node_shapes();
  const ColorVector* colors = nodes.colors.data();
  const FaceNeighbors* neighbors = nodes.neighbors.data();
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  const std::uint32_t* first_children = nodes.children.first_children.data();
  for (std::uint32_t node = 0, end = nodes.node_count; node < end; ++node) {
    const Gradient gradient = compute_gradient(colors, neighbors[node]);
    ColorVector corner = colors[node];
    for (int axis = 0; axis < 3; ++axis)
      corner -= multiply_high(gradient[axis], shapes[occupancy[node]].centroid[axis]);
    write_children(occupancy[node], child_colors + first_children[node], [&](int slot) {
      ColorVector color = corner;
      for (int axis = 0; axis < 3; ++axis) {
        if ((slot & get_slot_bit(axis)) != 0) color += gradient[axis] >> 2;
      }
      return color;
    });
  }
}

void transfer_child_colors(std::uint32_t node_count, const Refinement& source,
                           const ColorVector* source_colors, const Refinement& destination,
                           ColorVector* destination_colors) {
  static const NearestRanks nearest_ranks = find_nearest_ranks();
  // A child also stands for the adjacent ones that destination lacks. 16 fraction bits.
  const Int16x4 lost_child_weight = broadcast_lane(11000);
  const std::uint8_t* source_occupancy = source.occupancy.data();
  const std::uint8_t* destination_occupancy = destination.occupancy.data();
  for (std::uint32_t node = 0; node < node_count; ++node) {
    const std::uint8_t from = source_occupancy[node], to = destination_occupancy[node];
    ColorVector colors[slot_count], lost_masks[slot_count];
    for (int slot = 0; slot < slot_count; ++slot) {
      const auto [first, last] = nearest_ranks[from][slot];
      colors[slot] = (source_colors[first] + source_colors[last]) >> 1;
      lost_masks[slot] = (broadcast_lane(from & ~to) & broadcast_lane(1 << slot)) != 0;
    }
    write_children(to, destination_colors, [&](int slot) {
      ColorVector difference{};
      for (const int other : {slot ^ 1, slot ^ 2, slot ^ 4})
        difference += (colors[other] - colors[slot]) & lost_masks[other];
      return colors[slot] + multiply_high(difference, lost_child_weight);
    });
    source_colors += bit_counts[from];
    destination_colors += bit_counts[to];
  }
}

}  // namespace voxcast::codec
