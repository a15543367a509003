#include "delivery/wire/block_header.h"

#include <utility>

#include "codec/ladder.h"
#include "core/audio_packet.h"
#include "delivery/wire/media_packet.h"
#include "delivery/wire/wire_fields.h"

namespace voxcast {
namespace {

constexpr std::uint8_t is_last_flag = 1;
constexpr std::uint8_t has_bounds_flag = 2;
constexpr std::uint8_t has_capture_bound_flag = 4;
constexpr std::uint8_t has_hints_flag = 8;
constexpr std::uint8_t has_tile_id_flag = 16;

// Stands in place of the layer count.
constexpr int tile_block_code = max_layer_count + 1;
// Below the unit count of a tile's layer. A role is omitted if the layer had it in an earlier tile.
constexpr int has_role_flag = 1, is_sliced_flag = 2, unit_count_shift = 2;
constexpr Duration max_tile_time_offset = 1s;

constexpr Duration uncertainty_unit = 100us;
constexpr std::int64_t unknown_uncertainty = UINT16_MAX;

constexpr int form_count = all_forms.size();

// Tags increase within a layer.
int get_unit_tag(const FrameUnit& unit) {
  return form_count * unit.slice_index + static_cast<int>(unit.form);
}

// 56 bits hold a thousand years, and sums with a capture time and a few clock readings cannot
// overflow.
void write_clock_value(ByteWriter& writer, Duration value) {
  writer.write<std::uint8_t>(static_cast<std::uint8_t>(value.count()));
  writer.write<std::uint16_t>(static_cast<std::uint16_t>(value.count() >> 8));
  writer.write<std::int32_t>(static_cast<std::int32_t>(value.count() >> 24));
}

Duration read_clock_value(ByteReader& reader) {
  std::int64_t value = reader.read<std::uint8_t>();
  value |= std::int64_t{reader.read<std::uint16_t>()} << 8;
  return Duration(value | (std::int64_t{reader.read<std::int32_t>()} << 24));
}

void write_capture_bound(ByteWriter& writer, const CaptureBound& bound) {
  write_clock_value(writer, bound.earliest_capture_time.time_since_epoch());
  write_clock_value(writer, bound.max_encoder_offset);
  const std::int64_t unit_count =
      (bound.offset_uncertainty + uncertainty_unit - 1us) / uncertainty_unit;
  writer.write<std::uint16_t>(
      static_cast<std::uint16_t>(std::min(unit_count, unknown_uncertainty)));
}

CaptureBound read_capture_bound(ByteReader& reader) {
  CaptureBound bound{TimePoint(read_clock_value(reader)), read_clock_value(reader)};
  const std::int64_t unit_count = reader.read<std::uint16_t>();
  bound.offset_uncertainty = unit_count == unknown_uncertainty ? Duration(std::int64_t{1} << 56)
                                                               : unit_count * uncertainty_unit;
  return bound;
}

void write_hints(ByteWriter& writer, std::span<const SliceHint> hints) {
  writer.write_varint(hints.size());
  for (const SliceHint& hint : hints) {
    writer.write<std::uint8_t>(static_cast<std::uint8_t>(hint.rank << 2 | hint.min_level));
    writer.write<std::uint8_t>(hint.area);
  }
}

// Appends to hints, and returns by how many.
std::uint8_t read_hints(ByteReader& reader, std::vector<SliceHint>& hints) {
  const auto count = reader.read_varint<std::uint8_t>(max_slice_count);
  hints.resize(hints.size() + count);
  for (SliceHint& hint : std::span(hints).last(count)) {
    const auto bits = reader.read<std::uint8_t>();
    hint.rank = bits >> 2;
    hint.min_level = bits & 3;
    hint.area = reader.read<std::uint8_t>();
  }
  return count;
}

// A slice's bounds are rarely different from those in the layer before.
void write_slice_descriptions(ByteWriter& writer, const BlockHeader& header) {
  std::array<Bounds, max_slice_count> last_bounds{};
  auto bounds = header.bounds.begin();
  std::size_t unit_index = 0;
  for (const BlockHeader::Layer& layer : header.layers) {
    for (int index = 0; index < header.units[unit_index].slice_count; ++index, ++bounds) {
      const bool has_changed = std::exchange(last_bounds[index], *bounds) != *bounds;
      writer.write_varint(has_changed);
      if (!has_changed) continue;
      write_vector3(writer, bounds->min);
      write_vector3(writer, bounds->max);
    }
    unit_index += layer.unit_count;
  }
  writer.write_sized_bytes(header.slice_table);
}

void read_slice_descriptions(ByteReader& reader, BlockHeader& header) {
  std::array<Bounds, max_slice_count> last_bounds{};
  std::size_t unit_index = 0;
  for (const BlockHeader::Layer& layer : header.layers) {
    for (int index = 0; index < header.units[unit_index].slice_count; ++index) {
      if (reader.read_varint(1) != 0)
        last_bounds[index] = {read_vector3(reader), read_vector3(reader)};
      header.bounds.push_back(last_bounds[index]);
    }
    unit_index += layer.unit_count;
  }
  const ByteSpan table = reader.read_sized_bytes();
  header.slice_table.assign(table.begin(), table.end());
}

void write_units(ByteWriter& writer, const BlockHeader& header, std::size_t first_index,
                 std::size_t count) {
  for (std::size_t index = first_index; index < first_index + count; ++index) {
    const FrameUnit& unit = header.units[index];
    writer.write_varint(get_unit_tag(unit));
    if (unit.form == Form::Delta)
      writer.write_varint(unit.reference_slices ^ get_slice_bit(unit.slice_index));
    writer.write_varint(unit.point_count);
    writer.write_varint(header.payload_sizes[header.audio.size() + index]);
  }
}

// unit has the fields that the units of one layer share.
bool read_units(ByteReader& reader, FrameUnit unit, int unit_count, BlockHeader& header) {
  if (unit_count == 0 || unit_count > form_count * unit.slice_count) return false;
  int previous_tag = -1;
  for (int index = 0; index < unit_count; ++index) {
    const int tag = reader.read_varint<std::uint8_t>(form_count * unit.slice_count - 1);
    unit.slice_index = static_cast<std::uint8_t>(tag / form_count);
    unit.form = all_forms[tag % form_count];
    unit.reference_slices = unit.form == Form::Delta
                                ? reader.read_varint<SliceMask>() ^ get_slice_bit(unit.slice_index)
                                : 0;
    unit.point_count = reader.read_varint<std::uint32_t>();
    unit.payload_size = reader.read_varint<std::uint32_t>(max_fragment_count * fragment_size);
    if (tag <= previous_tag || unit.payload_size == 0) return false;
    previous_tag = tag;
    header.units.push_back(unit);
    header.payload_sizes.push_back(unit.payload_size);
  }
  return true;
}

void write_layers(ByteWriter& writer, const BlockHeader& header) {
  writer.write<std::uint64_t>(header.frame_id.stream_id);
  write_capture_time(writer, header.frame_id.capture_time);
  writer.write<std::int64_t>(header.reference_time.time_since_epoch().count());
  writer.write_varint(header.layer_count);
  writer.write_varint(header.full_layer_count);
  writer.write_varint(
      (header.is_last ? is_last_flag : 0) | (header.bounds.empty() ? 0 : has_bounds_flag) |
      (header.capture_bound ? has_capture_bound_flag : 0) |
      (header.hints.empty() ? 0 : has_hints_flag) | (header.tile_id == 0 ? 0 : has_tile_id_flag));
  if (header.tile_id != 0) writer.write_varint(header.tile_id);
  if (header.capture_bound) write_capture_bound(writer, *header.capture_bound);
  if (!header.hints.empty()) write_hints(writer, header.hints);
  std::size_t unit_index = 0;
  for (const BlockHeader::Layer& layer : header.layers) {
    writer.write_varint(header.units[unit_index].layer_index);
    writer.write_varint(pack_layer_role(header.units[unit_index].role));
    writer.write<float>(layer.voxel_size);
    writer.write_varint(header.units[unit_index].slice_count);
    writer.write_varint(layer.unit_count);
    write_units(writer, header, unit_index, layer.unit_count);
    unit_index += layer.unit_count;
  }
  if (!header.bounds.empty()) write_slice_descriptions(writer, header);
}

bool read_layer(ByteReader& reader, BlockHeader& header) {
  const auto layer_index = reader.read_varint<std::uint8_t>(max_layer_count - 1);
  const auto role = unpack_layer_role(reader.read_varint<std::uint32_t>(), layer_index);
  if (!role || layer_index >= header.layer_count ||
      (!header.units.empty() && layer_index <= header.units.back().layer_index))
    return false;
  const float voxel_size = read_finite_float(reader);
  const auto slice_count = reader.read_varint<std::uint8_t>(max_slice_count);
  const auto unit_count = reader.read_varint<std::uint8_t>(form_count * slice_count);
  header.layers.push_back({voxel_size, unit_count});
  return read_units(reader, {.layer_index = layer_index, .slice_count = slice_count, .role = *role},
                    unit_count, header);
}

bool read_layers(ByteReader& reader, int block_layer_count, BlockHeader& header) {
  header.frame_id.stream_id = reader.read<std::uint64_t>();
  header.frame_id.capture_time = read_capture_time(reader);
  // Only ever compared, and arbitrary in a frame without a reference.
  header.reference_time = ClusterTime(Duration(reader.read<std::int64_t>()));
  header.layer_count = reader.read_varint<std::uint8_t>(max_layer_count);
  header.full_layer_count = reader.read_varint<std::uint8_t>(max_layer_count);
  const auto flags = reader.read_varint<std::uint8_t>(
      is_last_flag | has_bounds_flag | has_capture_bound_flag | has_hints_flag | has_tile_id_flag);
  if ((flags & has_tile_id_flag) != 0)
    header.tile_id = reader.read_varint<TileId>(max_tile_count - 1);
  header.is_last = (flags & is_last_flag) != 0;
  if ((flags & has_capture_bound_flag) != 0) header.capture_bound = read_capture_bound(reader);
  if ((flags & has_hints_flag) != 0 && read_hints(reader, header.hints) < 2) return false;
  for (int offset = 0; offset < block_layer_count; ++offset) {
    if (!read_layer(reader, header)) return false;
  }
  if ((flags & has_bounds_flag) != 0) read_slice_descriptions(reader, header);
  return true;
}

using LayerRoles = std::array<std::optional<LayerRole>, max_layer_count>;

void write_tiles(ByteWriter& writer, const BlockHeader& header) {
  writer.write<std::uint64_t>(header.frame_id.stream_id);
  write_capture_time(writer, header.frame_id.capture_time);
  writer.write_varint(*header.tile_block_index << 2 | header.reports_late_tile << 1 |
                      header.is_last);
  writer.write_varint(header.tiles.size());
  LayerRoles roles;
  std::size_t layer_offset = 0, unit_index = 0, hint_offset = 0;
  for (const BlockHeader::Tile& tile : header.tiles) {
    writer.write_varint(tile.id);
    writer.write<std::uint64_t>(tile.frame_id.stream_id);
    writer.write_signed_varint((tile.frame_id.capture_time - header.frame_id.capture_time).count());
    writer.write_signed_varint((tile.frame_id.capture_time - tile.reference_time).count());
    writer.write_varint(tile.full_layer_count);
    writer.write_varint(tile.shares.area);
    writer.write_varint(tile.shares.view);
    write_hints(writer, std::span(header.hints).subspan(hint_offset, tile.hint_count));
    writer.write_varint(tile.layer_count);
    for (const BlockHeader::Layer& layer :
         std::span(header.layers).subspan(layer_offset, tile.layer_count)) {
      const FrameUnit& unit = header.units[unit_index];
      const bool has_role = std::exchange(roles[unit.layer_index], unit.role) != unit.role;
      writer.write_varint(unit.layer_index);
      writer.write_varint(layer.unit_count << unit_count_shift |
                          (unit.slice_count > 1 ? is_sliced_flag : 0) |
                          (has_role ? has_role_flag : 0));
      if (has_role) writer.write_varint(pack_layer_role(unit.role));
      write_units(writer, header, unit_index, layer.unit_count);
      unit_index += layer.unit_count;
    }
    layer_offset += tile.layer_count;
    hint_offset += tile.hint_count;
  }
}

Duration read_time_offset(ByteReader& reader, Duration max_magnitude) {
  const Duration offset(reader.read_signed_varint());
  if (offset <= max_magnitude && offset >= -max_magnitude) return offset;
  reader.set_failed();
  return {};
}

bool read_tile_layers(ByteReader& reader, const BlockHeader::Tile& tile, LayerRoles& roles,
                      BlockHeader& header) {
  for (int offset = 0, previous_index = -1; offset < tile.layer_count; ++offset) {
    const auto layer_index = reader.read_varint<std::uint8_t>(max_layer_count - 1);
    const int bits = reader.read_varint<std::uint16_t>(((UINT8_MAX + 1) << unit_count_shift) - 1);
    std::optional<LayerRole>& role = roles[layer_index];
    if ((bits & has_role_flag) != 0)
      role = unpack_layer_role(reader.read_varint<std::uint32_t>(), layer_index);
    const auto unit_count = static_cast<std::uint8_t>(bits >> unit_count_shift);
    const std::uint8_t slice_count = (bits & is_sliced_flag) != 0 ? tile.hint_count : 1;
    if (!role || layer_index <= std::exchange(previous_index, layer_index) ||
        !read_units(reader, {.layer_index = layer_index, .slice_count = slice_count, .role = *role},
                    unit_count, header))
      return false;
    header.layers.push_back({.unit_count = unit_count});
  }
  return tile.layer_count > 0;
}

bool read_tiles(ByteReader& reader, BlockHeader& header) {
  header.frame_id = {reader.read<std::uint64_t>(), read_capture_time(reader)};
  const int position = reader.read_varint<std::uint8_t>(4 * max_tile_block_count - 1);
  header.tile_block_index = static_cast<std::uint8_t>(position >> 2);
  header.reports_late_tile = (position & 2) != 0;
  header.is_last = (position & 1) != 0;
  header.tiles.resize(reader.read_varint<std::size_t>(max_tile_count - 1));
  LayerRoles roles;
  for (BlockHeader::Tile& tile : header.tiles) {
    tile.id = reader.read_varint<TileId>(max_tile_count - 1);
    tile.frame_id.stream_id = reader.read<std::uint64_t>();
    tile.frame_id.capture_time =
        header.frame_id.capture_time + read_time_offset(reader, max_tile_time_offset);
    tile.reference_time =
        tile.frame_id.capture_time - read_time_offset(reader, Duration(std::int64_t{1} << 60));
    tile.full_layer_count = reader.read_varint<std::uint8_t>(max_layer_count);
    tile.shares = {reader.read_varint<std::uint16_t>(TileShares::whole),
                   reader.read_varint<std::uint16_t>(TileShares::whole)};
    tile.hint_count = read_hints(reader, header.hints);
    tile.layer_count = reader.read_varint<std::uint8_t>(max_layer_count);
    if (tile.id == 0 || tile.hint_count == 0 || !read_tile_layers(reader, tile, roles, header))
      return false;
  }
  return true;
}

}  // namespace

void BlockHeader::clear() {
  audio.clear();
  layers.clear();
  tile_id = 0;
  capture_bound.reset();
  units.clear();
  bounds.clear();
  slice_table.clear();
  hints.clear();
  payload_sizes.clear();
  tiles.clear();
  tile_block_index.reset();
}

void serialize_block_header(const BlockHeader& header, Bytes& output) {
  output.assign(2, 0);
  ByteWriter writer(output);
  writer.write_varint(header.audio.size());
  for (std::size_t index = 0; index < header.audio.size(); ++index) {
    writer.write<std::uint32_t>(header.audio[index].source_id);
    write_capture_time(writer, header.audio[index].capture_time);
    writer.write_varint(header.payload_sizes[index]);
  }
  writer.write_varint(header.tile_block_index ? tile_block_code : header.layers.size());
  if (header.tile_block_index) {
    write_tiles(writer, header);
  } else if (!header.layers.empty()) {
    write_layers(writer, header);
  }
  output[0] = static_cast<std::uint8_t>(output.size());
  output[1] = static_cast<std::uint8_t>(output.size() >> 8);
}

std::size_t read_block_header_size(ByteSpan block_prefix) {
  return ByteReader(block_prefix).read<std::uint16_t>();
}

bool parse_block_header(ByteSpan input, BlockHeader& header) {
  header.clear();
  ByteReader reader(input);
  if (reader.read<std::uint16_t>() != input.size()) return false;
  const auto audio_count = reader.read_varint<std::size_t>(max_block_audio_count);
  for (std::size_t index = 0; index < audio_count; ++index) {
    header.audio.push_back({reader.read<std::uint32_t>(), read_capture_time(reader)});
    header.payload_sizes.push_back(reader.read_varint<std::uint32_t>(max_audio_payload_size));
  }
  const int block_layer_count = reader.read_varint<std::uint8_t>(tile_block_code);
  if (block_layer_count == tile_block_code)
    return read_tiles(reader, header) && reader.is_complete();
  if (block_layer_count > 0 && !read_layers(reader, block_layer_count, header)) return false;
  return reader.is_complete();
}

}  // namespace voxcast
