#include "codec/motion/motion_compensation.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/motion/motion_compensation.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "codec/packed_lanes-inl.h"

// Siblings share a vector, so together they read 3 x 3 x 3 leaves of 2 x 2 x 2 parents of the
// reference. Each parent therefore takes eight searches, and one separable filter for all slots.
HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

using ChildSamples = TrackReference::ChildSamples;

constexpr Full128<std::uint8_t> u8;
constexpr Full128<std::int16_t> i16;
// The weighted sums of the two slots of a row along z.
using RowSums = Vec<decltype(i16)>;

// By four bits of occupancy: the shuffle that moves consecutive samples to their slots.
alignas(16) constexpr auto expansion_shuffles = [] {
  std::array<std::array<std::uint8_t, 16>, 16> table{};
  for (int occupancy = 0; occupancy < 16; ++occupancy) {
    for (int byte = 0; byte < 16; ++byte) {
      table[occupancy][byte] =
          occupancy >> byte / 4 & 1 ? 4 * child_ranks[occupancy][byte / 4] + byte % 4 : 0x80;
    }
  }
  return table;
}();

// The interpolation along one axis, for one offset of the origin within its parent.
struct alignas(64) AxisFilter {
  // Along x and y, the three leaves are ordered from the parent that has two of them.
  std::int16_t first_weights[8], second_weights[8];
  // Along z, a shuffle of the four leaves of both parents pairs the bytes to blend.
  std::uint8_t pair_shuffle[16], pair_weights[16];
};

constexpr auto axis_filters = [] {
  std::array<AxisFilter, 8> filters{};
  for (int offset = 0; offset < 8; ++offset) {
    const int fraction = offset % 4;
    AxisFilter& filter = filters[offset];
    for (int byte = 0; byte < 16; ++byte) {
      filter.first_weights[byte / 2] = offset < 4 ? 4 - fraction : fraction;
      filter.second_weights[byte / 2] = 4 - filter.first_weights[byte / 2];
      filter.pair_shuffle[byte] = 4 * (offset / 4 + byte / 8 + byte % 2) + byte / 2 % 4;
      filter.pair_weights[byte] = byte % 2 == 0 ? 4 - fraction : fraction;
    }
  }
  return filters;
}();

// By the sum of the weights: two factors whose product is 2^20 / sum.
struct Normalizer {
  std::uint16_t scales[4], reciprocals[4];
};

constexpr auto normalizers = [] {
  std::array<Normalizer, 3 * 64 + 1> table{};
  for (int sum = 1; sum < std::ssize(table); ++sum) {
    for (int lane = 0; lane < channel_count; ++lane) {
      table[sum].scales[lane] = 256 / sum;
      table[sum].reciprocals[lane] = ((1 << 20) - 1) / (256 / sum * sum) + 1;
    }
  }
  return table;
}();

HWY_INLINE auto interpolate_lanes(auto lower, auto upper, auto fractions) {
  return Add(lower, MulHigh(ShiftLeft<1>(Sub(upper, lower)), fractions));
}

