#include "archive/segment.h"

#include "archive/storage/sealed_file.h"
#include "formats/vxc_records.h"
#include "protocol/field_serialization.h"

namespace voxcast {
namespace {

constexpr std::string_view segment_magic = "VXSG";

// Returns the hash of the appended bytes.
std::uint64_t append_frame(Bytes& output, const ArchivedFrame& frame) {
  const std::size_t offset = output.size();
  ByteWriter writer(output);
  write_frame_record(frame, writer);
  return compute_archive_hash(as_string_view(output).substr(offset));
}

}  // namespace

std::vector<ClusterTime> Segment::list_capture_times() const {
  std::vector<ClusterTime> times;
  std::ranges::transform(frames, std::back_inserter(times), get_capture_time);
  std::ranges::transform(audio_packets, std::back_inserter(times), &AudioPacket::capture_time);
  std::ranges::sort(times);
  return times;
}

std::uint64_t Segment::compute_audio_slots() const {
  static_assert(audio_slots_per_segment <= 64);
  std::uint64_t slots = 0;
  for (const AudioPacket& packet : audio_packets) {
    const std::uint64_t index = packet.capture_time.time_since_epoch() / audio_packet_duration;
    slots |= std::uint64_t{1} << index % audio_slots_per_segment;
  }
  return slots;
}

void add_stamp(std::vector<StageStamp>& stamps, const StageStamp& stamp) {
  if (stamp.command_id == 0) return;
  const auto known =
      std::ranges::lower_bound(stamps, stamp.command_id, {}, &StageStamp::command_id);
  if (known != stamps.end() && known->command_id == stamp.command_id) {
    known->time = std::min(known->time, stamp.time);
  } else {
    stamps.insert(known, stamp);
  }
}

FrameRecord make_frame_record(const ArchivedFrame& frame, std::uint64_t hash) {
  return {.capture_time = get_capture_time(frame),
          .hash = hash,
          .layer_count = static_cast<std::uint8_t>(frame.size()),
          .full_layer_count = frame[0]->full_layer_count};
}

std::uint64_t compute_frame_hash(const ArchivedFrame& frame) {
  Bytes bytes;
  return append_frame(bytes, frame);
}

SerializedSegment serialize_segment(const Segment& segment) {
  SegmentRecord record{.key = segment.key};
  Bytes body;
  ByteWriter writer(body);
  FieldCodec<SegmentKey>::write_field(writer, segment.key);
  writer.write_varint(segment.frames.size());
  for (const ArchivedFrame& frame : segment.frames)
    record.frames.push_back(make_frame_record(frame, append_frame(body, frame)));
  writer.write_varint(segment.audio_packets.size());
  for (const AudioPacket& packet : segment.audio_packets) write_audio_record(packet, writer);
  FieldCodec<std::vector<ClusterTime>>::write_field(writer, segment.off_air_times);
  // A segment of an earlier release keeps its bytes, and so its hash.
  if (!segment.stamps.empty())
    FieldCodec<std::vector<StageStamp>>::write_field(writer, segment.stamps);

  std::string contents = seal_file(segment_magic, as_string_view(body));
  record.hash = compute_archive_hash(contents);
  record.size = contents.size();
  return {std::move(record), std::move(contents), segment.compute_audio_slots(), segment.stamps};
}

Result<Segment> parse_segment(std::string_view contents) {
  const Result<std::string_view> body = unseal_file(segment_magic, contents);
  VOXCAST_RETURN_IF_ERROR(body);
  ByteReader reader(as_byte_span(*body));
  Segment segment;
  FieldCodec<SegmentKey>::read_field(reader, segment.key);
  for (std::uint64_t count = reader.read_varint(); count > 0; --count) {
    segment.frames.push_back(read_frame_record(reader));
    if (reader.has_failed()) break;
  }
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    segment.audio_packets.push_back(read_audio_record(reader));
  }
  FieldCodec<std::vector<ClusterTime>>::read_field(reader, segment.off_air_times);
  if (reader.get_remaining_size() > 0)
    FieldCodec<std::vector<StageStamp>>::read_field(reader, segment.stamps);
  if (reader.is_complete()) return segment;
  return make_error(ErrorCode::Corrupt,
                    "malformed segment of " + std::to_string(contents.size()) + " bytes");
}

}  // namespace voxcast
