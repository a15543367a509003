#include "encoder/tiles/tile_layout.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

namespace voxcast {
namespace {

// A cut's cost is the larger of its two sides' loads over their shares, plus these terms.
constexpr double seam_cost = 0.5;        // Times the fraction of the cells that touch the cut.
constexpr double clearance_cost = 0.05;  // The same for the cells up to clearance_width from it.
constexpr double move_cost = 0.15;       // Times the fraction of the cells that change their owner.
constexpr double skew_cost = 0.1;        // Times the difference of the sides' fractions of tiles.
constexpr int clearance_width = 4;

bool contains_cell(const TileBox& box, FloorCell cell, int cell_level, int ring_width = 0) {
  for (int axis = 0; axis < 2; ++axis) {
    if (cell[axis] + ring_width < static_cast<int>(box.min[axis] >> cell_level) ||
        cell[axis] - ring_width >= static_cast<int>(box.end[axis] >> cell_level))
      return false;
  }
  return true;
}

class FloorDivider {
 public:
  FloorDivider(std::array<std::span<const FloorCell>, 2> phases, int cell_level,
               std::span<const TileShare> shares)
      : cell_level_(cell_level), shares_(shares.begin(), shares.end()), boxes_(shares.size()) {
    std::vector<double> loads(shares.size());
    for (std::uint32_t phase = 0; phase < phases.size(); ++phase) {
      for (const FloorCell position : phases[phase]) {
        // A forecast may leave the grid, where no cut can lie.
        if (!contains_cell({}, position, cell_level)) continue;
        const auto owner = std::ranges::find_if(shares, [&](const TileShare& share) {
          return share.previous_box && contains_cell(*share.previous_box, position, cell_level);
        });
        cells_.push_back({position, static_cast<std::uint32_t>(owner - shares.begin()), phase});
        if (owner != shares.end()) loads[cells_.back().owner] += 1 / owner->weight;
      }
    }
    // A new tile starts beside the one with the highest load.
    for (std::size_t index = 0; index < shares.size(); ++index) {
      if (shares[index].previous_box) continue;
      const auto neighbor = std::ranges::max_element(loads);
      shares_[index].previous_box =
          shares_[neighbor - loads.begin()].previous_box.value_or(TileBox());
      loads[index] = *neighbor /= 2;
    }
  }

  std::vector<std::optional<TileBox>> divide_cells() {
    std::vector<std::size_t> tiles(shares_.size());
    std::iota(tiles.begin(), tiles.end(), 0);
    if (!tiles.empty()) divide_box({}, cells_, tiles);
    return std::move(boxes_);
  }

 private:
  struct Cell {
    FloorCell position;
    std::uint32_t owner;  // An index of shares_, or its size.
    std::uint32_t phase;  // 1 for one of the later cells.
  };
  struct Cut {
    double cost = std::numeric_limits<double>::infinity();
    int axis = 0, coordinate = 0;
    std::size_t lower_tile_count = 0;
  };

  void divide_box(const TileBox& box, std::span<Cell> cells, std::span<std::size_t> tiles) {
    Cut cut;
    for (int axis = 0; axis < 2 && tiles.size() > 1 && !cells.empty(); ++axis)
      find_cut(axis, cells, tiles, cut);
    if (cut.lower_tile_count == 0) {
      boxes_[std::ranges::min(tiles)] = box;
      return;
    }
    sort_tiles(cut.axis, tiles);
    const std::span<Cell> upper_cells = std::ranges::partition(
        cells, [&](const Cell& cell) { return cell.position[cut.axis] < cut.coordinate; });
    TileBox lower_box = box, upper_box = box;
    lower_box.end[cut.axis] = upper_box.min[cut.axis] = cut.coordinate << cell_level_;
    divide_box(lower_box, cells.first(cells.size() - upper_cells.size()),
               tiles.first(cut.lower_tile_count));
    divide_box(upper_box, upper_cells, tiles.subspan(cut.lower_tile_count));
  }

