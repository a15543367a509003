#include "codec/version1/reference_window.h"

namespace voxcast::codec::version1 {
namespace {

constexpr int block_edge = 1 << block_depth;
constexpr std::size_t block_volume = 1 << (3 * block_depth);
constexpr std::array<PackedColor, tile_size * slot_count> empty_tile{};

constexpr auto get_entry_position = [](const auto& entry) { return entry.block.position; };

}  // namespace

void ReferenceIndex::add_subtree(const Subtree& subtree, int slice_index) {
  for (int level = subtree.cursor.level; level <= subtree.top_level; ++level) {
    find_blocks(subtree.levels[level], {0, subtree.count_refined_nodes(level, subtree.cursor)},
                blocks_);
    for (const Block& block : blocks_) {
      entries_[level].push_back({block, &subtree, static_cast<SliceMask>(1U << slice_index)});
    }
  }
}

void ReferenceIndex::build_index(const FrameTree& tree) {
  for (std::vector<Entry>& entries : entries_) entries.clear();
  add_subtree(tree.trunk, 0);
  for (int slice = 0; slice < tree.slice_count; ++slice) add_subtree(tree.slices[slice], slice);
  for (std::vector<Entry>& entries : entries_) std::ranges::sort(entries, {}, get_entry_position);
}

const ReferenceIndex::Entry* ReferenceIndex::find_block(int level, Position position) const {
  const auto entry = std::ranges::lower_bound(entries_[level], position, {}, get_entry_position);
  return entry != entries_[level].end() && entry->block.position == position ? &*entry : nullptr;
}

void ReferenceWindow::reset(const ReferenceView& view, int level) {
  view_ = view;
  level_ = level;
  cells_.resize(cached_block_count * block_volume, empty_tile.data());
  filled_cells_.resize(cached_block_count * block_volume);
  for (CachedBlock& block : cached_blocks_) block.position = ~Position{0};
}

void ReferenceWindow::fill_block(std::size_t cache_index, Position block) {
  const PackedColor** cells = cells_.data();
  CachedBlock& cached = cached_blocks_[cache_index];
  std::uint16_t* filled_cells = &filled_cells_[cache_index * block_volume];
  for (const std::size_t cell : std::span(filled_cells, cached.node_count))
    cells[cell] = empty_tile.data();
  cached = {block};
  const ReferenceIndex::Entry* entry = view_.index->find_block(level_, block);
  if (entry == nullptr || (entry->slice & view_.slices) == 0) return;
  const Subtree& subtree = *entry->subtree;
  const std::uint32_t begin = entry->block.nodes.begin;
  const std::uint32_t end =
      std::min(entry->block.nodes.end,
               subtree.count_refined_nodes(level_, subtree.layer_ends[view_.layer_index]));
  const Position* positions = subtree.levels[level_].positions.data();
  const PackedColor* child_colors = subtree.levels[level_].child_colors.data();
  for (std::uint32_t node = begin; node < end; ++node) {
    cells[*filled_cells++ = get_cell_index(positions[node])] =
        child_colors + get_child_color_index(node);
  }
  constexpr std::uint32_t colors_per_line = 16;
  for (std::uint32_t node = begin / colors_per_line * colors_per_line; node < end;
       node += colors_per_line) {
    for (int slot = 0; slot < slot_count; ++slot)
      __builtin_prefetch(child_colors + get_child_color_index(node, slot));
  }
  if (begin < end) cached = {block, end - begin, entry->slice};
}

SliceMask ReferenceWindow::load_blocks(Position block, MotionVector vector, bool has_margin) {
  std::array<int, 3> first, last;
  for (int axis = 0; axis < 3; ++axis) {
    first[axis] = get_coordinate(block, axis) + (vector[axis] >> (block_depth + 1));
    last[axis] = first[axis] + (vector[axis] % (2 * block_edge) != 0 || has_margin);
  }
  SliceMask slices = 0;
  for (int x = first[0]; x <= last[0]; ++x) {
    for (int y = first[1]; y <= last[1]; ++y) {
      for (int z = first[2]; z <= last[2]; ++z) {
        const Position position = make_position(x, y, z);
        const std::size_t index = (x & 3) << 4 | (y & 3) << 2 | (z & 3);
        if (cached_blocks_[index].position != position) fill_block(index, position);
        slices |= cached_blocks_[index].slice;
      }
    }
  }
  return slices;
}

}  // namespace voxcast::codec::version1
