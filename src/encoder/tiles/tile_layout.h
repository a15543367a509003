#pragma once

#include <optional>
#include <span>
#include <vector>

#include "encoder/tiles/floor_cells.h"
#include "protocol/tile_messages.h"

namespace voxcast {

struct TileShare {
  double weight = 1;  // Positive. A tile's load is about proportional to it.
  std::optional<TileBox> previous_box = {};
};

// Divides the whole grid with a k-d tree into one box for each share. Cuts lie on cell boundaries,
// avoid surfaces, and leave cells with their previous owners where they can. A share gets no box if
// the cells occupy too few columns. The loads are also balanced for later_cells, if there are any.
std::vector<std::optional<TileBox>> divide_floor(std::span<const FloorCell> cells, int cell_level,
                                                 std::span<const TileShare> shares,
                                                 std::span<const FloorCell> later_cells = {});

// Returns the cells that the encoder of box fuses: those in it and in one ring around it.
std::size_t count_tile_cells(std::span<const FloorCell> cells, int cell_level, const TileBox& box);

}  // namespace voxcast