  // In this order, the tiles below any previous cut are a prefix.
  void sort_tiles(int axis, std::span<std::size_t> tiles) const {
    std::ranges::sort(tiles, {}, [&](std::size_t tile) {
      const TileBox& box = *shares_[tile].previous_box;
      return std::tuple(box.min[axis], box.end[axis], tile);
    });
  }

  // Replaces best_cut with any cheaper cut across axis.
  void find_cut(int axis, std::span<const Cell> cells, std::span<std::size_t> tiles,
                Cut& best_cut) const {
    sort_tiles(axis, tiles);
    const auto get_coordinate = [axis](const Cell& cell) -> int { return cell.position[axis]; };
    const auto [first_cell, last_cell] = std::ranges::minmax(cells, {}, get_coordinate);
    const int first = get_coordinate(first_cell), width = get_coordinate(last_cell) - first + 1;
    // By owner, then by column: the cells below that column. The last two rows are by phase
    // instead.
    const std::size_t first_phase_row = shares_.size() + 1;
    std::vector<std::vector<int>> sums(first_phase_row + 2, std::vector<int>(width + 1));
    for (const Cell& cell : cells) {
      for (const std::size_t row : {std::size_t{cell.owner}, first_phase_row + cell.phase})
        ++sums[row][get_coordinate(cell) - first + 1];
    }
    for (std::vector<int>& row : sums) std::partial_sum(row.begin(), row.end(), row.begin());
    // Returns the cells in a range of columns over all cells, in the phase that has more there.
    const auto get_fraction = [&](int begin, int end) {
      const auto count_cells = [&](const std::vector<int>& row) {
        return row[std::min(end, width)] - row[std::max(begin, 0)];
      };
      const std::vector<int>&early = sums[first_phase_row], &late = sums[first_phase_row + 1];
      return 1.0 * std::max(count_cells(early), count_cells(late)) /
             std::max(early[width], late[width]);
    };

    double total_weight = 0, lower_weight = 0;
    std::vector<int> moved_counts(width);
    for (const std::size_t tile : tiles) {
      total_weight += shares_[tile].weight;
      for (int column = 1; column < width; ++column) moved_counts[column] += sums[tile][column];
    }
    for (std::size_t count = 1; count < tiles.size(); ++count) {
      const std::vector<int>& owned = sums[tiles[count - 1]];
      lower_weight += shares_[tiles[count - 1]].weight;
      const double lower_share = lower_weight / total_weight;
      for (int column = 1; column < width; ++column) {
        moved_counts[column] += owned[width] - 2 * owned[column];
        const double cost =
            std::max(get_fraction(0, column + 1) / lower_share,
                     get_fraction(column - 1, width) / (1 - lower_share)) +
            seam_cost * get_fraction(column - 1, column + 1) +
            clearance_cost * get_fraction(column - clearance_width, column + clearance_width) +
            move_cost * moved_counts[column] / cells.size() +
            skew_cost * std::abs(2.0 * count / tiles.size() - 1);
        if (cost < best_cut.cost) best_cut = {cost, axis, first + column, count};
      }
    }
  }

  int cell_level_;
  std::vector<TileShare> shares_;  // Each has a previous_box.
  std::vector<Cell> cells_;
  std::vector<std::optional<TileBox>> boxes_;
};

}  // namespace

std::vector<std::optional<TileBox>> divide_floor(std::span<const FloorCell> cells, int cell_level,
                                                 std::span<const TileShare> shares,
                                                 std::span<const FloorCell> later_cells) {
  return FloorDivider({cells, later_cells}, cell_level, shares).divide_cells();
}

std::size_t count_tile_cells(std::span<const FloorCell> cells, int cell_level, const TileBox& box) {
  return std::ranges::count_if(
      cells, [&](FloorCell cell) { return contains_cell(box, cell, cell_level, 1); });
}

}  // namespace voxcast
