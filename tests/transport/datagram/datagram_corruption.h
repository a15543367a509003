#pragma once

#include "core/byte_reader.h"
#include "transport/transport.h"

namespace voxcast {

// Reads a fuzzer's input as the index of a datagram, and the size and XOR mask of a copy of it.
class DatagramCorruption {
 public:
  DatagramCorruption(ByteSpan input, std::size_t datagram_count) {
    ByteReader reader(input);
    target_index_ = reader.read<std::uint8_t>() % datagram_count;
    corrupt_size_ = reader.read<std::uint16_t>();
    mask_offset_ = reader.read<std::uint16_t>();
    mask_ = reader.read_bytes(reader.get_remaining_size());
  }

  std::size_t get_target_index() const { return target_index_; }

  Bytes make_corrupt_copy(ByteSpan datagram) const {
    Bytes copy(datagram.begin(), datagram.end());
    if (corrupt_size_ <= max_datagram_size) copy.resize(corrupt_size_ + 1);
    for (std::size_t index = 0; index < mask_.size(); ++index) {
      copy[(mask_offset_ + index) % copy.size()] ^= mask_[index];
    }
    return copy;
  }

 private:
  std::size_t target_index_, corrupt_size_, mask_offset_;
  ByteSpan mask_;
};

}  // namespace voxcast
