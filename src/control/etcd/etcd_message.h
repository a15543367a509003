#pragma once

#include <array>

#include "core/byte_reader.h"

namespace voxcast {

// A Protocol Buffers message in etcd's files, which have only varint and bytes fields.
struct EtcdMessage {
  // Both by field number.
  std::array<std::uint64_t, 8> numbers{};
  std::array<ByteSpan, 8> bytes{};
  bool is_valid = false;
};

inline EtcdMessage parse_etcd_message(ByteSpan input) {
  EtcdMessage message;
  ByteReader reader(input);
  while (reader.get_remaining_size() > 0) {
    const std::uint64_t tag = reader.read_varint(8 * message.numbers.size() - 1);
    if (tag % 8 == 0) {
      message.numbers[tag / 8] = reader.read_varint();
    } else if (tag % 8 == 2) {
      message.bytes[tag / 8] = reader.read_sized_bytes();
    } else {
      reader.set_failed();
    }
  }
  message.is_valid = reader.is_complete();
  return message;
}

}  // namespace voxcast
