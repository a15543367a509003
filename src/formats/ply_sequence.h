#pragma once

#include "formats/ply.h"

namespace voxcast {

// PLY files that are the frames of one sequence, and therefore share one range of color values.
class PlySequence {
 public:
  // inputs are as for list_ply_files(). Reads every file if the first has colors wider than a byte.
  static Result<PlySequence> open(std::span<const std::filesystem::path> inputs);

  const std::vector<std::filesystem::path>& get_paths() const { return paths_; }

  // If floats round the coordinates of the first non-empty frame, makes all frames relative to a
  // whole-numbered offset near its center, and returns true.
  bool center_coordinates();
  const CoordinateOffset& get_offset() const { return options_.offset; }

  // Thread-safe.
  Result<PlyCloud> read_frame(std::size_t frame_index) const {
    return read_ply_file(paths_[frame_index], options_);
  }

 private:
  std::vector<std::filesystem::path> paths_;
  PlyReadOptions options_;
};

}  // namespace voxcast
