#include "formats/ply_sequence_writer.h"

#include <fnmatch.h>

#include <fmt/core.h>

#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr const char* frame_file_pattern = "frame_[0-9][0-9][0-9][0-9][0-9][0-9][0-9][0-9].ply";

}  // namespace

std::string get_frame_file_name(std::uint64_t frame_index) {
  return fmt::format("frame_{:08}.ply", frame_index);
}

Result<PlySequenceWriter> PlySequenceWriter::open(const std::filesystem::path& directory) {
  PlySequenceWriter writer(directory);
  try {
    std::filesystem::create_directories(directory);
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      const std::string name = entry.path().filename();
      if (fnmatch(frame_file_pattern, name.c_str(), 0) == 0) {
        writer.last_existing_name_ = std::max(writer.last_existing_name_, name);
      }
    }
  } catch (const std::filesystem::filesystem_error& error) {
    return make_error(ErrorCode::Io,
                      fmt::format("{}: {}", directory.string(), error.code().message()));
  }
  return writer;
}

Status PlySequenceWriter::check_no_frame_remains(std::uint64_t frame_count) const {
  if (last_existing_name_ < get_frame_file_name(frame_count)) return {};
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("output directory {} already contains exported frames, up to {}; "
                                "remove them or choose another directory",
                                directory_.string(), last_existing_name_));
}

Status PlySequenceWriter::write_frame(std::uint64_t frame_index, std::span<const Point> points,
                                      const CoordinateOffset& offset) const {
  return write_file(directory_ / get_frame_file_name(frame_index), serialize_ply(points, offset),
                    {.is_durable = false, .is_unnamed = true});
}

}  // namespace voxcast
