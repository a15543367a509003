#include <deque>
#include <ranges>

#include <fmt/format.h>
#include <boost/unordered/unordered_flat_set.hpp>

#include "studies.h"

namespace voxcast {

using namespace codec;

namespace {

// Returns the id of the tile that owns a cell.
using TilePlan = std::function<int(Position cell)>;
using TilePlanner = std::function<TilePlan(std::span<const Position> cells)>;

TilePlanner make_box_planner(const Show& show, int max_cell_count, double surface_weight,
                             double stability_weight) {
  const int level = show.get_cell_level();
  CutPlanner planner({.cell_level = level,
                      .cell_size_m = show.get_cell_size_m(),
                      .max_cell_count = max_cell_count,
                      .has_only_vertical_cuts = true,
                      .surface_weight = surface_weight,
                      .stability_weight = stability_weight});
  return [planner, level](std::span<const Position> cells) mutable -> TilePlan {
    return [boxes = planner.plan_boxes(cells, {}), level](Position cell) {
      const VoxelCoordinates corner = {get_coordinate(cell, 0) << level,
                                       get_coordinate(cell, 1) << level,
                                       get_coordinate(cell, 2) << level};
      return std::ranges::find_if(
                 boxes, [&](const PlannedBox& box) { return contains_voxel(box.box, corner); })
          ->id;
    };
  };
}

void measure_planner(const char* name, const TilePlanner& plan_tiles,
                     std::span<const std::vector<Position>> frames, int plan_interval) {
  constexpr int delay_frame_count = 3;  // For the plan to reach the rigs and the encoders.
  std::deque<TilePlan> plans;
  double count = 0, tile_count = 0, cut_share = 0, moved_share = 0, load_sum = 0, max_load = 0;
  for (int frame = 0; frame < std::ssize(frames); ++frame) {
    const std::vector<Position>& cells = frames[frame];
    plans.push_back(frame % plan_interval == 0 ? plan_tiles(cells) : plans.back());
    if (frame <= delay_frame_count) continue;
    const TilePlan &plan = plans[frame - delay_frame_count],
                   &previous_plan = plans[frame - delay_frame_count - 1];
    const boost::unordered_flat_set<Position> occupied(cells.begin(), cells.end());
    std::map<int, double> shares;
    for (const Position cell : cells) {
      const int id = plan(cell);
      shares[id] += 1.0 / cells.size();
      moved_share += (id != previous_plan(cell)) / static_cast<double>(cells.size());
      for (const Position neighbor : {cell + make_position(1, 0, 0), cell + make_position(0, 0, 1)})
        cut_share += (occupied.contains(neighbor) && plan(neighbor) != id) /
                     static_cast<double>(cells.size());
    }
    const double load = shares.size() * std::ranges::max(std::views::values(shares));
    load_sum += load;
    max_load = std::max(max_load, load);
    tile_count += shares.size();
    ++count;
  }
  fmt::print("| {} | {:.1f} | {:.2f} | {:.2f} ({:.2f}) | {:.0f} |\n", name, tile_count / count,
             100 * cut_share / count, load_sum / count, max_load, 100 * 30 * moved_share / count);
}

}  // namespace

void compare_tile_planners(Show& show, int tile_count, int frame_count) {
  std::vector<std::vector<Position>> frames;
  for (int frame = 0; frame < frame_count; ++frame) {
    show.advance_frame();
    frames.push_back(list_nodes(show.get_voxels(), show.get_cell_level()));
  }
  const auto max_cell_count = static_cast<int>(1.2 * frames[0].size() / tile_count);
  fmt::print(
      "| Planner | Tiles | Cut faces for 100 cells | Largest tile over the mean: mean (worst) | "
      "Cells that change owner, % a second |\n");
  measure_planner("Equal boxes, anew", make_box_planner(show, max_cell_count, 0, 0), frames, 1);
  measure_planner("Boxes in gaps, anew", make_box_planner(show, max_cell_count, 1, 0), frames, 1);
  measure_planner("Boxes in gaps, stable", make_box_planner(show, max_cell_count, 1, 2), frames, 1);
  measure_planner("That, every 6 frames", make_box_planner(show, max_cell_count, 1, 2), frames, 6);
  measure_planner("That, never again", make_box_planner(show, max_cell_count, 1, 2), frames,
                  frame_count);
}

}  // namespace voxcast
