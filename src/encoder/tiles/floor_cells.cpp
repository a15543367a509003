#include "encoder/tiles/floor_cells.h"

#include <algorithm>
#include <cmath>

#include <boost/unordered/unordered_flat_set.hpp>

namespace voxcast {

// Smaller voxels add layers at the top, and leave the lower rungs as they are with 4 mm voxels.
int compute_cell_level(const StageRecord& stage) {
  constexpr double max_cell_size_m = 0.07;  // Larger cells lack base quality.
  return std::clamp(static_cast<int>(std::log2(max_cell_size_m / stage.voxel_size_m)), 4, 15);
}

// journal/tile-planning.md has the measurements. Smaller voxels allow coarse fusion.
double get_relative_cost(int effort_level, int cell_level) {
  constexpr std::array costs = {1.0, 0.9, 0.7, 0.6, 0.15},
                       small_voxel_costs = {1.0, 0.9, 0.45, 0.32, 0.1};
  return (cell_level > 4 ? small_voxel_costs
                         : costs)[std::min<std::size_t>(effort_level, costs.size() - 1)];
}

std::vector<FloorCell> list_floor_cells(std::span<const Voxel> voxels, int cell_level) {
  constexpr std::size_t max_read_count = 100'000;
  boost::unordered_flat_set<std::uint64_t> keys;
  std::vector<FloorCell> cells;
  const std::size_t stride = 1 + voxels.size() / max_read_count;
  for (std::size_t index = 0; index < voxels.size(); index += stride) {
    const Voxel& voxel = voxels[index];
    const std::uint16_t x = voxel.x >> cell_level, y = voxel.y >> cell_level,
                        z = voxel.z >> cell_level;
    if (keys.insert(std::uint64_t{x} << 32 | std::uint64_t{y} << 16 | z).second)
      cells.push_back({x, z});
  }
  return cells;
}

}  // namespace voxcast
