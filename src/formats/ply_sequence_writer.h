#pragma once

#include <filesystem>
#include <span>

#include "formats/ply.h"

namespace voxcast {

// Returns the name of a frame's PLY file. Name order is frame order.
std::string get_frame_file_name(std::uint64_t frame_index);

// Writes frames to a directory, one PLY file each.
class PlySequenceWriter {
 public:
  // Creates the directory if it is missing.
  static Result<PlySequenceWriter> open(const std::filesystem::path& directory);

  bool has_existing_frames() const { return !last_existing_name_.empty(); }
  // Fails if a sequence of frame_count frames would leave a frame of an earlier one in the
  // directory, where it would appear to continue the new sequence.
  Status check_no_frame_remains(std::uint64_t frame_count) const;

  // Thread-safe.
  Status write_frame(std::uint64_t frame_index, std::span<const Point> points,
                     const CoordinateOffset& offset = {}) const;

 private:
  explicit PlySequenceWriter(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::filesystem::path directory_;
  std::string last_existing_name_;  // Empty if the directory had no frame.
};

}  // namespace voxcast
