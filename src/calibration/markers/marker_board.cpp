#include "calibration/markers/marker_board.h"

#include <algorithm>

#include <apriltag.h>
#include <fmt/format.h>
#include <tag16h5.h>

namespace voxcast {

BoardCells make_board_cells() {
  BoardCells cells{};
  apriltag_family_t* const family = tag16h5_create();
  for (int id = 0; id < marker_count; ++id) {
    // The top left cell of the marker's black square, which has a white margin of one cell.
    const int first_row = id / marker_column_count * marker_pitch_cells + 1;
    const int first_column = id % marker_column_count * marker_pitch_cells + 1;
    for (int row = 0; row < family->width_at_border; ++row)
      std::fill_n(&cells[first_row + row][first_column], family->width_at_border, true);
    for (std::uint32_t bit = 0; bit < family->nbits; ++bit) {
      const bool is_white = (family->codes[id] >> (family->nbits - 1 - bit) & 1) != 0;
      cells[first_row + family->bit_y[bit]][first_column + family->bit_x[bit]] = !is_white;
    }
  }
  tag16h5_destroy(family);
  return cells;
}

std::string format_board_svg() {
  constexpr double page_width_mm = 1189, page_height_mm = 841;
  constexpr double cell_size_mm = 1000 * marker_cell_size_m;
  const BoardCells cells = make_board_cells();
  // One path, since a printer leaves hairlines between separate rectangles.
  std::string path;
  for (std::size_t row = 0; row < cells.size(); ++row) {
    for (std::size_t column = 0; column < cells[row].size(); ++column) {
      if (cells[row][column]) path += fmt::format("M{} {}h1v1h-1z", column, row);
    }
  }
  return fmt::format(
      R"svg(<svg xmlns="http://www.w3.org/2000/svg" width="{0}mm" height="{1}mm" viewBox="0 0 {0} {1}">
<rect width="{0}" height="{1}" fill="white"/>
<path transform="translate({2:g} {3:g}) scale({4:g})" d="{5}"/>
<text x="{6:g}" y="{7:g}" font-family="sans-serif" font-size="20" text-anchor="middle">This edge faces the audience</text>
</svg>
)svg",
      page_width_mm, page_height_mm, (page_width_mm - cell_size_mm * cells[0].size()) / 2,
      (page_height_mm - cell_size_mm * cells.size()) / 2, cell_size_mm, path, page_width_mm / 2,
      page_height_mm - 18);
}

}  // namespace voxcast
