#pragma once

#include "slice_design.h"

// Each study prints Markdown tables.
namespace voxcast {

// The view error of each cohort, with today's selection and with each design.
void compare_views(Show& show);
// The selector and its inputs against the best choice with exact errors.
void measure_regret(Show& show);
// Heads, slice identities, delta forms and level changes over frame_count frames.
void measure_motion(Show& show, int frame_count);
// The cost and the seams of tile_count separately encoded tiles, and of missing ones.
void compare_tiles(Show& show, int tile_count);
// How well tiles follow the performers for frame_count frames.
void compare_tile_planners(Show& show, int tile_count, int frame_count);
// The error at the cuts between the slices of one tile.
void compare_seams(Show& show);
// What a more tolerant temporal filter would let a delta form omit.
void compare_filters(Show& show);
// Base quality with cells of several sizes.
void compare_base_layers(Show& show);

}  // namespace voxcast
