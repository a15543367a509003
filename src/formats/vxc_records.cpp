#include "formats/vxc_records.h"

#include <algorithm>

#include "codec/ladder.h"

namespace voxcast {
namespace {

// Added to the layer count if the layers have roles. Those of bitstream version 1 have none.
constexpr int has_roles_flag = 32;
// Added if the slice table of layer 1 follows that layer.
constexpr int has_table_flag = 64;
// Added if a tile id follows the counts.
constexpr int has_tile_flag = 128;

void write_time(ClusterTime time, ByteWriter writer) {
  writer.write_signed_varint(time.time_since_epoch().count());
}

ClusterTime read_time(ByteReader& reader) {
  return ClusterTime(Duration(reader.read_signed_varint()));
}

Bytes read_payload(ByteReader& reader) {
  const ByteSpan payload = reader.read_sized_bytes();
  return {payload.begin(), payload.end()};
}

// lower_bounds are the bounds of the same slice in the layer below, which are rarely different.
void write_slice(const EncodedSlice& slice, Bounds& lower_bounds, ByteWriter writer) {
  const bool has_bounds = slice.bounds != lower_bounds;
  // The last of max_slice_count slices is that of the isolated voxels, and never a reference.
  writer.write_varint(2 * slice.reference_slices + has_bounds);
  writer.write_varint(slice.point_count);
  for (int axis = 0; axis < 3 && has_bounds; ++axis) {
    writer.write<float>(slice.bounds.min[axis]);
    writer.write<float>(slice.bounds.max[axis]);
  }
  lower_bounds = slice.bounds;
  writer.write_sized_bytes(slice.key_payload);
  writer.write_sized_bytes(slice.delta_payload);
}

EncodedSlice read_slice(Bounds& lower_bounds, ByteReader& reader) {
  const std::uint64_t flags = reader.read_varint();
  EncodedSlice slice{.reference_slices = flags / 2,
                     .point_count = reader.read_varint<std::uint32_t>(max_frame_point_count)};
  for (int axis = 0; axis < 3 && flags % 2 != 0; ++axis) {
    lower_bounds.min[axis] = reader.read<float>();
    lower_bounds.max[axis] = reader.read<float>();
  }
  slice.bounds = lower_bounds;
  slice.key_payload = read_payload(reader);
  slice.delta_payload = read_payload(reader);
  return slice;
}

bool has_payload(const EncodedSlice& slice) {
  return !slice.key_payload.empty() || !slice.delta_payload.empty();
}

using SliceBounds = std::array<Bounds, max_slice_count>;

void write_layer(const EncodedLayer& layer, bool has_roles, SliceBounds& bounds,
                 ByteWriter writer) {
  if (has_roles) {
    if (std::ranges::none_of(layer.slices, has_payload)) return writer.write_varint(0);
    writer.write_varint(1 + pack_layer_role(layer.role));
  }
  writer.write<float>(layer.voxel_size);
  writer.write_varint(layer.slices.size());
  for (std::size_t index = 0; index < layer.slices.size(); ++index)
    write_slice(layer.slices[index], bounds[index], writer);
}

void read_layer(ByteReader& reader, bool has_roles, SliceBounds& bounds, EncodedLayer& layer) {
  if (has_roles) {
    const auto role_field = reader.read_varint<std::uint32_t>();
    if (role_field == 0 && layer.layer_index > 0) return layer.slices.resize(1);
    const std::optional<LayerRole> role = unpack_layer_role(role_field - 1, layer.layer_index);
    if (!role) return reader.set_failed();
    layer.role = *role;
  }
  layer.voxel_size = reader.read<float>();
  const int slice_count = reader.read_varint<int>(max_slice_count);
  layer.slices.reserve(slice_count);
  for (int index = 0; index < slice_count; ++index)
    layer.slices.push_back(read_slice(bounds[index], reader));
  if (std::ranges::none_of(layer.slices, has_payload) ||
      (!has_roles && !std::ranges::all_of(layer.slices, has_payload)))
    reader.set_failed();
}

}  // namespace

void write_frame_record(std::span<const SharedLayer> layers, ByteWriter writer) {
  const EncodedLayer& base = *layers.front();
  writer.write<StreamId>(base.frame_id.stream_id);
  write_time(base.frame_id.capture_time, writer);
  write_time(base.reference_time, writer);
  // Only a record with roles can omit a payload.
  const bool has_roles = std::ranges::any_of(layers, [](const SharedLayer& layer) {
    return layer->role != LayerRole{} || !std::ranges::all_of(layer->slices, has_payload);
  });
  const bool has_table = layers.size() > 1 && !layers[1]->slice_table.empty();
  writer.write_varint(base.layer_count + has_roles * has_roles_flag + has_table * has_table_flag +
                      (base.tile_id != 0) * has_tile_flag);
  writer.write_varint(base.full_layer_count);
  writer.write_varint(layers.size());
  if (base.tile_id != 0) writer.write_varint(base.tile_id);
  SliceBounds bounds;
  for (const SharedLayer& layer : layers) {
    write_layer(*layer, has_roles, bounds, writer);
    if (has_table && &layer == &layers[1]) writer.write_sized_bytes(layer->slice_table);
  }
}

std::vector<SharedLayer> read_frame_record(ByteReader& reader) {
  EncodedLayer common{.frame_id = {reader.read<StreamId>(), read_time(reader)},
                      .reference_time = read_time(reader),
                      .layer_count = reader.read_varint<std::uint8_t>(),
                      .full_layer_count = reader.read_varint<std::uint8_t>(max_layer_count)};
  const bool has_roles = (common.layer_count & has_roles_flag) != 0;
  const bool has_table = (common.layer_count & has_table_flag) != 0;
  const bool has_tile = (common.layer_count & has_tile_flag) != 0;
  common.layer_count %= has_roles_flag;
  if (common.layer_count > max_layer_count) reader.set_failed();
  std::vector<SharedLayer> layers(reader.read_varint(common.layer_count));
  if (has_tile) common.tile_id = reader.read_varint<TileId>(max_tile_count - 1);
  if (layers.size() < (has_table ? 2U : 1U)) reader.set_failed();
  SliceBounds bounds;
  for (std::size_t layer_index = 0; layer_index < layers.size(); ++layer_index) {
    auto layer = std::make_shared<EncodedLayer>(common);
    layer->layer_index = layer_index;
    read_layer(reader, has_roles, bounds, *layer);
    if (has_table && layer_index == 1) layer->slice_table = read_payload(reader);
    layers[layer_index] = std::move(layer);
  }
  return layers;
}

void write_audio_record(const AudioPacket& packet, ByteWriter writer) {
  writer.write<std::uint32_t>(packet.source_id);
  write_time(packet.capture_time, writer);
  writer.write_sized_bytes(packet.payload);
}

AudioPacket read_audio_record(ByteReader& reader) {
  AudioPacket packet{reader.read<std::uint32_t>(), read_time(reader), read_payload(reader)};
  if (packet.payload.size() > max_audio_payload_size) reader.set_failed();
  return packet;
}

}  // namespace voxcast
