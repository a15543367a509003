#pragma once

#include "protocol/viewer_messages.h"

// How a viewer whose relays have no frames learns which relays may have them.
namespace voxcast {

// In a smaller cluster, a viewer's own search reaches every relay within the 2 s of P3.
inline constexpr std::size_t min_census_relay_count = 28;
inline constexpr std::size_t max_source_hint_count = 6;

// From a viewer, for its session's stage. A relay without hints does not answer.
struct SourceHintRequest {
  static constexpr MessageType type = MessageType::SourceHintRequest;
  static auto get_fields(auto&) { return std::tie(); }
};

// A random sample of the relays that are missing from the census: they have frames, or have failed.
struct SourceHints {
  static constexpr MessageType type = MessageType::SourceHints;
  std::vector<RelayContact> relays;
  static auto get_fields(auto& self) { return std::tie(self.relays); }
};

// Between a relay without frames and its parents and children.
struct CensusReport {
  static constexpr MessageType type = MessageType::CensusReport;
  std::uint64_t relay_list_hash = 0;  // A report with another hash is ignored.
  // Bit i % 8 of byte i / 8 is set if the i-th relay of the membership has no frames. To a parent,
  // it covers the sender and its descendants; to a child, all that the sender knows. Empty once the
  // sender has frames.
  std::vector<std::uint8_t> sourceless_relays;
  static auto get_fields(auto& self) {
    return std::tie(self.relay_list_hash, self.sourceless_relays);
  }
};

}  // namespace voxcast
