#include "archive/segment.h"

#include <ranges>

#include "archive/storage/sealed_file.h"
#include "archive/tiled_frame.h"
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

// Returns one record for each frame. frame_hashes and tile_hashes are parallel to segment.frames
// and segment.tiles.
std::vector<FrameRecord> combine_hashes(const Segment& segment,
                                        const std::vector<std::uint64_t>& frame_hashes,
                                        const std::vector<std::uint64_t>& tile_hashes) {
  const std::vector<std::vector<std::size_t>> tile_indexes = list_tile_indexes(segment);
  std::vector<FrameRecord> records;
  for (const TiledFrame& frame : join_tiles(segment)) {
    const std::size_t index = records.size();
    records.push_back(describe_frame(frame));
    Bytes hashes;
    ByteWriter writer(hashes);
    writer.write<std::uint64_t>(frame_hashes[index]);
    for (const std::size_t tile_index : tile_indexes[index])
      writer.write<std::uint64_t>(tile_hashes[tile_index]);
    records.back().hash =
        frame.tiles.empty() ? frame_hashes[index] : compute_archive_hash(as_string_view(hashes));
  }
  return records;
}

// Returns the hash of each frame.
std::vector<std::uint64_t> append_frames(Bytes& output, const std::vector<ArchivedFrame>& frames) {
  ByteWriter(output).write_varint(frames.size());
  std::vector<std::uint64_t> hashes;
  hashes.reserve(frames.size());
  for (const ArchivedFrame& frame : frames) hashes.push_back(append_frame(output, frame));
  return hashes;
}

std::vector<ArchivedFrame> read_frames(ByteReader& reader) {
  std::vector<ArchivedFrame> frames;
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count)
    frames.push_back(read_frame_record(reader));
  return frames;
}

// Rejects the capture times whose differences could overflow, and tiles that are out of order.
bool has_valid_tiles(const Segment& segment) {
  const auto is_in_interval = [&](const ArchivedFrame& frame) {
    return get_capture_time(frame) >= ClusterTime() &&
           get_interval_index(get_capture_time(frame)) == segment.key.interval_index;
  };
  const auto is_tile = [](const ArchivedFrame& tile) {
    return tile.size() > 1 && tile[0]->tile_id != 0;
  };
  if (segment.tiles.empty()) return true;
  const std::vector<TileRecord> records = make_tile_records(segment);
  return std::ranges::all_of(segment.frames, is_in_interval) &&
         std::ranges::all_of(segment.tiles, is_in_interval) &&
         std::ranges::all_of(segment.tiles, is_tile) &&
         std::ranges::adjacent_find(records, std::greater_equal(), &TileRecord::get_key) ==
             records.end();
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

std::size_t count_payload_bytes(const Segment& segment) {
  std::size_t size = segment.audio_packets.size() * max_audio_payload_size;
  for (const auto* frames : {&segment.frames, &segment.tiles}) {
    for (const SharedLayer& layer : *frames | std::views::join) {
      for (const EncodedSlice& slice : layer->slices) {
        for (const Form form : all_forms) size += slice.get_payload(form).size();
      }
    }
  }
  return size;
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

std::uint64_t compute_frame_hash(const ArchivedFrame& frame) {
  Bytes bytes;
  return append_frame(bytes, frame);
}

std::vector<FrameRecord> make_frame_records(const Segment& segment) {
  std::vector<std::uint64_t> frame_hashes, tile_hashes;
  std::ranges::transform(segment.frames, std::back_inserter(frame_hashes), compute_frame_hash);
  std::ranges::transform(segment.tiles, std::back_inserter(tile_hashes), compute_frame_hash);
  return combine_hashes(segment, frame_hashes, tile_hashes);
}

std::vector<TileRecord> make_tile_records(const Segment& segment) {
  std::vector<TileRecord> records;
  records.reserve(segment.tiles.size());
  for (const ArchivedFrame& tile : segment.tiles) {
    records.push_back({get_capture_time(tile), tile[0]->frame_id.stream_id,
                       static_cast<std::uint8_t>(tile.size())});
  }
  return records;
}

SerializedSegment serialize_segment(const Segment& segment) {
  SegmentRecord record{.key = segment.key};
  Bytes body;
  body.reserve(count_payload_bytes(segment) * 11 / 10);
  ByteWriter writer(body);
  FieldCodec<SegmentKey>::write_field(writer, segment.key);
  const std::vector<std::uint64_t> frame_hashes = append_frames(body, segment.frames);
  writer.write_varint(segment.audio_packets.size());
  for (const AudioPacket& packet : segment.audio_packets) write_audio_record(packet, writer);
  FieldCodec<std::vector<ClusterTime>>::write_field(writer, segment.off_air_times);
  // Empty trailing lists are omitted, so that a segment of an earlier release serializes to the
  // same bytes and hash.
  if (!segment.stamps.empty() || !segment.tiles.empty())
    FieldCodec<std::vector<StageStamp>>::write_field(writer, segment.stamps);
  std::vector<std::uint64_t> tile_hashes;
  if (!segment.tiles.empty()) tile_hashes = append_frames(body, segment.tiles);
  record.frames = combine_hashes(segment, frame_hashes, tile_hashes);

  std::string contents = seal_file(segment_magic, as_string_view(body));
  record.hash = compute_archive_hash(contents);
  record.size = contents.size();
  return {std::move(record), std::move(contents), segment.compute_audio_slots(), segment.stamps,
          make_tile_records(segment)};
}

Result<Segment> parse_segment(std::string_view contents) {
  const Result<std::string_view> body = unseal_file(segment_magic, contents);
  VOXCAST_RETURN_IF_ERROR(body);
  ByteReader reader(as_byte_span(*body));
  Segment segment;
  FieldCodec<SegmentKey>::read_field(reader, segment.key);
  segment.frames = read_frames(reader);
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    segment.audio_packets.push_back(read_audio_record(reader));
  }
  FieldCodec<std::vector<ClusterTime>>::read_field(reader, segment.off_air_times);
  if (reader.get_remaining_size() > 0)
    FieldCodec<std::vector<StageStamp>>::read_field(reader, segment.stamps);
  if (reader.get_remaining_size() > 0) segment.tiles = read_frames(reader);
  if (reader.is_complete() && has_valid_tiles(segment)) return segment;
  return make_error(ErrorCode::Corrupt,
                    "malformed segment of " + std::to_string(contents.size()) + " bytes");
}

}  // namespace voxcast
