#pragma once

#include "formats/input_spool.h"
#include "formats/ply.h"

namespace voxcast {

// Returns offset moved by whole numbers to near the center of points, which are relative to it and
// must not be empty.
CoordinateOffset center_offset(CoordinateOffset offset, const PointCloud& points);

// PLY files that are the frames of one sequence, and therefore share one range of color values
// and one offset.
class PlySequence {
 public:
  // inputs are as for list_ply_files(). Reads every header, and all of a pipe or of a file with
  // colors wider than a byte. The offset is that of the first frame with vertices.
  static Result<PlySequence> open(std::span<const std::filesystem::path> inputs);

  const std::vector<std::filesystem::path>& get_paths() const { return paths_; }

  // If floats may round the coordinates of the first non-empty frame, returns the offset moved by
  // whole numbers to near its center. Otherwise returns the current one. A single point that floats
  // hold counts as an empty frame.
  CoordinateOffset find_centered_offset() const;
  void set_offset(const CoordinateOffset& offset) { options_.offset = offset; }
  CoordinateOffset get_offset() const { return options_.offset.value_or(CoordinateOffset{}); }

  // Thread-safe. The points are relative to offset, or else to get_offset().
  Result<PlyCloud> read_frame(std::size_t frame_index,
                              const std::optional<CoordinateOffset>& offset = {}) const;

 private:
  Status scan_frame(std::size_t frame_index);

  std::vector<std::filesystem::path> paths_;
  InputSpool spool_;
  PlyReadOptions options_;
};

}  // namespace voxcast
