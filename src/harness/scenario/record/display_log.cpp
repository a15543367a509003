#include "harness/scenario/record/display_log.h"

#include <algorithm>
#include <span>

#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

// The first byte of a record.
constexpr std::uint8_t source_changed_flag = 1;  // The stream, the stage or the relay.
constexpr std::uint8_t slices_changed_flag = 2;
constexpr std::uint8_t complete_references_flag = 4;
constexpr std::uint8_t checksum_flag = 8;
constexpr std::uint8_t audio_flag = 16;
constexpr std::uint8_t upsampling_changed_flag = 32;
constexpr std::uint8_t depths_changed_flag = 64;
constexpr std::uint8_t requested_depths_flag = 128;
// This flag is the bit above the mask of the changed layers.
constexpr unsigned has_tiles_flag = 1U << max_layer_count;
// Flags in the first byte of a tile. Without new_tile_flag, it continues a tile of the previous
// record.
constexpr std::uint8_t new_tile_flag = 1, tile_depths_flag = 2;
constexpr int tile_index_shift = 2;

// One mask for each of the two bits of a depth.
void write_depths(ByteWriter& writer, const UpsamplingDepths& depths) {
  for (const int bit : {0, 1}) {
    SliceMask mask = 0;
    for (int slice = 0; slice < max_slice_count; ++slice)
      mask |= (depths[slice] >> bit & 1) * get_slice_bit(slice);
    writer.write_varint(mask);
  }
}

UpsamplingDepths read_depths(ByteReader& reader) {
  const SliceMask low_bits = reader.read_varint(), high_bits = reader.read_varint();
  UpsamplingDepths depths;
  for (int slice = 0; slice < max_slice_count; ++slice)
    depths[slice] = (low_bits >> slice & 1) + 2 * (high_bits >> slice & 1);
  return depths;
}

void write_slice_changes(ByteWriter& writer, const DecodedSlices& slices, const DecodedSlices& last,
                         unsigned flags = 0) {
  unsigned changed_layers = flags;
  for (int layer = 0; layer < max_layer_count; ++layer) {
    changed_layers |= (slices[layer] != last[layer]) << layer;
  }
  writer.write_varint(changed_layers);
  for (int layer = 0; layer < max_layer_count; ++layer) {
    if (slices[layer] != last[layer]) writer.write_varint(slices[layer]);
  }
}

// Returns time plus the difference, which wraps around on corrupt input.
Duration read_time_difference(ByteReader& reader, Duration time) {
  return Duration(time.count() + static_cast<std::uint64_t>(reader.read_signed_varint()));
}

// Returns the flags.
unsigned read_slice_changes(ByteReader& reader, DecodedSlices& slices) {
  const auto changed_layers = reader.read_varint<unsigned>(2 * has_tiles_flag - 1);
  for (int layer = 0; layer < max_layer_count; ++layer) {
    if (changed_layers >> layer & 1) slices[layer] = reader.read_varint<SliceMask>();
  }
  return changed_layers & has_tiles_flag;
}

void write_tiles(ByteWriter& writer, const DisplayRecord& record,
                 std::span<const DecodedTile> last_tiles) {
  writer.write_varint(record.tiles.size());
  for (const DecodedTile& tile : record.tiles) {
    const auto match =
        std::ranges::find(last_tiles, tile.frame_id.stream_id,
                          [](const DecodedTile& last) { return last.frame_id.stream_id; });
    const bool is_new = match == last_tiles.end();
    const DecodedTile last = is_new ? DecodedTile() : *match;
    const bool have_depths_changed = tile.upsampling_depths != last.upsampling_depths;
    writer.write_varint(
        (is_new ? new_tile_flag : (match - last_tiles.begin()) << tile_index_shift) |
        (have_depths_changed ? tile_depths_flag : 0));
    if (is_new) writer.write<StreamId>(tile.frame_id.stream_id);
    writer.write_signed_varint((tile.frame_id.capture_time - record.frame_id.capture_time).count());
    write_slice_changes(writer, tile.slices, last.slices);
    if (have_depths_changed) write_depths(writer, tile.upsampling_depths);
  }
}

std::vector<DecodedTile> read_tiles(ByteReader& reader, ClusterTime capture_time,
                                    std::span<const DecodedTile> last_tiles) {
  std::vector<DecodedTile> tiles(reader.read_varint<std::size_t>(max_tile_count));
  for (DecodedTile& tile : tiles) {
    const auto flags = reader.read_varint<std::size_t>();
    if (flags & new_tile_flag) {
      tile.frame_id.stream_id = reader.read<StreamId>();
    } else if (flags >> tile_index_shift < last_tiles.size()) {
      tile = last_tiles[flags >> tile_index_shift];
    } else {
      reader.set_failed();
    }
    tile.frame_id.capture_time =
        ClusterTime(read_time_difference(reader, capture_time.time_since_epoch()));
    read_slice_changes(reader, tile.slices);
    if (flags & tile_depths_flag) tile.upsampling_depths = read_depths(reader);
  }
  return tiles;
}

