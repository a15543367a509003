#include "codec/cues/cue.h"

namespace voxcast {

void write_cue(ByteWriter& writer, const Cue& cue) {
  writer.write<std::uint64_t>(cue.id);
  writer.write_signed_varint(cue.capture_time.time_since_epoch().count());
  writer.write_varint(static_cast<std::uint64_t>(cue.duration.count()));
  writer.write_string(cue.channel);
  writer.write_string(cue.text);
}

Cue read_cue(ByteReader& reader) {
  // Sums and differences of a few such times cannot overflow.
  constexpr Duration max_time_magnitude{std::int64_t{1} << 60};
  Cue cue;
  cue.id = reader.read<std::uint64_t>();
  const Duration time(reader.read_signed_varint());
  cue.duration = Duration(reader.read_varint<std::uint64_t>(max_cue_duration.count()));
  cue.channel = reader.read_string();
  cue.text = reader.read_string();
  if (time < -max_time_magnitude || time > max_time_magnitude ||
      cue.channel.size() > max_cue_channel_size || cue.text.size() > max_cue_text_size) {
    reader.set_failed();
  }
  cue.capture_time = ClusterTime(time);
  return cue;
}

}  // namespace voxcast
