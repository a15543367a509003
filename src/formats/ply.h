#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "core/bytes.h"
#include "core/points.h"
#include "core/result.h"
#include "formats/ply_header.h"

namespace voxcast {

inline constexpr std::size_t max_ply_vertex_count = 100'000'000;

// For each type that is wider than a byte, the largest color value apart from stray ones. It
// selects the color range.
using PlyColorMaxima = std::map<PlyType, float>;

struct PlyReadOptions {
  PlyColorMaxima color_maxima;  // Of the other frames of a sequence.
  // The points are relative to this; if it is empty, to the offset in the file's header.
  std::optional<CoordinateOffset> offset;
};

struct PlyCloud {
  PointCloud points;  // In file order. Without color properties, every point is white.
  std::size_t non_finite_count = 0;     // Vertices dropped for a NaN or infinite coordinate.
  std::size_t clipped_color_count = 0;  // Color values outside their range.
  // The largest change of a coordinate by its conversion to float.
  double max_rounding_error = 0;
  PlyColorMaxima color_maxima;  // Of this file and of the options.
  std::string warning;          // For the user, if the file has no colors.
};

// Reads the vertices of an ASCII or binary PLY file, which may be untrusted.
Result<PlyCloud> parse_ply(ByteSpan contents, const PlyReadOptions& options = {});
// The same; the warning and error messages start with the path.
Result<PlyCloud> read_ply_file(const std::filesystem::path& path,
                               const PlyReadOptions& options = {});

// The same for the contents of path, if they have been read already.
Result<PlyCloud> parse_ply_file(const std::filesystem::path& path, ByteSpan contents,
                                const PlyReadOptions& options);

// True if the vertices have colors of a type that is wider than a byte.
bool has_wide_colors(const PlyHeader& header);

// Binary little-endian, with float x y z and uchar red green blue. An offset becomes a comment.
Bytes serialize_ply(std::span<const Point> points, const CoordinateOffset& offset = {});

// Replaces each directory in inputs by the PLY files in it, in natural order (frame2 before
// frame10, and 1.05 before 1.1). Fails if an input does not exist, or a directory has no PLY file
// or no clear order.
Result<std::vector<std::filesystem::path>> list_ply_files(
    std::span<const std::filesystem::path> inputs);

}  // namespace voxcast
