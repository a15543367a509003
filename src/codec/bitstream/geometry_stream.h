#pragma once

#include <algorithm>

#include "codec/encoded_frame.h"
#include "codec/geometry/geometry_coder.h"
#include "codec/octree/region.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// The occupancy of one level of a region: a sized stream of GeometryCoder, or one byte for each
// node if they are few or the unit is in fast form.
namespace voxcast::codec {

class GeometryStream {
 public:
  void write_level(Region& region, int level, Form form, ByteWriter writer) {
    const TreeLevel& nodes = region.get_tree()[level];
    const std::uint8_t* occupancy = nodes.children.occupancy.data();
    if (form == Form::Fast) return writer.write_bytes({occupancy, nodes.node_count});
    write_nodes(region.get_level_nodes(level), occupancy, writer);
  }

  void write_nodes(const LevelNodes& nodes, const std::uint8_t* occupancy, ByteWriter writer) {
    if (nodes.positions.size() <= max_raw_node_count)
      return writer.write_bytes({occupancy, nodes.positions.size()});
    stream_.clear();
    coder_.encode_occupancy(nodes, occupancy, stream_);
    writer.write_sized_bytes(stream_);
  }

  // Both return false, leaving the occupancy unspecified, if the input is invalid.
  bool read_level(Region& region, int level, Form form, ByteReader& reader) {
    TreeLevel& nodes = region.get_tree()[level];
    std::uint8_t* occupancy = nodes.children.occupancy.data();
    return form == Form::Fast ? read_raw_nodes(nodes.node_count, occupancy, reader)
                              : read_nodes(region.get_level_nodes(level), occupancy, reader);
  }

  bool read_nodes(const LevelNodes& nodes, std::uint8_t* occupancy, ByteReader& reader) {
    return nodes.positions.size() <= max_raw_node_count
               ? read_raw_nodes(nodes.positions.size(), occupancy, reader)
               : coder_.decode_occupancy(nodes, reader.read_sized_bytes(), occupancy);
  }

  bool load_recent_networks() { return coder_.load_recent_networks(); }

 private:
  static bool read_raw_nodes(std::size_t node_count, std::uint8_t* occupancy, ByteReader& reader) {
    const ByteSpan bytes = reader.read_bytes(node_count);
    std::ranges::copy(bytes, occupancy);
    return !reader.has_failed() && std::ranges::count(bytes, 0) == 0;
  }

  static constexpr std::size_t max_raw_node_count = 8;

  GeometryCoder coder_;
  Bytes stream_;
};

}  // namespace voxcast::codec
