#include "codec/encoder/source_tree.h"

#include <algorithm>

#include "codec/encoder/isolated_cells.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/encoder/source_tree.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

constexpr std::size_t chunk_size = 128;

// Leaves Y and Cr in place and moves Cb up by 32 bits, so that each has room for carries. Cr's is
// below the bits of the count.
constexpr int count_shift = 16;
HWY_INLINE std::uint64_t spread_channels(std::uint64_t color) {
  return (color * 0x1'0000'0001 & 0x001f'f800'ffe0'07fe) + (1 << count_shift);
}

// Vectorized by the compiler.
HWY_INLINE void write_means(std::span<const std::uint64_t> sums, PackedColor* HWY_RESTRICT colors) {
  for (const std::uint64_t sum : sums) {
    const std::uint32_t low = sum, high = sum >> 32;
    const float weight = 1 / static_cast<float>(static_cast<int>(low >> count_shift & 15));
    const auto get_mean = [weight](int channel_sum) -> PackedColor {
      return static_cast<int>(channel_sum * weight + 0.5F);
    };
    *colors++ = get_mean(low >> 21 | (high & 7) << 11) << 21 | get_mean(high >> 11) << 11 |
                get_mean(low >> 1 & 0x1fff) << 1 | occupied_flag;
  }
}

}  // namespace

// Sets the first_children and the colors of nodes from their occupancy. A sum is the difference of
// two running totals, so that no loop depends on a node's number of children.
void average_children(NodeRange nodes, std::uint32_t first_child, const PackedColor* child_colors,
                      SourceLevel& level) {
  const std::uint8_t* occupancy = level.occupancy.data();
  std::uint32_t* first_children = level.first_children.data();
  for (std::size_t begin = nodes.begin; begin < nodes.end; begin += chunk_size) {
    const std::size_t count = std::min(chunk_size, nodes.end - begin);
    std::uint32_t ends[chunk_size], child_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      first_children[begin + index] = first_child + child_count;
      ends[index] = child_count += bit_counts[occupancy[begin + index]];
    }
    std::uint64_t totals[chunk_size * slot_count + 1], sums[chunk_size], total = 0;
    for (std::size_t child = 0; child < child_count; ++child)
      totals[child + 1] = total += spread_channels(child_colors[first_child + child]);
    total = 0;
#pragma clang loop vectorize(disable)
    for (std::size_t index = 0; index < count; ++index) {
      sums[index] = totals[ends[index]] - total;
      total = totals[ends[index]];
    }
    write_means({sums, count}, &level.colors[begin]);
    first_child += child_count;
  }
}

}  // namespace voxcast::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace voxcast::codec {
namespace {

void reserve_level(SourceLevel& level, std::size_t node_count) {
  level.colors.reserve(node_count);
  level.occupancy.reserve(node_count);
  level.first_children.reserve(node_count);
}

}  // namespace

HWY_EXPORT(average_children);

// Divides the cells into those of the octree and those with isolated voxels.
void SourceTreeBuilder::select_cells(const VoxelBox& box, int cell_level,
                                     std::size_t max_base_layer_size) {
  const auto is_inside = [](const Cell& cell, const NodeBox& nodes) {
    return nodes.contains(from_morton_code(cell.code));
  };
  const NodeBox own_cells = box.get_nodes(min_cell_level);
  const NodeBox near_cells = box.get_nodes(min_cell_level, 1 << (cell_level - min_cell_level));
  cells_.assign(sorter_.get_cells().begin(), sorter_.get_cells().end());
  if (box != VoxelBox())
    std::erase_if(cells_, [&](const Cell& cell) { return !is_inside(cell, near_cells); });
  const std::vector<bool> is_isolated = find_isolated_cells(cells_, max_base_layer_size);
  tree_.isolated_voxels.clear();
  SortedCell sorted;
  std::array<PackedColor, cell_volume> colors;
  std::size_t octree_cell_count = 0;
  for (std::size_t cell_index = 0; const Cell cell : cells_) {
    if (!is_isolated[cell_index++]) {
      cells_[octree_cell_count++] = cell;
      continue;
    }
    if (!is_inside(cell, own_cells)) continue;
    sorter_.sort_cell(cell, sorted, colors.data());
    for (std::size_t index = 0; index < sorted.node_counts[0]; ++index) {
      tree_.isolated_voxels.push_back(
          {cell.code * cell_volume + sorted.codes[index], colors[index]});
    }
  }
  cells_.resize(octree_cell_count);
}

