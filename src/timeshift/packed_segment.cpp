#include "timeshift/packed_segment.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "codec/ladder.h"
#include "core/byte_reader.h"
#include "core/byte_writer.h"

namespace voxcast {
namespace {

// Bounds the entries of a directory.
constexpr SegmentIndex segments_per_directory = 100;
// Each encoder's stream may change its ladder in every frame.
constexpr std::size_t max_run_count = 2 * max_tile_count * 32;

using SliceBounds = std::array<Bounds, max_slice_count>;

void write_time(ByteWriter writer, ClusterTime time) {
  writer.write_signed_varint(time.time_since_epoch().count());
}

ClusterTime read_time(ByteReader& reader) {
  return ClusterTime(Duration(reader.read_signed_varint()));
}

ClusterTime read_capture_time(ByteReader& reader, SegmentIndex segment_index) {
  const ClusterTime time = read_time(reader);
  if (time < ClusterTime{} || get_segment_index(time) != segment_index) reader.set_failed();
  return time;
}

float read_finite_float(ByteReader& reader) {
  const auto value = reader.read<float>();
  if (!std::isfinite(value)) reader.set_failed();
  return value;
}

Bytes read_owned_bytes(ByteReader& reader) {
  const ByteSpan bytes = reader.read_sized_bytes();
  return {bytes.begin(), bytes.end()};
}

LayerRole read_role(ByteReader& reader, int layer_index) {
  const auto role = unpack_layer_role(reader.read_varint<std::uint32_t>(), layer_index);
  if (!role) reader.set_failed();
  return role.value_or(LayerRole{});
}

// A slice's bounds are rarely different from those in the layer below.
void write_layer(ByteWriter writer, const PackedRun::Layer& layer, SliceBounds& bounds) {
  writer.write_varint(pack_layer_role(layer.role));
  writer.write<float>(layer.voxel_size);
  writer.write_varint(layer.sequences.size());
  for (std::size_t slice = 0; slice < layer.sequences.size(); ++slice) {
    const PackedRun::Sequence& sequence = layer.sequences[slice];
    const bool has_bounds = std::exchange(bounds[slice], sequence.bounds) != sequence.bounds;
    writer.write_varint(sequence.size);
    writer.write_varint(2 * std::uint64_t{sequence.point_count} + has_bounds);
    for (int axis = 0; axis < 3 && has_bounds; ++axis) {
      writer.write<float>(sequence.bounds.min[axis]);
      writer.write<float>(sequence.bounds.max[axis]);
    }
  }
}

PackedRun::Layer read_layer(ByteReader& reader, int layer_index, SliceBounds& bounds) {
  PackedRun::Layer layer{read_role(reader, layer_index), read_finite_float(reader)};
  layer.sequences.resize(reader.read_varint<std::size_t>(max_slice_count));
  if (layer.sequences.empty()) reader.set_failed();
  std::uint32_t part_size = 0;
  for (std::size_t slice = 0; slice < layer.sequences.size(); ++slice) {
    const auto size = reader.read_varint<std::uint32_t>(max_part_size - part_size);
    const auto points = reader.read_varint<std::uint32_t>(2 * max_frame_point_count + 1);
    for (int axis = 0; axis < 3 && points % 2 != 0; ++axis) {
      bounds[slice].min[axis] = read_finite_float(reader);
      bounds[slice].max[axis] = read_finite_float(reader);
    }
    layer.sequences[slice] = {size, points / 2, bounds[slice]};
    part_size += size;
  }
  return layer;
}

void write_run(ByteWriter writer, const PackedRun& run) {
  writer.write_varint(run.tile_id);
  writer.write<StreamId>(run.stream_id);
  writer.write_varint(run.full_layer_count);
  writer.write<float>(run.decode_cost_factor);
  writer.write_varint(run.frames.size());
  for (const PackedRun::Frame& frame : run.frames) {
    writer.write_varint(frame.frame_index);
    write_time(writer, frame.capture_time);
    write_time(writer, frame.reference_time);
  }
  writer.write_varint(run.layers.size());
  SliceBounds bounds;
  for (const PackedRun::Layer& layer : run.layers) write_layer(writer, layer, bounds);
  writer.write_sized_bytes(run.slice_table);
  writer.write_sized_bytes(run.base_part);
}

PackedRun read_run(ByteReader& reader, SegmentIndex segment_index, std::uint32_t frame_count) {
  PackedRun run{.tile_id = reader.read_varint<TileId>(max_tile_count - 1),
                .stream_id = reader.read<StreamId>(),
                .full_layer_count = reader.read_varint<std::uint8_t>(max_layer_count),
                .decode_cost_factor = std::clamp(read_finite_float(reader), 0.01F, 100.0F)};
  std::uint32_t min_frame_index = 0;
  for (auto count = reader.read_varint(frame_count); count > 0 && !reader.has_failed(); --count) {
    const auto frame_index = reader.read_varint<std::uint32_t>(frame_count - 1);
    if (frame_index < std::exchange(min_frame_index, frame_index + 1)) reader.set_failed();
    // A tile's own capture time may lie just outside the segment.
    const ClusterTime capture_time =
        run.tile_id == 0 ? read_capture_time(reader, segment_index) : read_time(reader);
    run.frames.push_back({frame_index, capture_time, read_time(reader)});
  }
  const int layer_count = reader.read_varint<int>(max_layer_count);
  if (run.frames.empty() || layer_count == 0) reader.set_failed();
  SliceBounds bounds;
  for (int index = 0; index < layer_count && !reader.has_failed(); ++index)
    run.layers.push_back(read_layer(reader, index, bounds));
  run.slice_table = read_owned_bytes(reader);
  run.base_part = read_owned_bytes(reader);
  return run;
}

bool has_ordered_frames(const SegmentHead& head) {
  std::vector<std::optional<ClusterTime>> times(head.frame_count);
  for (const PackedRun& run : head.runs) {
    for (const PackedRun::Frame& frame : run.frames) {
      if (run.tile_id == 0 && std::exchange(times[frame.frame_index], frame.capture_time))
        return false;
    }
  }
  return (times.empty() || times.front()) &&
         std::adjacent_find(times.begin(), times.end(), std::greater_equal()) == times.end();
}

}  // namespace

std::string get_part_path(const PartId& id) {
  if (id.is_timeline()) return "show.vxt";
  return std::to_string(id.segment_index / segments_per_directory) + "/" +
         std::to_string(id.segment_index) + "-" + std::to_string(id.part_index) + ".vxp";
}

std::string serialize_head(const SegmentHead& head) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_varint(head.frame_count);
  writer.write_varint(head.runs.size());
  for (const PackedRun& run : head.runs) write_run(writer, run);
  writer.write_varint(head.audio_packets.size());
  for (const AudioPacket& packet : head.audio_packets) {
    writer.write<std::uint32_t>(packet.source_id);
    write_time(writer, packet.capture_time);
    writer.write_sized_bytes(packet.payload);
  }
  return std::string(as_string_view(bytes));
}

