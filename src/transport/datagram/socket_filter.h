#pragma once

#include <cstdint>

// Classic BPF programs for a UDP socket.
namespace voxcast {

// Spreads viewers over shard_count sockets that share a port with a first one, which keeps the
// nodes.
bool attach_shard_filter(int descriptor, std::uint32_t shard_count);
// Drops the handshake datagrams of viewers. It only saves CPU, so a failure is ignored.
void attach_handshake_filter(int descriptor);

}  // namespace voxcast
