#pragma once

#include <array>
#include <string>

// The printed board with which `voxcast stage calibrate --markers` finds the cameras' poses. It has
// the first six AprilTags of the family 16h5, whose cells are the largest for a size of tag.
namespace voxcast {

inline constexpr int marker_column_count = 3, marker_row_count = 2;
inline constexpr int marker_count = marker_column_count * marker_row_count;
inline constexpr int marker_pitch_cells = 8;  // A marker with its white margin.
// On A0 paper. The cameras' depths give the scale, so the board may be printed at another size.
inline constexpr double marker_cell_size_m = 0.047;

// True for a black cell. The first row is the top of the print.
using BoardCells = std::array<std::array<bool, marker_column_count * marker_pitch_cells>,
                              marker_row_count * marker_pitch_cells>;
BoardCells make_board_cells();

// Returns the center of a marker relative to that of the board, in pitches: rightward, downward.
constexpr std::array<double, 2> get_marker_offset(int marker_id) {
  const int column = marker_id % marker_column_count, row = marker_id / marker_column_count;
  return {column - (marker_column_count - 1) / 2.0, row - (marker_row_count - 1) / 2.0};
}

// Returns an SVG document of an A0 page.
std::string format_board_svg();

}  // namespace voxcast