// Moves each parent by the vector at its center.
HWY_INLINE void compute_origins(const NodeTree& tree, int parent_level, const MotionField& motion,
                                Int16x4* origins) {
  constexpr CappedTag<Position, 8> u64;
  constexpr Repartition<std::int16_t, decltype(u64)> wide;
  const MotionGrid& grid = *motion.grid;
  const Position* positions = tree[parent_level].positions.data();
  const auto half_edge = Set(wide, 1 << (14 - grid.block_level + parent_level));
  for (std::uint32_t block = 0; block < grid.corners.size(); ++block) {
    Vec<decltype(wide)> corners[slot_count];
    for (int slot = 0; slot < slot_count; ++slot)
      corners[slot] = repeat_quad(wide, motion.vectors[grid.corners[block][slot]] << 5);
    const NodeRange nodes =
        tree.get_descendants(grid.block_level, {block, block + 1}, parent_level);
    for (std::size_t node = nodes.begin; node < nodes.end; node += Lanes(u64)) {
      const auto coordinates = BitCast(wide, LoadU(u64, positions + node));
      const auto fractions =
          And(Add(Mul(coordinates, ShiftLeft<1>(half_edge)), half_edge), Set(wide, 0x7fff));
      const auto x = broadcast_in_quads<0>(fractions), y = broadcast_in_quads<1>(fractions);
      Vec<decltype(wide)> faces[2];
      for (int z = 0; z < 2; ++z) {
        faces[z] = interpolate_lanes(interpolate_lanes(corners[z], corners[z + 4], x),
                                     interpolate_lanes(corners[z + 2], corners[z + 6], x), y);
      }
      const auto vectors = interpolate_lanes(faces[0], faces[1], broadcast_in_quads<2>(fractions));
      StoreU(Add(ShiftLeft<3>(coordinates), ShiftRight<5>(Add(vectors, Set(wide, 17)))), wide,
             reinterpret_cast<std::int16_t*>(origins + node));
    }
  }
}

HWY_INLINE RowSums blend_rows(RowSums first, RowSums second, const AxisFilter& filter) {
  return Add(Mul(first, Load(i16, filter.first_weights)),
             Mul(second, Load(i16, filter.second_weights)));
}

// The 2 x 2 x 2 parents of the reference from the one that contains an origin.
class ReferenceWindow {
 public:
  HWY_INLINE ReferenceWindow(NodeLocator::View nodes, const ChildSamples* samples, Position origin)
      : samples_(reinterpret_cast<const std::uint8_t*>(samples)), origin_(origin) {
    std::uint32_t keys[3][2];
    for (int axis = 0; axis < 3; ++axis) {
      const std::uint32_t* pair = NodeLocator::get_keys(axis, get_coordinate(origin, axis) >> 3);
      const std::size_t first = axis < 2 ? get_coordinate(origin, axis) >> 2 & 1 : 0;
      keys[axis][0] = pair[first];
      keys[axis][1] = pair[first ^ 1];
    }
    for (int slot = 0; slot < slot_count; ++slot) {
      offsets_[slot] =
          sizeof(ChildSamples) *
          nodes.find_node(keys[0][slot / 4] + keys[1][slot / 2 % 2] + keys[2][slot % 2]);
    }
  }

  // The slot bits of the axes along which the window is mirrored.
  HWY_INLINE std::size_t get_mirror_bits() const { return (origin_ & 4) | (origin_ >> 17 & 2); }

  // Writes the sum of slot S to sums[S ^ get_mirror_bits()].
  HWY_INLINE void interpolate_slots(std::uint64_t* sums) const {
    RowSums planes[3][2];
    for (int x = 0; x < 3; ++x) {
      const RowSums middle = interpolate_row(x, 1);
      planes[x][0] = blend_rows(interpolate_row(x, 0), middle, get_filter(1));
      planes[x][1] = blend_rows(middle, interpolate_row(x, 2), get_filter(1));
    }
    constexpr Full128<std::uint64_t> u64;
    for (std::size_t row = 0; row < 4; ++row) {
      const RowSums sum =
          blend_rows(planes[row / 2][row % 2], planes[row / 2 + 1][row % 2], get_filter(0));
      Store(BitCast(u64, sum), u64, sums + 2 * row);
    }
  }

  HWY_INLINE std::uint64_t sum_all_samples() const {
    constexpr Half<decltype(u8)> half;
    RowSums sums = Zero(i16);
    for (const std::size_t offset : offsets_) {
      for (std::size_t row = 0; row < 4; ++row)
        sums = Add(sums, PromoteTo(i16, Load(half, samples_ + offset + 8 * row)));
    }
    constexpr Full128<std::uint64_t> u64;
    return GetLane(SumOfLanes(u64, BitCast(u64, sums)));
  }

 private:
  HWY_INLINE const AxisFilter& get_filter(int axis) const {
    return axis_filters[get_coordinate(origin_, axis) & 7];
  }

