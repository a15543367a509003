#include <cstddef>
#include <cstring>

#include <fmt/format.h>

#include "formats/ply.h"

namespace voxcast {

Bytes serialize_ply(std::span<const Point> points, const CoordinateOffset& offset) {
  const std::string comment = offset == CoordinateOffset{}
                                  ? ""
                                  : fmt::format("comment offset {}\n", fmt::join(offset, " "));
  const std::string header = fmt::format(
      "ply\nformat binary_little_endian 1.0\n{}element vertex {}\n"
      "property float x\nproperty float y\nproperty float z\n"
      "property uchar red\nproperty uchar green\nproperty uchar blue\nend_header\n",
      comment, points.size());
  constexpr std::size_t record_size = offsetof(Point, size_log2);
  Bytes contents(header.size() + points.size() * record_size);
  std::memcpy(contents.data(), header.data(), header.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    std::memcpy(&contents[header.size() + index * record_size], &points[index], record_size);
  }
  return contents;
}

}  // namespace voxcast
