#pragma once

#include <cstdint>
#include <string>

#include "core/byte_reader.h"
#include "core/byte_writer.h"
#include "core/time.h"

namespace voxcast {

inline constexpr std::size_t max_cue_channel_size = 32;
inline constexpr std::size_t max_cue_text_size = 512;
inline constexpr Duration max_cue_duration = 6h;
// Each cue is sent for at least this long, which outlasts any failover (promise P3).
inline constexpr Duration min_cue_repetition_duration = 3s;

// A small payload that belongs to a capture time, such as a subtitle. See docs/cues.md.
struct Cue {
  std::uint64_t id = 0;  // Random.
  ClusterTime capture_time;
  // It is in effect for this long, or until the next cue of its channel.
  Duration duration{};
  std::string channel;
  std::string text;
  bool operator==(const Cue&) const = default;
};

void write_cue(ByteWriter& writer, const Cue& cue);
// Fails reader if a field exceeds its limit.
Cue read_cue(ByteReader& reader);

}  // namespace voxcast