  // x and y are from 0 to 2.
  HWY_INLINE RowSums interpolate_row(int x, int y) const {
    constexpr Half<decltype(u8)> half;
    const std::uint8_t* row = samples_ + 4 * (get_mirror_bits() ^ (x % 2 * 4 + y % 2 * 2));
    const std::size_t* offsets = &offsets_[x / 2 * 4 + y / 2 * 2];
    const auto leaves = Combine(u8, Load(half, row + offsets[1]), Load(half, row + offsets[0]));
    return multiply_byte_pairs(
        BitCast(i16, shuffle_bytes(leaves, Load(u8, get_filter(2).pair_shuffle))),
        BitCast(i16, Load(u8, get_filter(2).pair_weights)));
  }

  const std::uint8_t* samples_;
  Position origin_;
  std::size_t offsets_[slot_count];  // In samples_.
};

// Gives the sums of a ReferenceWindow whose origin is the corner of a parent, as at rest.
HWY_INLINE void copy_slots(NodeLocator::View nodes, const ChildSamples* samples, Position origin,
                           std::uint64_t* sums) {
  std::uint32_t key = 0;
  for (int axis = 0; axis < 3; ++axis)
    key += *NodeLocator::get_keys(axis, get_coordinate(origin, axis) >> 3);
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(samples + nodes.find_node(key));
  constexpr Full128<std::uint64_t> u64;
  for (std::size_t row = 0; row < 4; ++row) {
    const RowSums leaves = PromoteTo(i16, Load(Half<decltype(u8)>(), bytes + 8 * row));
    Store(BitCast(u64, ShiftLeft<6>(leaves)), u64, sums + 2 * row);
  }
}

HWY_NOINLINE std::uint64_t sum_window(NodeLocator::View nodes, const ChildSamples* samples,
                                      Position origin) {
  return ReferenceWindow(nodes, samples, origin).sum_all_samples();
}

HWY_INLINE void store_mean(std::uint64_t sum, ColorVector* color) {
  constexpr Full64<std::uint16_t> u16;
  const Normalizer& normalizer = normalizers[sum >> 48];
  const auto lanes = BitCast(u16, Set(Full64<std::uint64_t>(), sum));
  StoreU(MulHigh(Mul(lanes, LoadU(u16, normalizer.scales)), LoadU(u16, normalizer.reciprocals)),
         u16, reinterpret_cast<std::uint16_t*>(color));
}

// Returns the samples of four consecutive colors.
HWY_INLINE Vec<decltype(u8)> pack_samples(const ColorVector* colors) {
  alignas(16) static constexpr std::int16_t biases[] = {8, 8, 8, 16, 8, 8, 8, 16};
  alignas(16) static constexpr std::int16_t channels[] = {-1, -1, -1, 0, -1, -1, -1, 0};
  constexpr Half<decltype(u8)> half;
  Vec<decltype(half)> pairs[2];
  for (std::size_t pair = 0; pair < 2; ++pair) {
    const auto lanes = LoadU(i16, reinterpret_cast<const std::int16_t*>(colors + 2 * pair));
    pairs[pair] =
        DemoteTo(half, ShiftRight<4>(Add(And(lanes, Load(i16, channels)), Load(i16, biases))));
  }
  return Combine(u8, pairs[1], pairs[0]);
}

}  // namespace

void write_child_samples(const TreeLevel& parents, const ColorVector* colors,
                         ChildSamples* samples) {
  auto* output = reinterpret_cast<std::uint8_t*>(samples);
  for (const unsigned occupancy :
       std::span(parents.children.occupancy.data(), parents.node_count)) {
    for (const unsigned half : {occupancy % 16, occupancy / 16}) {
      Store(shuffle_bytes(pack_samples(colors), Load(u8, expansion_shuffles[half].data())), u8,
            output);
      colors += bit_counts[half];
      output += Lanes(u8);
    }
  }
}

