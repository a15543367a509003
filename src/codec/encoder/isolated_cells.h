#pragma once

#include "codec/encoder/cell_sorter.h"

namespace voxcast::codec {

// Flags the cells whose neighborhood is nearly empty, such as confetti, if they are a large
// share of a base layer that would exceed max_base_layer_size. cells must be in Morton order.
std::vector<bool> find_isolated_cells(std::span<const Cell> cells, std::size_t max_base_layer_size);

}  // namespace voxcast::codec
