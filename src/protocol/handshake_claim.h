#pragma once

#include "core/random.h"
#include "protocol/message_codec.h"

// How an admitted viewer gets its handshakes served first. See docs/security.md.
namespace voxcast {

// A relay issues one with each resume token, on the encrypted connection.
struct HandshakePass {
  std::uint64_t id = 0;  // The same for one viewer of one ticket, on every relay.
  ClusterTime expiry_time;
  std::string key;  // Every relay can derive it from the other fields.
  static auto get_fields(auto& self) { return std::tie(self.id, self.expiry_time, self.key); }
};

// The text of a HandshakeClaim.
struct ClaimFields {
  std::uint64_t pass_id = 0;
  ClusterTime pass_expiry_time;
  std::uint64_t relay_name_hash = 0;  // 0 if the viewer knows only the relay's address.
  ClusterTime send_time;              // Differs between the claims of one pass.
  bool is_urgent = false;             // No relay of the viewer has frames.
  static auto get_fields(auto& self) {
    return std::tie(self.pass_id, self.pass_expiry_time, self.relay_name_hash, self.send_time,
                    self.is_urgent);
  }
};

// Never 0, and the same on every platform.
constexpr std::uint64_t hash_relay_name(std::string_view name) {
  return Random(0).derive_stream(name).draw_bits() | 1;
}

inline Bytes serialize_claim(const ClaimFields& claim) {
  Bytes text;
  ByteWriter writer(text);
  FieldCodec<ClaimFields>::write_field(writer, claim);
  return text;
}

inline std::optional<ClaimFields> parse_claim(ByteSpan text) {
  ByteReader reader(text);
  ClaimFields claim;
  FieldCodec<ClaimFields>::read_field(reader, claim);
  return reader.is_complete() ? std::optional(claim) : std::nullopt;
}

}  // namespace voxcast
