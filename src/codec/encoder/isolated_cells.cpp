#include "codec/encoder/isolated_cells.h"

namespace voxcast::codec {
namespace {

// Returns the voxel count up to which a cell is sparse, relative to the typical cell of a surface.
double compute_sparse_cell_limit(std::span<const Cell> cells) {
  constexpr double max_limit = 32, typical_to_sparse_ratio = 3;
  // Weights of voxel_count squared keep the mean on the surfaces even if most voxels are confetti.
  double weight_sum = 1, weighted_sum = 0;
  for (const Cell& cell : cells) {
    const double weight = static_cast<double>(cell.surface_voxel_count) * cell.surface_voxel_count;
    weight_sum += weight;
    weighted_sum += weight * cell.surface_voxel_count;
  }
  return std::min(weighted_sum / weight_sum / typical_to_sparse_ratio, max_limit);
}

// Counts the surface voxels of cell and of its six face neighbors.
std::uint64_t count_nearby_voxels(const Cell& cell, std::span<const Cell> cells) {
  const Position position = from_morton_code(cell.code);
  std::uint64_t voxel_count = cell.surface_voxel_count;
  for (int axis = 0; axis < 3; ++axis) {
    const Position step = slot_offsets[get_slot_bit(axis)];
    for (const Position neighbor : {position - step, position + step}) {
      const MortonCode code = to_morton_code(neighbor);
      const auto match = std::ranges::lower_bound(cells, code, {}, &Cell::code);
      if (match != cells.end() && match->code == code) voxel_count += match->surface_voxel_count;
    }
  }
  return voxel_count;
}

}  // namespace

std::vector<bool> find_isolated_cells(std::span<const Cell> cells,
                                      std::size_t max_base_layer_size) {
  const auto should_isolate_cells = [&](std::size_t count) {
    // An isolated cell takes about three bytes, and a cell on a surface about one.
    return cells.size() + 2 * count > max_base_layer_size && 12 * count > cells.size();
  };
  const double limit = compute_sparse_cell_limit(cells);
  const auto is_sparse = [limit](const Cell& cell) { return cell.surface_voxel_count <= limit; };
  std::vector<bool> flags(cells.size());
  if (!should_isolate_cells(std::ranges::count_if(cells, is_sparse))) return flags;
  std::size_t isolated_count = 0;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const Cell& cell = cells[index];
    flags[index] = cell.surface_voxel_count == 0 ||
                   (is_sparse(cell) && count_nearby_voxels(cell, cells) <= limit);
    isolated_count += flags[index];
  }
  return should_isolate_cells(isolated_count) ? flags : std::vector<bool>(cells.size());
}

}  // namespace voxcast::codec
