#include "formats/ply_sequence.h"

namespace voxcast {

Result<PlySequence> PlySequence::open(std::span<const std::filesystem::path> inputs) {
  auto paths = list_ply_files(inputs);
  VOXCAST_RETURN_IF_ERROR(paths);
  PlySequence sequence;
  sequence.paths_ = *std::move(paths);
  if (sequence.paths_.size() == 1) return sequence;
  for (std::size_t index = 0; index < sequence.paths_.size(); ++index) {
    // A pipe can be read only once.
    if (std::error_code ignored; !is_regular_file(sequence.paths_[index], ignored)) continue;
    const Result<PlyCloud> cloud = sequence.read_frame(index);
    VOXCAST_RETURN_IF_ERROR(cloud);
    if (cloud->color_maxima.empty()) break;
    sequence.color_maxima_ = cloud->color_maxima;
  }
  return sequence;
}

}  // namespace voxcast
