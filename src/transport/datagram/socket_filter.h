#pragma once

#include <cstdint>

namespace voxcast {

// Attaches a classic BPF program that spreads viewers over shard_count sockets. They share a port
// with a first one, which keeps the nodes.
bool attach_shard_filter(int descriptor, std::uint32_t shard_count);

}  // namespace voxcast
