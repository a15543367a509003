#pragma once

#include "codec/encoded_frame.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// Copies a decoder's input between two instances of this module, which share no memory.
namespace voxcast {

inline void serialize_decode_job(const FrameUnits& frame, Bytes& bytes) {
  bytes.clear();
  ByteWriter writer(bytes);
  const auto write_object = [&](const auto& object) {
    writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&object), sizeof(object)});
  };
  const auto& [frame_id, reference_time, units] = frame;
  write_object(frame_id);
  write_object(reference_time);
  for (const FrameUnit& unit : units) {
    write_object(unit);
    writer.write_bytes(unit.payload);
  }
}

// The payloads point into bytes.
inline FrameUnits restore_decode_job(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto read_object = [&](auto& object) {
    std::memcpy(&object, reader.read_bytes(sizeof(object)).data(), sizeof(object));
  };
  FrameUnits frame;
  read_object(frame.frame_id);
  read_object(frame.reference_time);
  while (reader.get_remaining_size() > 0) {
    FrameUnit& unit = frame.units.emplace_back();
    read_object(unit);
    unit.payload = reader.read_bytes(unit.payload.size());
  }
  return frame;
}

}  // namespace voxcast
