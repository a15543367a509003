#pragma once

#include <set>

#include "protocol/field_serialization.h"

namespace voxcast {

// The relays at or below one relay that have had the log with digest. Each relay sends its own to
// its first source, so that an operator confirms a command by asking only the roots.
struct SubtreeReport {
  static constexpr std::size_t max_size = 600;

  std::uint64_t digest = 0;
  // The differences between the relays' indices in the Membership::nodes of that log, as varints.
  std::string encoded_indices;
  bool is_complete = false;  // No relay below is still awaited.
  bool operator==(const SubtreeReport&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.digest, self.encoded_indices, self.is_complete);
  }

  // Omits the indices that exceed max_size bytes.
  void set_indices(const std::set<std::uint32_t>& indices) {
    Bytes bytes;
    ByteWriter writer(bytes);
    std::uint32_t previous_index = 0;
    for (const std::uint32_t index : indices) {
      if (bytes.size() >= max_size) break;
      writer.write_varint(index - std::exchange(previous_index, index));
    }
    encoded_indices = as_string_view(bytes);
  }

  std::set<std::uint32_t> get_indices() const {
    std::set<std::uint32_t> indices;
    ByteReader reader(as_byte_span(encoded_indices));
    for (std::uint32_t index = 0; reader.get_remaining_size() > 0;) {
      index += reader.read_varint<std::uint32_t>();
      if (reader.has_failed()) break;
      indices.insert(indices.end(), index);
    }
    return indices;
  }
};

}  // namespace voxcast