void SourceTreeBuilder::complete_nodes(int level, NodeRange nodes, std::uint32_t first_child) {
  HWY_DYNAMIC_DISPATCH(average_children)(nodes, first_child, tree_.levels[level - 1].colors.data(),
                                         tree_.levels[level]);
}

SourceTreeBuilder::NodeCounts SourceTreeBuilder::build_cells(std::size_t first_cell,
                                                             std::size_t end_cell) {
  // No level has more nodes than voxels, so the ranges of different tasks cannot overlap.
  NodeCounts begins;
  begins.fill(first_cell == 0 || first_cell == end_cell ? 0 : cells_[first_cell].first_voxel);
  begins[min_cell_level] = first_cell;
  NodeCounts ends = begins;
  SortedCell sorted;
  for (std::size_t cell = first_cell; cell < end_cell; ++cell) {
    sorter_.sort_cell(cells_[cell], sorted, &tree_.levels[0].colors[ends[0]]);
    for (int level = 1; level <= min_cell_level; ++level) {
      std::copy_n(sorted.occupancy[level - 1].data(), sorted.node_counts[level],
                  &tree_.levels[level].occupancy[ends[level]]);
    }
    for (int level = 0; level <= min_cell_level; ++level) ends[level] += sorted.node_counts[level];
  }
  for (int level = 1; level <= min_cell_level; ++level)
    complete_nodes(level, {begins[level], ends[level]}, begins[level - 1]);
  for (int level = 0; level <= min_cell_level; ++level) ends[level] -= begins[level];
  return ends;
}

void SourceTreeBuilder::build_coarse_levels(int min_root_level) {
  codes_.clear();
  for (const Cell& cell : cells_) codes_.push_back(cell.code);
  int& level = tree_.root_level;
  for (level = min_cell_level; level < min_root_level || tree_.levels[level].node_count > 1;
       ++level) {
    SourceLevel& parents = tree_.levels[level + 1];
    reserve_level(parents, tree_.levels[level].node_count);
    std::uint32_t count = 0;
    for (const MortonCode code : std::span(codes_).first(tree_.levels[level].node_count)) {
      if (count == 0 || codes_[count - 1] != code / slot_count) {
        codes_[count] = code / slot_count;
        parents.occupancy[count++] = 0;
      }
      parents.occupancy[count - 1] |= 1 << code % slot_count;
    }
    parents.node_count = count;
    complete_nodes(level + 1, {0, count}, 0);
  }
  tree_.root_position = codes_.empty() ? 0 : from_morton_code(codes_[0]);
}

const SourceTree& SourceTreeBuilder::build_tree(std::span<const Voxel> voxels, const VoxelBox& box,
                                                int cell_level, std::size_t max_base_layer_size,
                                                const ParallelFor& parallel_for) {
  constexpr std::size_t max_task_count = 16, min_voxels_per_task = 25'000;
  const std::size_t task_count =
      parallel_for ? std::clamp<std::size_t>(voxels.size() / min_voxels_per_task, 1, max_task_count)
                   : 1;
  sorter_.assign_voxels(voxels, static_cast<int>(task_count), parallel_for);
  select_cells(box, cell_level, max_base_layer_size);
  tree_.levels[0].colors.reserve(voxels.size());
  for (int level = 1; level <= min_cell_level; ++level)
    reserve_level(tree_.levels[level], voxels.size());

  std::array<NodeCounts, max_task_count> node_counts{};
  if (task_count > 1) {
    parallel_for(static_cast<int>(task_count), [&](int task) {
      node_counts[task] =
          build_cells(cells_.size() * task / task_count, cells_.size() * (task + 1) / task_count);
    });
  } else {
    node_counts[0] = build_cells(0, cells_.size());
  }
  for (int level = 0; level <= min_cell_level; ++level) {
    tree_.levels[level].node_count = 0;
    for (const NodeCounts& counts : node_counts) tree_.levels[level].node_count += counts[level];
  }
  build_coarse_levels(cell_level + 1);
  return tree_;
}

}  // namespace voxcast::codec
#endif
