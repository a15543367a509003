#include "codec/encoder/isolated_cells.h"

#include <numeric>

namespace voxcast::codec {
namespace {

// A larger cluster is a surface, however thinly it is sampled.
constexpr std::uint32_t max_isolated_cluster_size = 16;

// Returns the voxel count up to which a cell is sparse, relative to the typical cell of a surface.
double compute_sparse_cell_limit(std::span<const Cell> cells) {
  constexpr double max_limit = 32, typical_to_sparse_ratio = 3;
  // Weights of voxel_count squared keep the mean on the surfaces even if most voxels are confetti.
  double weight_sum = 1, weighted_sum = 0;
  for (const Cell& cell : cells) {
    const double weight = static_cast<double>(cell.voxel_count) * cell.voxel_count;
    weight_sum += weight;
    weighted_sum += weight * cell.voxel_count;
  }
  return std::min(weighted_sum / weight_sum / typical_to_sparse_ratio, max_limit);
}

// A cluster is a set of cells connected by faces. Returns, for each cell, the index of the cell that
// represents its cluster.
std::vector<std::uint32_t> find_clusters(std::span<const Cell> cells) {
  std::vector<std::uint32_t> parents(cells.size());
  std::iota(parents.begin(), parents.end(), 0);
  const auto find_root = [&](std::size_t index) {
    while (parents[index] != index) index = parents[index] = parents[parents[index]];
    return index;
  };
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const Position position = from_morton_code(cells[index].code);
    for (int axis = 0; axis < 3; ++axis) {
      const MortonCode code = to_morton_code(position + slot_offsets[get_slot_bit(axis)]);
      const auto neighbor = std::ranges::lower_bound(cells, code, {}, &Cell::code);
      if (neighbor == cells.end() || neighbor->code != code) continue;
      parents[find_root(neighbor - cells.begin())] = find_root(index);
    }
  }
  for (std::size_t index = 0; index < cells.size(); ++index) parents[index] = find_root(index);
  return parents;
}

}  // namespace

std::vector<bool> find_isolated_cells(std::span<const Cell> cells,
                                      std::size_t max_base_layer_size) {
  const auto is_worth_isolating = [&](std::size_t count) {
    // An isolated cell takes about three bytes, and a cell on a surface about one.
    return cells.size() + 2 * count > max_base_layer_size && 12 * count > cells.size();
  };
  const double limit = compute_sparse_cell_limit(cells);
  const auto is_sparse = [limit](const Cell& cell) { return cell.voxel_count <= limit; };
  std::vector<bool> flags(cells.size());
  if (!is_worth_isolating(std::ranges::count_if(cells, is_sparse))) return flags;

  struct Cluster {
    std::uint32_t cell_count, voxel_count;
  };
  const std::vector<std::uint32_t> cluster_indices = find_clusters(cells);
  std::vector<Cluster> clusters(cells.size());
  for (std::size_t index = 0; index < cells.size(); ++index) {
    ++clusters[cluster_indices[index]].cell_count;
    clusters[cluster_indices[index]].voxel_count += cells[index].voxel_count;
  }
  std::size_t isolated_count = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const auto [cell_count, voxel_count] = clusters[cluster_indices[index]];
    flags[index] = cell_count <= max_isolated_cluster_size && voxel_count <= limit * cell_count;
    isolated_count += flags[index];
  }
  return is_worth_isolating(isolated_count) ? flags : std::vector<bool>(cells.size());
}

}  // namespace voxcast::codec
