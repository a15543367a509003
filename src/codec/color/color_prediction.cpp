#include "codec/color/color_prediction.h"

namespace voxcast::codec {
namespace {

using Gradient = std::array<ColorVector, 3>;  // By axis, per child edge.

// Returns the mean coordinate of slots, which is between 0 and 1, with 14 fraction bits.
constexpr int compute_centroid(int slots, int axis) {
  constexpr int upper_slots[] = {0xf0, 0xcc, 0xaa};
  return slots == 0 ? 0 : (bit_counts[slots & upper_slots[axis]] << 14) / bit_counts[slots];
}

// By occupancy and axis. Each value fills a vector.
constexpr auto centroids = [] {
  std::array<std::array<std::uint64_t, 3>, 256> table{};
  for (int occupancy = 0; occupancy < 256; ++occupancy) {
    for (int axis = 0; axis < 3; ++axis)
      table[occupancy][axis] = compute_centroid(occupancy, axis) * 0x0001'0001'0001'0001ULL;
  }
  return table;
}();

// With 16 fraction bits. Opposite neighbors are four child edges apart. Where one is missing, the
// gradient is less certain, and the same factor predicts best.
constexpr int gradient_factor = 17400;

// The result has two more fraction bits than a color.
[[gnu::always_inline]] inline Gradient compute_gradient(const ColorVector* colors,
                                                        const FaceNeighbors& neighbors) {
  Gradient gradient;
  for (int axis = 0; axis < 3; ++axis) {
    const std::uint32_t lower = neighbors.lower[axis], upper = neighbors.upper[axis];
    gradient[axis] =
        multiply_high((colors[upper] - colors[lower]) << 2, broadcast_lane(gradient_factor));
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

// Writes no color beyond the children of range, which is not empty.
void interpolate_range(const TreeLevel& nodes, NodeRange range, ColorVector* child_colors) {
  const ColorVector* colors = nodes.colors.data();
  const NeighborTable::View neighbors = nodes.neighbors.get_view();
  const std::uint8_t* occupancy = nodes.children.occupancy.data();
  const std::uint32_t* first_children = nodes.children.first_children.data();
  const auto interpolate_node = [&](std::uint32_t node,
                                    ColorVector* output) __attribute__((always_inline)) {
    const Gradient gradient = compute_gradient(colors, neighbors[node]);
    ColorVector corner = colors[node];
    for (int axis = 0; axis < 3; ++axis)
      corner -=
          multiply_high(gradient[axis], std::bit_cast<Int16x4>(centroids[occupancy[node]][axis]));
    write_children(occupancy[node], output, [&](int slot) {
      ColorVector color = corner;
      for (int axis = 0; axis < 3; ++axis) {
        if ((slot & get_slot_bit(axis)) != 0) color += gradient[axis] >> 2;
      }
      return color;
    });
  };
  const std::uint32_t last = range.end - 1;
  for (std::uint32_t node = range.begin; node < last; ++node)
    interpolate_node(node, child_colors + first_children[node]);
  ColorVector last_colors[slot_count];
  interpolate_node(last, last_colors);
  std::copy_n(last_colors, bit_counts[occupancy[last]], child_colors + first_children[last]);
}

}  // namespace

void interpolate_child_colors(const TreeLevel& nodes, ColorVector* child_colors,
                              const Executor& executor) {
  executor.limit_threads(nodes.node_count, min_nodes_per_thread)
      .process_ranges(nodes.node_count, [&](int, std::uint32_t begin, std::uint32_t end) {
        interpolate_range(nodes, {begin, end}, child_colors);
      });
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