Result<SegmentHead> parse_head(ByteSpan bytes, SegmentIndex segment_index) {
  ByteReader reader(bytes);
  SegmentHead head{reader.read_varint<std::uint32_t>(max_segment_frame_count)};
  for (auto count = reader.read_varint(max_run_count); count > 0 && !reader.has_failed(); --count)
    head.runs.push_back(read_run(reader, segment_index, head.frame_count));
  for (auto count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    head.audio_packets.push_back({reader.read<std::uint32_t>(),
                                  read_capture_time(reader, segment_index),
                                  read_owned_bytes(reader)});
    if (head.audio_packets.back().payload.size() > max_audio_payload_size) reader.set_failed();
  }
  if (reader.is_complete() && has_ordered_frames(head)) return head;
  return make_error(ErrorCode::Corrupt, "the head of segment " + std::to_string(segment_index) +
                                            " of the recording is malformed");
}

void append_packed_unit(const PackedUnit& packed, Bytes& output) {
  const FrameUnit& unit = packed.unit;
  ByteWriter writer(output);
  writer.write_varint(packed.run_frame_index);
  writer.write_varint(2 * unit.layer_index + (unit.form == Form::Delta));
  writer.write_varint(pack_layer_role(unit.role));
  writer.write_varint(unit.slice_count);
  writer.write_varint(unit.slice_index);
  if (unit.form == Form::Delta)
    writer.write_varint(unit.reference_slices ^ get_slice_bit(unit.slice_index));
  writer.write_varint(unit.point_count);
  writer.write_sized_bytes(unit.payload);
}

Result<std::vector<PackedUnit>> parse_packed_units(ByteSpan bytes, const PackedRun& run) {
  ByteReader reader(bytes);
  std::vector<PackedUnit> units;
  while (reader.get_remaining_size() > 0) {
    auto& [frame_index, unit] = units.emplace_back();
    frame_index = reader.read_varint<std::uint32_t>();
    const auto tag = reader.read_varint<std::uint8_t>(2 * max_layer_count - 1);
    unit.layer_index = tag / 2;
    unit.form = tag % 2 != 0 ? Form::Delta : Form::Key;
    unit.role = read_role(reader, unit.layer_index);
    unit.slice_count = reader.read_varint<std::uint8_t>(max_slice_count);
    unit.slice_index = reader.read_varint<std::uint8_t>(max_slice_count - 1);
    if (unit.form == Form::Delta)
      unit.reference_slices = reader.read_varint<SliceMask>() ^ get_slice_bit(unit.slice_index);
    unit.point_count = reader.read_varint<std::uint32_t>(max_frame_point_count);
    unit.payload = reader.read_sized_bytes();
    unit.payload_size = static_cast<std::uint32_t>(unit.payload.size());
    if (frame_index >= run.frames.size() || unit.slice_index >= unit.slice_count ||
        unit.payload.empty())
      reader.set_failed();
  }
  if (reader.is_complete()) return units;
  return make_error(ErrorCode::Corrupt,
                    "malformed unit sequence of " + std::to_string(bytes.size()) + " bytes");
}

}  // namespace voxcast
