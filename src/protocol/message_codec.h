#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "core/byte_reader.h"
#include "core/byte_writer.h"
#include "core/stage_state.h"
#include "core/time.h"
#include "protocol/message_type.h"
#include "transport/transport.h"

// Serialization of control messages. A message is a struct with a constant `type` and a static
// get_fields(), which ties its members in wire order. An enum needs an overload of get_max_value().
namespace voxcast {

constexpr StageState get_max_value(StageState) { return StageState::Ended; }

// Each specialization has write_field(ByteWriter&, const Field&) and read_field(ByteReader&,
// Field&). The primary template handles a struct with get_fields().
template <typename Field>
struct FieldCodec {
  static void write_field(ByteWriter& writer, const Field& field) {
    std::apply(
        [&]<typename... Member>(const Member&... members) {
          (FieldCodec<Member>::write_field(writer, members), ...);
        },
        Field::get_fields(field));
  }
  static void read_field(ByteReader& reader, Field& field) {
    std::apply([&]<typename... Member>(
                   Member&... members) { (FieldCodec<Member>::read_field(reader, members), ...); },
               Field::get_fields(field));
  }
};

template <std::unsigned_integral Unsigned>
struct FieldCodec<Unsigned> {
  static void write_field(ByteWriter& writer, Unsigned value) { writer.write_varint(value); }
  static void read_field(ByteReader& reader, Unsigned& value) {
    value = reader.read_varint<Unsigned>();
  }
};

template <typename Enum>
concept BoundedEnum = std::is_enum_v<Enum>;

template <BoundedEnum Enum>
struct FieldCodec<Enum> {
  static void write_field(ByteWriter& writer, Enum value) {
    writer.write_varint(static_cast<std::uint8_t>(value));
  }
  static void read_field(ByteReader& reader, Enum& value) {
    const auto max_value = static_cast<std::uint8_t>(get_max_value(Enum{}));
    value = static_cast<Enum>(reader.read_varint<std::uint8_t>(max_value));
  }
};

template <>
struct FieldCodec<Duration> {
  // Sums and differences of a few decoded times cannot overflow.
  static constexpr std::int64_t max_magnitude_us = std::int64_t{1} << 60;

  static void write_field(ByteWriter& writer, Duration value) {
    writer.write_signed_varint(value.count());
  }
  static void read_field(ByteReader& reader, Duration& value) {
    value = Duration(reader.read_signed_varint());
    if (value.count() < -max_magnitude_us || value.count() > max_magnitude_us) reader.set_failed();
  }
};

template <typename Clock>
struct FieldCodec<std::chrono::time_point<Clock, Duration>> {
  using Time = std::chrono::time_point<Clock, Duration>;

  static void write_field(ByteWriter& writer, Time time) {
    FieldCodec<Duration>::write_field(writer, time.time_since_epoch());
  }
  static void read_field(ByteReader& reader, Time& time) {
    Duration time_since_epoch{};
    FieldCodec<Duration>::read_field(reader, time_since_epoch);
    time = Time(time_since_epoch);
  }
};

template <>
struct FieldCodec<std::string> {
  static void write_field(ByteWriter& writer, const std::string& text) {
    writer.write_string(text);
  }
  static void read_field(ByteReader& reader, std::string& text) { text = reader.read_string(); }
};

template <>
struct FieldCodec<Address> {
  static void write_field(ByteWriter& writer, const Address& address) {
    writer.write_string(address.host);
    writer.write_varint(address.port);
  }
  static void read_field(ByteReader& reader, Address& address) {
    address.host = reader.read_string();
    address.port = reader.read_varint<std::uint16_t>();
  }
};

template <typename Value>
struct FieldCodec<std::optional<Value>> {
  static void write_field(ByteWriter& writer, const std::optional<Value>& value) {
    writer.write_varint(value.has_value());
    if (value) FieldCodec<Value>::write_field(writer, *value);
  }
  static void read_field(ByteReader& reader, std::optional<Value>& value) {
    if (reader.read_varint<bool>()) FieldCodec<Value>::read_field(reader, value.emplace());
  }
};

template <typename Element>
struct FieldCodec<std::vector<Element>> {
  static void write_field(ByteWriter& writer, const std::vector<Element>& elements) {
    writer.write_varint(elements.size());
    for (const Element& element : elements) FieldCodec<Element>::write_field(writer, element);
  }
  static void read_field(ByteReader& reader, std::vector<Element>& elements) {
    // An element takes at least one byte, which bounds the allocation.
    elements.resize(reader.read_varint<std::size_t>(reader.get_remaining_size()));
    for (Element& element : elements) FieldCodec<Element>::read_field(reader, element);
  }
};

template <typename Message>
Bytes serialize_message(const Message& message) {
  Bytes bytes{static_cast<std::uint8_t>(Message::type)};
  ByteWriter writer(bytes);
  FieldCodec<Message>::write_field(writer, message);
  return bytes;
}

// Returns nullopt if bytes has another type, is truncated, has trailing bytes or an invalid value.
template <typename Message>
std::optional<Message> parse_message(ByteSpan bytes) {
  if (get_message_type(bytes) != Message::type) return std::nullopt;
  ByteReader reader(bytes.subspan(1));
  Message message;
  FieldCodec<Message>::read_field(reader, message);
  if (!reader.is_complete()) return std::nullopt;
  return message;
}

template <typename Message>
void send_control_message(Transport& transport, ConnectionId connection, const Message& message) {
  transport.send_bytes(connection, serialize_message(message));
}

}  // namespace voxcast
