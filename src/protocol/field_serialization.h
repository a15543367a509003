#pragma once

#include "protocol/message_codec.h"

// Serialization of stored records and HTTP bodies, which have no message type.
namespace voxcast {

template <typename Value>
std::string serialize_fields(const Value& value) {
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldCodec<Value>::write_field(writer, value);
  return std::string(as_string_view(bytes));
}

// Passes on the error of a failed body.
template <typename Value>
Result<Value> parse_fields(const Result<std::string>& body) {
  VOXCAST_RETURN_IF_ERROR(body);
  ByteReader reader(as_byte_span(*body));
  Value value{};
  FieldCodec<Value>::read_field(reader, value);
  if (reader.is_complete()) return value;
  return make_error(ErrorCode::InvalidInput,
                    "malformed record of " + std::to_string(body->size()) + " bytes");
}

}  // namespace voxcast
