#pragma once

#include <array>
#include <optional>

#include "core/time.h"
#include "transport/datagram/datagram_header.h"

// What the native framing adds to a ClientHello, and to its answers:
//   - byte 2 of a hello's header is the size of a proof, which ends the datagram;
//   - a refusal is a handshake datagram with index 255. It holds the hello's random bytes, which a
//     sender off the path cannot guess, and a retry delay in milliseconds.
namespace voxcast {

using ClientRandom = std::array<std::uint8_t, 32>;

struct ProvenHello {
  ByteSpan datagram;  // Without the proof.
  ByteSpan proof;
};

// hello must be one record and its padding, which proof replaces as far as possible.
Bytes attach_proof(ByteSpan hello, ByteSpan proof);
// datagram must have a header.
ProvenHello detach_proof(ByteSpan datagram);

// Returns nothing if hello is too short. A refusal is smaller than every other hello.
std::optional<ClientRandom> read_client_random(ByteSpan hello);
Bytes make_refusal(DatagramSessionId session_id, const ClientRandom& random, Duration retry_delay);
// Returns the retry delay, at most max_handshake_retry_delay, if datagram is a refusal with random.
std::optional<Duration> parse_refusal(ByteSpan datagram, const ClientRandom& random);

}  // namespace voxcast
