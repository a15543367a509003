#pragma once

#include <array>
#include <cmath>

#include "core/byte_reader.h"
#include "core/byte_writer.h"
#include "core/time.h"

// Fields that block headers and feedback share.
namespace voxcast {

inline void write_duration(ByteWriter& writer, Duration duration) {
  writer.write<std::int64_t>(duration.count());
}

inline Duration read_duration(ByteReader& reader, Duration max_magnitude) {
  const Duration duration(reader.read<std::int64_t>());
  if (duration > max_magnitude || duration < -max_magnitude) reader.set_failed();
  return duration;
}

inline void write_capture_time(ByteWriter& writer, ClusterTime time) {
  write_duration(writer, time.time_since_epoch());
}

// Fails for a value so large that a difference of two times could overflow.
inline ClusterTime read_capture_time(ByteReader& reader) {
  return ClusterTime(read_duration(reader, Duration(std::int64_t{1} << 61)));
}

inline float read_finite_float(ByteReader& reader) {
  const auto value = reader.read<float>();
  if (!std::isfinite(value)) reader.set_failed();
  return value;
}

inline void write_vector3(ByteWriter& writer, const std::array<float, 3>& vector) {
  for (const float component : vector) writer.write<float>(component);
}

inline std::array<float, 3> read_vector3(ByteReader& reader) {
  return {read_finite_float(reader), read_finite_float(reader), read_finite_float(reader)};
}

}  // namespace voxcast
