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

// The largest color value of each type that is wider than a byte. It selects the color range.
using PlyColorMaxima = std::map<PlyType, float>;

struct PlyCloud {
  PointCloud points;  // In file order. Without color properties, every point is white.
  std::size_t non_finite_count = 0;  // Vertices dropped for a NaN or infinite coordinate.
  // The largest change of a double or 32-bit integer coordinate by its conversion to float.
  double max_rounding_error = 0;
  PlyColorMaxima color_maxima;  // Of this file and of sequence_maxima.
};

// Reads the vertices of an ASCII or binary PLY file, which may be untrusted.
Result<PlyCloud> parse_ply(ByteSpan contents, const PlyColorMaxima& sequence_maxima = {});
// The same; error messages start with the path.
Result<PlyCloud> read_ply_file(const std::filesystem::path& path,
                               const PlyColorMaxima& sequence_maxima = {});

// Binary little-endian, with float x y z and uchar red green blue.
Bytes serialize_ply(std::span<const Point> points);

// Replaces each directory in inputs by the PLY files in it, in natural order (frame2 before
// frame10). Fails if an input does not exist or a directory has no PLY file.
Result<std::vector<std::filesystem::path>> list_ply_files(
    std::span<const std::filesystem::path> inputs);

}  // namespace voxcast
