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
    if (form == Form::Fast || nodes.node_count <= max_raw_node_count)
      return writer.write_bytes({occupancy, nodes.node_count});
    stream_.clear();
    coder_.encode_occupancy(region.get_level_nodes(level), occupancy, stream_);
    writer.write_sized_bytes(stream_);
  }

  // Returns false, leaving the occupancy unspecified, if the input is invalid.
  bool read_level(Region& region, int level, Form form, ByteReader& reader) {
    TreeLevel& nodes = region.get_tree()[level];
    std::uint8_t* occupancy = nodes.children.occupancy.data();
    if (form != Form::Fast && nodes.node_count > max_raw_node_count)
      return coder_.decode_occupancy(region.get_level_nodes(level), reader.read_sized_bytes(),
                                     occupancy);
    const ByteSpan bytes = reader.read_bytes(nodes.node_count);
    std::ranges::copy(bytes, occupancy);
    return !reader.has_failed() && std::ranges::count(bytes, 0) == 0;
  }

 private:
  static constexpr std::size_t max_raw_node_count = 8;

  GeometryCoder coder_;
  Bytes stream_;
};

}  // namespace voxcast::codec
