#pragma once

#include "protocol/message_codec.h"

// Messages with which a relay reads another node's signed revocations. See docs/protocol.md.
namespace voxcast {

// Describes the text that holds a node's signed revocations.
struct RevocationSummary {
  std::uint64_t ids_digest = 0;  // Equal for equal sets of ticket ids, and 0 for the empty set.
  std::uint64_t text_digest = 0;
  std::uint64_t text_size = 0;
  // Of the text's chunk index, whose pages follow those of the text. A short text has none.
  std::uint64_t chunk_index_size = 0;
  bool operator==(const RevocationSummary&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.ids_digest, self.text_digest, self.text_size, self.chunk_index_size);
  }
};

// Is answered by a RevocationPage for each existing page, followed by a RevocationStatus.
struct RevocationRequest {
  static constexpr MessageType type = MessageType::RevocationRequest;
  static constexpr std::size_t max_page_count = 32;
  std::uint32_t sequence_number = 0;
  std::vector<std::uint16_t> page_indices;
  std::uint64_t text_digest = 0;  // Of the text to which page_indices refer.
  static auto get_fields(auto& self) {
    return std::tie(self.sequence_number, self.page_indices, self.text_digest);
  }
};

struct RevocationPage {
  static constexpr MessageType type = MessageType::RevocationPage;
  static constexpr std::size_t max_size = 1024;
  std::uint64_t text_digest = 0;
  std::uint16_t index = 0;
  std::string bytes;
  static auto get_fields(auto& self) { return std::tie(self.text_digest, self.index, self.bytes); }
};

struct RevocationStatus {
  static constexpr MessageType type = MessageType::RevocationStatus;
  std::uint32_t request_sequence_number = 0;
  RevocationSummary summary;
  // False for a relay that still lacks the revocations of its own source of media.
  bool is_current = false;
  static auto get_fields(auto& self) {
    return std::tie(self.request_sequence_number, self.summary, self.is_current);
  }
};

}  // namespace voxcast
