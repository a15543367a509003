#pragma once

#include "codec/encoded_frame.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

// Copies a decoder's input between two instances of this module, which share no memory.
namespace voxcast {

// The binding stops compiling when FrameUnits gains a member.
void visit_scalar_members(auto& frame, auto visit) {
  auto& [frame_id, reference_time, units, point_budget, min_node_level, upsampling_depths, tile_id,
         tiles] = frame;
  visit(frame_id);
  visit(reference_time);
  visit(point_budget);
  visit(min_node_level);
  visit(upsampling_depths);
  visit(tile_id);
}

inline void write_frame_units(const FrameUnits& frame, ByteWriter writer) {
  const auto write_object = [&](const auto& object) {
    writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&object), sizeof(object)});
  };
  visit_scalar_members(frame, write_object);
  writer.write_varint(frame.units.size());
  for (const FrameUnit& unit : frame.units) {
    write_object(unit);
    writer.write_bytes(unit.payload);
  }
  writer.write_varint(frame.tiles.size());
  for (const FrameUnits& tile : frame.tiles) write_frame_units(tile, writer);
}

inline FrameUnits read_frame_units(ByteReader& reader) {
  const auto read_object = [&](auto& object) {
    std::memcpy(&object, reader.read_bytes(sizeof(object)).data(), sizeof(object));
  };
  FrameUnits frame;
  visit_scalar_members(frame, read_object);
  frame.units.resize(reader.read_varint<std::size_t>());
  for (FrameUnit& unit : frame.units) {
    read_object(unit);
    unit.payload = reader.read_bytes(unit.payload.size());
  }
  frame.tiles.resize(reader.read_varint<std::size_t>());
  for (FrameUnits& tile : frame.tiles) tile = read_frame_units(reader);
  return frame;
}

inline void serialize_decode_job(const FrameUnits& frame, Bytes& bytes) {
  bytes.clear();
  write_frame_units(frame, ByteWriter(bytes));
}

// The payloads point into bytes.
inline FrameUnits restore_decode_job(ByteSpan bytes) {
  ByteReader reader(bytes);
  return read_frame_units(reader);
}

}  // namespace voxcast
