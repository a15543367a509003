#include "codec/motion/motion_compensation.h"

namespace voxcast::codec {
namespace {

// By the sum of the weights: 2^21 / sum, which also restores the two dropped bits of a channel.
constexpr auto reciprocals = [] {
  std::array<std::uint32_t, 65> table{};
  for (std::uint32_t sum = 1; sum < table.size(); ++sum) table[sum] = ((1 << 21) + sum - 1) / sum;
  return table;
}();

ColorVector normalize_sum(std::uint64_t sum) {
  const std::uint64_t reciprocal = reciprocals[sum >> 48];
  const std::uint64_t luma_and_cr = (sum & 0xffff'0000'ffff) * reciprocal >> 19 & 0xfff'0000'0fff;
  const std::uint64_t cb = (sum & 0xffff'0000) * reciprocal >> 19 & 0xfff'0000;
  return std::bit_cast<ColorVector>(luma_and_cr | cb);
}

// Writes the vector at the center of each leaf's parent.
void interpolate_vectors(const NodeTree& tree, int leaf_level, const MotionField& motion,
                         Int16x4* vectors) {
  const MotionGrid& grid = *motion.grid;
  const TreeLevel& parents = tree[leaf_level + 1];
  const Position* positions = parents.positions.data();
  const std::uint32_t* first_children = parents.children.first_children.data();
  const int depth = grid.block_level - leaf_level - 1;
  for (std::uint32_t block = 0; block < grid.corners.size(); ++block) {
    Int16x4 corners[slot_count];
    for (int slot = 0; slot < slot_count; ++slot)
      corners[slot] = motion.vectors[grid.corners[block][slot]] << 5;
    const NodeRange nodes =
        tree.get_descendants(grid.block_level, {block, block + 1}, leaf_level + 1);
    for (std::uint32_t node = nodes.begin; node < nodes.end; ++node) {
      const Int16x4 fractions =
          ((std::bit_cast<Int16x4>(positions[node]) << 1) + 1) << (14 - depth) & 0x7fff;
      const auto blend = [&](Int16x4 lower, Int16x4 upper, int axis) {
        return lower + multiply_high((upper - lower) << 1, broadcast_lane(fractions[axis]));
      };
      const auto blend_face = [&](int slot) {
        return blend(blend(corners[slot], corners[slot + 4], 0),
                     blend(corners[slot + 2], corners[slot + 6], 0), 1);
      };
      std::fill_n(vectors + first_children[node], slot_count,
                  (blend(blend_face(0), blend_face(1), 2) + 17) >> 5);
    }
  }
}

// Sums the 24 nodes that share a face with the 2 x 2 x 2 nodes from corner on.
std::uint64_t sum_adjacent_samples(NodeLocator::View nodes, const std::uint64_t* samples,
                                   Int16x4 corner) {
  const std::uint32_t* keys[3];
  for (int axis = 0; axis < 3; ++axis) keys[axis] = NodeLocator::get_keys(axis, corner[axis] - 1);
  std::uint64_t sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    for (int index = 0; index < 8; ++index) {
      sum += samples[nodes.find_node(keys[axis][index / 4 * 3] +
                                     keys[(axis + 1) % 3][1 + index / 2 % 2] +
                                     keys[(axis + 2) % 3][1 + index % 2])];
    }
  }
  return sum;
}

}  // namespace

void TrackReference::assign_leaves(const NodeTree& tree, int leaf_level) {
  const TreeLevel& leaves = tree[leaf_level];
  level = leaf_level;
  // The headroom absorbs the variation between frames.
  if (positions.capacity() < leaves.node_count) positions.reserve(leaves.node_count / 4 * 5);
  positions.assign(leaves.get_positions().begin(), leaves.get_positions().end());
  samples.reserve(leaves.node_count);
  std::uint64_t* output = samples.data();
  *output++ = 0;
  for (const ColorVector color : std::span(leaves.colors.data(), leaves.node_count))
    *output++ = to_bits(get_minima(get_maxima((color + 2) >> 2, Int16x4{0, 0, 0, 1}),
                                   Int16x4{1023, 1023, 1023, 1}));
}

void MotionCompensator::predict_colors(const NodeTree& tree, const TrackReference& reference,
                                       const MotionField& motion, ColorVector* colors) {
  interpolate_vectors(tree, reference.level, motion, colors);
  locator_.add_nodes(reference.positions);
  const NodeLocator::View nodes = locator_.get_view();
  const std::uint64_t* samples = reference.samples.data();
  std::uint64_t previous_sum = samples[1];
  for (const Position position : tree[reference.level].get_positions()) {
    const Int16x4 quarters = (std::bit_cast<Int16x4>(position) << 2) + *colors;
    const std::uint64_t bits = to_bits(quarters);
    const std::uint32_t* x = NodeLocator::get_keys(0, static_cast<int>(bits >> 2));
    const std::uint32_t* y = NodeLocator::get_keys(1, static_cast<int>(bits >> 18));
    const std::uint32_t* z = NodeLocator::get_keys(2, static_cast<int>(bits >> 34));
    const auto blend = [bits](std::uint64_t lower, std::uint64_t upper, int axis) {
      return 4 * lower + (upper - lower) * (bits >> (16 * axis) & 3);
    };
    const auto blend_row = [&](std::uint32_t key) {
      return blend(samples[nodes.find_node(key + z[0])], samples[nodes.find_node(key + z[1])], 2);
    };
    std::uint64_t sum = blend(blend(blend_row(x[0] + y[0]), blend_row(x[0] + y[1]), 1),
                              blend(blend_row(x[1] + y[0]), blend_row(x[1] + y[1]), 1), 0);
    if (sum == 0) [[unlikely]] {
      sum = sum_adjacent_samples(nodes, samples, quarters >> 2);
      if (sum == 0) sum = previous_sum;
    }
    *colors++ = normalize_sum(previous_sum = sum);
  }
  locator_.remove_nodes();
}

}  // namespace voxcast::codec
