#pragma once

#include <boost/endian/conversion.hpp>

#include "core/byte_reader.h"
#include "core/byte_writer.h"

// STUN and SCTP use network byte order, and pad each element to a multiple of four bytes.
namespace voxcast {

template <typename Unsigned>
Unsigned read_big_endian(ByteReader& reader) {
  return boost::endian::big_to_native(reader.read<Unsigned>());
}

template <typename Unsigned>
void append_big_endian(Bytes& output, std::type_identity_t<Unsigned> value) {
  ByteWriter(output).write<Unsigned>(boost::endian::native_to_big(value));
}

constexpr std::size_t get_padding_size(std::size_t size) { return -size % 4; }

}  // namespace voxcast
