#pragma once

#include "core/byte_reader.h"
#include "core/random.h"
#include "security/openssl.h"
#include "transport/socket_address.h"

namespace voxcast {

// Identifies one handshake in this process. The key keeps a client from colliding with another
// one's on purpose.
inline std::uint64_t hash_client(const SocketAddress& address, std::uint32_t session_id = 0) {
  static const auto key = generate_random_number<std::uint64_t>();
  std::uint64_t hash = mix_bits(key ^ address.port ^ std::uint64_t{session_id} << 16);
  for (ByteReader reader(address.ip); !reader.is_complete();) {
    hash = mix_bits(hash ^ reader.read<std::uint64_t>());
  }
  return hash;
}

}  // namespace voxcast
