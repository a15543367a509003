#pragma once

#include "protocol/viewer_messages.h"

// How a viewer updates its sample of relays after the membership has changed.
namespace voxcast {

// The most relays in all pages of a RelayList. If 95% of a cluster fails at random, one viewer in
// 500,000 knows no survivor.
inline constexpr std::size_t max_relay_sample_size = 255;

// Requests the changes since the viewer's sample was complete.
struct RelayChangesRequest {
  static constexpr MessageType type = MessageType::RelayChangesRequest;
  std::uint32_t known_relay_hash = 0;  // See get_relay_hash().
  static auto get_fields(auto& self) { return std::tie(self.known_relay_hash); }
};

struct RelayChanges {
  static constexpr MessageType type = MessageType::RelayChanges;
  std::uint32_t known_relay_hash = 0;  // Of the request.
  // Of the membership after these changes. Absent if the sender does not have known_relay_hash, or
  // the changes exceed one message: the viewer then downloads a new sample.
  std::optional<std::uint32_t> relay_hash;
  std::uint16_t sample_size = 0;  // Of a new sample.
  // The hash_relay_name() of each relay that has left or changed. Apply these first.
  std::vector<std::uint64_t> removed_name_hashes;
  // Each new or changed relay is included with the probability that a sample contains it.
  std::vector<RelayContact> added_relays;
  static auto get_fields(auto& self) {
    return std::tie(self.known_relay_hash, self.relay_hash, self.sample_size,
                    self.removed_name_hashes, self.added_relays);
  }
};

}  // namespace voxcast
