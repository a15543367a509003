#include "codec/octree/region.h"

#include "codec/color/color_prediction.h"

namespace voxcast::codec {
namespace {

// One node beyond the reach of the upsampler, which also predicts the nodes that touch the box.
constexpr int surroundings_width = 3;

}  // namespace

void Region::start_trunk(int level, std::span<const Position> positions) {
  tree_.start_at_nodes(level, positions);
  exact_level_ = surroundings_level_ = level;
  cells_.level = max_level;
  cells_.colors.clear();
  box_ = {};
  for (std::vector<Position>& nodes : surroundings_) nodes.clear();
}

void Region::start_slice(const Region& trunk, const VoxelBox& box) {
  const int cell_level = cells_.level = trunk.cells_.level;
  cells_.colors.clear();
  exact_level_ = surroundings_level_ = trunk.exact_level_;
  upsampler_model_index_ = trunk.upsampler_model_index_;
  box_ = box;
  cell_ranges_.clear();
  positions_.clear();
  for (std::vector<Position>& nodes : surroundings_) nodes.clear();
  const TreeLevel& cells = trunk.tree_[cell_level];
  const int cell_margin = cell_level - exact_level_ == 1 ? (surroundings_width + 1) / 2 : 1;
  const NodeBox own_cells = box.get_nodes(cell_level),
                near_cells = box.get_nodes(cell_level, cell_margin);
  const NodeBox near_nodes = box.get_nodes(exact_level_, surroundings_width);
  const auto add_cell = [&](std::uint32_t cell) {
    if (!near_cells.contains(cells.positions[cell])) return;
    if (own_cells.contains(cells.positions[cell])) {
      if (cell_ranges_.empty() || cell_ranges_.back().end != cell) cell_ranges_.push_back({cell});
      cell_ranges_.back().end = cell + 1;
      positions_.push_back(cells.positions[cell]);
      cells_.colors.push_back(trunk.cells_.colors[cell]);
      return;
    }
    const NodeRange nodes = trunk.tree_.get_descendants(cell_level, {cell, cell + 1}, exact_level_);
    for (const Position node :
         trunk.tree_[exact_level_].get_positions().subspan(nodes.begin, nodes.size())) {
      if (near_nodes.contains(node)) surroundings_[exact_level_].push_back(node);
    }
  };
  // Most cells of a large frame are far from box, so their ancestors are tested first.
  const int ancestor_level = std::min(cell_level + 2, max_level);
  const int depth = ancestor_level - cell_level;
  const NodeBox near_ancestors{
      get_ancestor(near_cells.min, depth),
      get_ancestor(near_cells.end + make_position(1, 1, 1) * ((1 << depth) - 1), depth)};
  const TreeLevel& ancestors = trunk.tree_[ancestor_level];
  for (std::uint32_t ancestor = 0; ancestor < ancestors.node_count; ++ancestor) {
    if (!near_ancestors.contains(ancestors.positions[ancestor])) continue;
    const NodeRange range =
        trunk.tree_.get_descendants(ancestor_level, {ancestor, ancestor + 1}, cell_level);
    for (std::uint32_t cell = range.begin; cell < range.end; ++cell) add_cell(cell);
  }
  tree_.start_at_nodes(cell_level, positions_);
  for (int level = cell_level; level > exact_level_; --level) {
    std::uint8_t* occupancy = tree_[level].children.occupancy.data();
    for (const NodeRange range : cell_ranges_) {
      const NodeRange nodes = trunk.tree_.get_descendants(cell_level, range, level);
      occupancy =
          std::copy_n(&trunk.tree_[level].children.occupancy[nodes.begin], nodes.size(), occupancy);
    }
    tree_.count_children(level);
    tree_.add_children(level);
  }
}

LevelNodes Region::get_level_nodes(int level) {
  while (surroundings_level_ > level && !surroundings_[surroundings_level_].empty())
    predict_surroundings();
  return {level, tree_[level].get_positions(), surroundings_[level]};
}

std::uint32_t Region::predict_children(int level, const Executor& executor) {
  constexpr std::uint32_t min_predictions_per_thread = 1024;
  const LevelNodes nodes = get_level_nodes(level);
  std::uint8_t* occupancy = tree_[level].children.occupancy.data();
  const Executor workers =
      executor.limit_threads(nodes.positions.size(), min_predictions_per_thread);
  if (workers.thread_count == 1 || !nodes.surroundings.empty()) {
    upsamplers_[0].predict_occupancy(nodes, upsampler_model_index_, occupancy);
  } else {
    upsamplers_.resize(std::max<std::size_t>(upsamplers_.size(), workers.thread_count));
    workers.process_ranges(
        nodes.positions.size(), [&](int worker_index, std::uint32_t begin, std::uint32_t end) {
          upsamplers_[worker_index].predict_occupancy(
              {level, nodes.positions.subspan(begin, end - begin), nodes.positions},
              upsampler_model_index_, occupancy + begin);
        });
  }
  return tree_.count_children(level);
}

void Region::interpolate_colors(int source_level, int level, const Executor& executor) {
  for (; source_level > level; --source_level) {
    tree_.link_neighbors(source_level, executor);
    interpolate_child_colors(tree_[source_level], tree_[source_level - 1].colors.data(), executor);
  }
}

void Region::store_cell_colors(int base_level, int cell_level) {
  interpolate_colors(base_level, cell_level);
  const TreeLevel& cells = tree_[cell_level];
  cells_.level = cell_level;
  cells_.colors.assign(cells.colors.data(), cells.colors.data() + cells.node_count);
}

// The surroundings of the next level are the predicted children of those that touch the box.
void Region::predict_surroundings() {
  const int level = surroundings_level_--;
  positions_.clear();
  context_ = surroundings_[level];
  const NodeBox outer_box = box_.get_nodes(level, 1),
                inner_box = box_.get_nodes(level, -surroundings_width);
  std::ranges::copy_if(context_, std::back_inserter(positions_),
                       [&](Position node) { return outer_box.contains(node); });
  std::ranges::copy_if(tree_[level].get_positions(), std::back_inserter(context_),
                       [&](Position node) { return !inner_box.contains(node); });
  occupancy_.resize(positions_.size());
  upsamplers_[0].predict_occupancy({level, positions_, context_}, upsampler_model_index_,
                                   occupancy_.data());
  for (std::size_t node = 0; node < positions_.size(); ++node) {
    for (unsigned slots = occupancy_[node]; slots != 0; slots &= slots - 1)
      surroundings_[level - 1].push_back(2 * positions_[node] +
                                         slot_offsets[std::countr_zero(slots)]);
  }
}

}  // namespace voxcast::codec