// record holds the previous record, and receives the next.
void read_record(ByteReader& reader, DisplayRecord& record) {
  const auto flags = reader.read<std::uint8_t>();
  record.display_time = read_time_difference(reader, record.display_time);
  record.frame_id.capture_time =
      ClusterTime(read_time_difference(reader, record.frame_id.capture_time.time_since_epoch()));
  if (flags & source_changed_flag) {
    record.frame_id.stream_id = reader.read<StreamId>();
    record.stage_index = reader.read_varint<std::uint16_t>();
    record.relay_node_index = reader.read_varint<std::uint16_t>();
  }
  const bool has_tiles =
      (flags & slices_changed_flag) != 0 && read_slice_changes(reader, record.slices) != 0;
  record.tiles = has_tiles ? read_tiles(reader, record.frame_id.capture_time, record.tiles)
                           : std::vector<DecodedTile>();
  record.has_complete_references = flags & complete_references_flag;
  record.checksum.reset();
  record.audio_offset.reset();
  if (flags & checksum_flag) record.checksum = reader.read<std::uint64_t>();
  record.point_budget =
      flags & checksum_flag ? reader.read_varint<std::uint32_t>() : max_frame_point_count;
  record.requested_depths.reset();
  if (flags & requested_depths_flag) record.requested_depths = read_depths(reader);
  if (flags & upsampling_changed_flag) record.upsampled_percent = reader.read_varint<int>(100);
  if (flags & depths_changed_flag) record.upsampling_depths = read_depths(reader);
  if (flags & audio_flag) record.audio_offset = Duration(reader.read_signed_varint());
}

}  // namespace

std::optional<DisplayLog> DisplayLog::parse_bytes(ByteSpan bytes) {
  DisplayLog log;
  ByteReader reader(bytes);
  while (reader.get_remaining_size() > 0) read_record(reader, log.last_record_);
  if (reader.has_failed()) return std::nullopt;
  log.bytes_.assign(bytes.begin(), bytes.end());
  return log;
}

void DisplayLog::append_record(const DisplayRecord& record) {
  const DisplayRecord& last = last_record_;
  const bool has_source_changed = record.frame_id.stream_id != last.frame_id.stream_id ||
                                  record.stage_index != last.stage_index ||
                                  record.relay_node_index != last.relay_node_index;
  const bool have_slices_changed = record.slices != last.slices || !record.tiles.empty();
  const bool has_upsampling_changed = record.upsampled_percent != last.upsampled_percent;
  const bool have_depths_changed = record.upsampling_depths != last.upsampling_depths;
  const bool has_requested_depths = record.checksum && record.requested_depths;
  ByteWriter writer(bytes_);
  writer.write<std::uint8_t>((has_source_changed ? source_changed_flag : 0) |
                             (have_slices_changed ? slices_changed_flag : 0) |
                             (record.has_complete_references ? complete_references_flag : 0) |
                             (record.checksum ? checksum_flag : 0) |
                             (record.audio_offset ? audio_flag : 0) |
                             (has_upsampling_changed ? upsampling_changed_flag : 0) |
                             (have_depths_changed ? depths_changed_flag : 0) |
                             (has_requested_depths ? requested_depths_flag : 0));
  writer.write_signed_varint((record.display_time - last.display_time).count());
  writer.write_signed_varint((record.frame_id.capture_time - last.frame_id.capture_time).count());
  if (has_source_changed) {
    writer.write<StreamId>(record.frame_id.stream_id);
    writer.write_varint(record.stage_index);
    writer.write_varint(record.relay_node_index);
  }
  if (have_slices_changed)
    write_slice_changes(writer, record.slices, last.slices,
                        record.tiles.empty() ? 0 : has_tiles_flag);
  if (!record.tiles.empty()) write_tiles(writer, record, last.tiles);
  if (record.checksum) writer.write<std::uint64_t>(*record.checksum);
  if (record.checksum) writer.write_varint(record.point_budget);
  if (has_requested_depths) write_depths(writer, *record.requested_depths);
  if (has_upsampling_changed) writer.write_varint(record.upsampled_percent);
  if (have_depths_changed) write_depths(writer, record.upsampling_depths);
  if (record.audio_offset) writer.write_signed_varint(record.audio_offset->count());
  last_record_ = record;
}

std::vector<DisplayRecord> DisplayLog::decode_records() const {
  std::vector<DisplayRecord> records;
  DisplayRecord record;
  for (ByteReader reader(bytes_); reader.get_remaining_size() > 0;) {
    read_record(reader, record);
    records.push_back(record);
  }
  return records;
}

}  // namespace voxcast
