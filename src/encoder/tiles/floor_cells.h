#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "cluster/membership.h"
#include "core/points.h"

// The unit of a tile's load is the occupied cell of the base layer, which stands for a constant
// area of surface.
namespace voxcast {

// The x and z of a cell, in cells. A list has one entry for each occupied cell of a column.
using FloorCell = std::array<std::uint16_t, 2>;

// A cell has an edge of 2^level voxels.
int compute_cell_level(const StageRecord& stage);

// Returns about how much of the full effort's time a tile's frame takes at an EffortController's
// level.
double get_relative_cost(int effort_level, int cell_level);

// Reads a subsample of a large frame, so it may miss a cell that a surface only grazes.
std::vector<FloorCell> list_floor_cells(std::span<const Voxel> voxels, int cell_level);

}  // namespace voxcast