void predict_leaf_colors(const NodeTree& tree, const TrackReference& reference,
                         const MotionField& motion, NodeLocator::View nodes, Int16x4* origins,
                         ColorVector* colors) {
  constexpr std::size_t batch_size = 256 / slot_count;
  const TreeLevel& parents = tree[reference.level + 1];
  const std::uint8_t* occupancy = parents.children.occupancy.data();
  const ChildSamples* samples = reference.samples.data();
  compute_origins(tree, reference.level + 1, motion, origins);
  std::uint64_t previous_sum = 0x0001'0080'0080'0080;  // Gray.
  for (std::size_t first = 0; first < parents.node_count; first += batch_size) {
    alignas(64) std::uint64_t sums[batch_size * slot_count];
    std::uint8_t leaf_indices[batch_size * slot_count];  // In sums.
    std::size_t leaf_count = 0;
    for (std::size_t index = 0, end = std::min(batch_size, parents.node_count - first); index < end;
         ++index) {
      const Position origin = to_bits(origins[first + index]);
      std::size_t mirror_bits = 0;
      if ((origin & make_position(7, 7, 7)) == 0) {
        copy_slots(nodes, samples, origin, sums + slot_count * index);
      } else {
        const ReferenceWindow window(nodes, samples, origin);
        window.interpolate_slots(sums + slot_count * index);
        mirror_bits = window.get_mirror_bits();
      }
      const std::uint64_t indices =
          std::bit_cast<std::uint64_t>(child_slots[occupancy[first + index]]) ^
          0x0101'0101'0101'0101 * std::uint64_t{slot_count * index + mirror_bits};
      std::memcpy(leaf_indices + leaf_count, &indices, sizeof(indices));
      leaf_count += bit_counts[occupancy[first + index]];
    }
    for (const std::size_t index : std::span(leaf_indices, leaf_count)) {
      std::uint64_t sum = sums[index];
      if (sum == 0) [[unlikely]] {
        sum = sums[index ^ 1] + sums[index ^ 2] + sums[index ^ 4];
        if (sum == 0)
          sum = sum_window(nodes, samples, to_bits(origins[first + index / slot_count]));
        if (sum == 0) sum = previous_sum;
      }
      store_mean(previous_sum = sum, colors++);
    }
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {

HWY_EXPORT(write_child_samples);
HWY_EXPORT(predict_leaf_colors);

void TrackReference::assign_leaves(const NodeTree& tree, int leaf_level) {
  level = leaf_level;
  positions.clear();
  if (leaf_level == max_level) return;
  const TreeLevel& parents = tree[leaf_level + 1];
  // The headroom absorbs the variation between frames.
  if (positions.capacity() < parents.node_count) positions.reserve(parents.node_count / 4 * 5);
  positions.assign(parents.get_positions().begin(), parents.get_positions().end());
  samples.reserve(parents.node_count);
  HWY_DYNAMIC_DISPATCH(write_child_samples)(parents, tree[leaf_level].colors.data(), &samples[1]);
}

void MotionCompensator::predict_colors(const NodeTree& tree, const TrackReference& reference,
                                       const MotionField& motion, ColorVector* colors) {
  origins_.reserve(tree[reference.level + 1].node_count);
  const NodeRange parents = motion.reference_parents.value_or(
      NodeRange{0, static_cast<std::uint32_t>(reference.positions.size())});
  locator_.add_nodes(std::span(reference.positions).subspan(parents.begin, parents.size()),
                     parents.begin);
  // The previous frame wrote the samples, so they have left the nearer caches.
  for (std::size_t parent = parents.begin; parent < parents.end; parent += 2)
    __builtin_prefetch(&reference.samples[parent]);
  HWY_DYNAMIC_DISPATCH(predict_leaf_colors)(tree, reference, motion, locator_.get_view(),
                                            origins_.data(), colors);
  locator_.remove_nodes();
}

}  // namespace voxcast::codec
#endif
