#include "codec/encoder/source_tree.h"

#include "codec/encoder/isolated_cells.h"
#include "codec/simd_targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/encoder/source_tree.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace voxcast::codec::HWY_NAMESPACE {
namespace {

constexpr std::size_t chunk_size = 512;

// Running totals at the end of each parent. Differences give each parent's own, so that the loop
// over the children has no branch. The channels are split over two words to leave room for carries.
struct RunningTotals {
  std::uint32_t luma_and_cr[chunk_size + 1];   // From bits 18 and 1.
  std::uint32_t cb_and_count[chunk_size + 1];  // From bits 11 and 0.
  std::uint8_t occupancy[chunk_size + 1];
};

// Vectorized by the compiler.
HWY_INLINE void write_parents(const RunningTotals& totals, std::size_t count,
                              std::uint32_t first_child, PackedColor* HWY_RESTRICT colors,
                              std::uint8_t* HWY_RESTRICT occupancy,
                              std::uint32_t* HWY_RESTRICT first_children) {
  for (std::size_t index = 0; index < count; ++index) {
    const std::uint32_t luma_and_cr = totals.luma_and_cr[index + 1] - totals.luma_and_cr[index];
    const std::int32_t cb_and_count = totals.cb_and_count[index + 1] - totals.cb_and_count[index];
    const float weight = 1 / static_cast<float>(cb_and_count & 0x7ff);
    const auto get_mean = [weight](std::int32_t sum) -> PackedColor {
      return static_cast<int>(sum * weight + 0.5F);
    };
    colors[index] = get_mean(luma_and_cr >> 18) << 21 | get_mean(cb_and_count >> 11) << 11 |
                    get_mean(luma_and_cr >> 1 & 0xffff) << 1 | occupied_flag;
    occupancy[index] = totals.occupancy[index + 1] ^ totals.occupancy[index];
    first_children[index] = first_child + (totals.cb_and_count[index] & 0x7ff);
  }
}

// Appends the parents of children to parents at first_parent, replaces the start of codes with the
// parents' codes, and returns their count.
template <typename Code>
HWY_INLINE std::uint32_t merge_siblings(Code* codes, NodeRange children,
                                        const PackedColor* child_colors, SourceLevel& parents,
                                        std::uint32_t first_parent) {
  std::uint32_t parent_count = 0;
  for (std::size_t begin = 0, end = 0; begin < children.size(); begin = end) {
    end = std::min<std::size_t>(begin + chunk_size, children.size());
    while (end < children.size() && codes[end] / slot_count == codes[end - 1] / slot_count) --end;
    RunningTotals totals;
    std::uint32_t luma_and_cr = totals.luma_and_cr[0] = 0,
                  cb_and_count = totals.cb_and_count[0] = 0;
    std::uint32_t occupancy = totals.occupancy[0] = 0;
    std::size_t count = 0;
    MortonCode previous_code = ~MortonCode{0};
    for (std::size_t child = begin; child < end; ++child) {
      const MortonCode code = codes[child];
      const PackedColor color = child_colors[children.begin + child];
      count += code / slot_count != previous_code;
      codes[parent_count + count - 1] = previous_code = code / slot_count;
      totals.luma_and_cr[count] = luma_and_cr += color >> 21 << 18 | (color & 0x7fe);
      totals.cb_and_count[count] = cb_and_count += color & (0x1ff800 | occupied_flag);
      totals.occupancy[count] = occupancy ^= 1U << code % slot_count;
    }
    const std::uint32_t first = first_parent + parent_count;
    write_parents(totals, count, children.begin + begin, &parents.colors[first],
                  &parents.occupancy[first], &parents.first_children[first]);
    parent_count += count;
  }
  return parent_count;
}

}  // namespace

// ends holds the index after the last node of each level so far; sorted is the next cell.
void build_cell_levels(SortedCell& sorted, SourceLevel* levels, std::uint32_t* ends) {
  auto count = static_cast<std::uint32_t>(sorted.voxel_count);
  for (int level = 0; level < min_cell_level; ++level) {
    const NodeRange children{ends[level], ends[level] + count};
    ends[level] = children.end;
    count = merge_siblings(sorted.codes.data(), children, levels[level].colors.data(),
                           levels[level + 1], ends[level + 1]);
  }
  ++ends[min_cell_level];
}

std::uint32_t build_coarse_level(MortonCode* codes, const SourceLevel& children,
                                 SourceLevel& parents) {
  return merge_siblings(codes, {0, children.node_count}, children.colors.data(), parents, 0);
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

HWY_EXPORT(build_cell_levels);
HWY_EXPORT(build_coarse_level);

void SourceTreeBuilder::extract_isolated_voxels(std::size_t max_base_layer_size) {
  const std::vector<bool> is_isolated =
      find_isolated_cells(sorter_.get_cells(), max_base_layer_size);
  cells_.clear();
  tree_.isolated_voxels.clear();
  SortedCell sorted;
  std::array<PackedColor, cell_volume> colors;
  for (std::size_t cell_index = 0; const Cell& cell : sorter_.get_cells()) {
    if (!is_isolated[cell_index++]) {
      cells_.push_back(cell);
      continue;
    }
    sorter_.sort_cell(cell, sorted, colors.data());
    for (std::size_t index = 0; index < sorted.voxel_count; ++index) {
      tree_.isolated_voxels.push_back(
          {cell.code * cell_volume + sorted.codes[index], colors[index]});
    }
  }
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
    HWY_DYNAMIC_DISPATCH(build_cell_levels)(sorted, tree_.levels.data(), ends.data());
  }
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
    parents.node_count =
        HWY_DYNAMIC_DISPATCH(build_coarse_level)(codes_.data(), tree_.levels[level], parents);
  }
  tree_.root_position = codes_.empty() ? 0 : from_morton_code(codes_[0]);
}

const SourceTree& SourceTreeBuilder::build(std::span<const Voxel> voxels,
                                           std::size_t max_base_layer_size, int min_root_level,
                                           const ParallelFor& parallel_for) {
  constexpr std::size_t max_task_count = 8, min_voxels_per_task = 25'000;
  const std::size_t task_count =
      parallel_for ? std::clamp<std::size_t>(voxels.size() / min_voxels_per_task, 1, max_task_count)
                   : 1;
  sorter_.assign_voxels(voxels, static_cast<int>(task_count), parallel_for);
  extract_isolated_voxels(max_base_layer_size);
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
  build_coarse_levels(min_root_level);
  return tree_;
}

}  // namespace voxcast::codec
#endif
