#include "delivery/receiver/pending_frame.h"

#include <algorithm>
#include <bit>

namespace voxcast {

bool PendingFrame::add_layer(const ReceivedLayer& layer) {
  if ((layer_mask >> layer.layer_index & 1) != 0) return false;
  add_units(layer, frame);
  if (hints.empty()) hints.assign(layer.hints.begin(), layer.hints.end());
  layer_mask |= 1U << layer.layer_index;
  if (layer.is_last) sent_layer_count = layer.layer_index + 1;
  return true;
}

bool PendingFrame::add_tile_layer(const ReceivedTileLayer& tile_layer) {
  const ReceivedLayer& layer = tile_layer.layer;
  const std::size_t index =
      std::ranges::find(tiles, layer.frame_id.stream_id, &PendingTile::stream_id) - tiles.begin();
  if (index == tiles.size()) {
    if (index == max_tile_count - 1) return false;
    tiles.push_back(
        {layer.frame_id.stream_id, {layer.hints.begin(), layer.hints.end()}, tile_layer.shares});
    frame.tiles.push_back({.frame_id = layer.frame_id, .tile_id = layer.tile_id});
  }
  PendingTile& tile = tiles[index];
  // A block yields its layers in order, so the last one completes the tile.
  tile.is_complete |= layer.is_last;
  if ((tile.layer_mask >> layer.layer_index & 1) != 0 ||
      frame.tiles[index].frame_id != layer.frame_id)
    return false;
  tile.layer_mask |= 1U << layer.layer_index;
  add_units(layer, frame.tiles[index]);
  return true;
}

void PendingFrame::add_tile_block(const ReceivedTileBlock& block) {
  tile_block_mask |= 1U << block.index;
  if (block.is_last) sent_tile_block_count = block.index + 1;
  reports_late_tile |= block.reports_late_tile;
}

void PendingFrame::add_units(const ReceivedLayer& layer, FrameUnits& stream) {
  std::vector<FrameUnit>& units = stream.units;
  if (units.empty()) stream.reference_time = layer.reference_time;
  units.insert(std::ranges::upper_bound(units, layer.layer_index, {}, &FrameUnit::layer_index),
               layer.units.begin(), layer.units.end());
  for (const FrameUnit& unit : layer.units) {
    decode_cost += get_decode_cost(unit);
    has_delta_form |= unit.form == Form::Delta;
    if (unit.form == Form::Delta) stream.reference_time = layer.reference_time;
  }
  if (layer.storage && (storage.empty() || storage.back() != layer.storage))
    storage.push_back(layer.storage);
}

int PendingFrame::count_prefix_layers() const {
  for (auto unit = frame.units.rbegin(); unit != frame.units.rend(); ++unit) {
    if ((get_rung_layers(unit->layer_index, unit->role) & ~layer_mask) == 0)
      return unit->layer_index + 1;
  }
  return 0;
}

std::uint32_t PendingFrame::sum_payload_sizes() const {
  std::uint32_t size = 0;
  for (const FrameUnit& unit : frame.units) size += unit.payload_size;
  for (const FrameUnits& tile : frame.tiles) {
    for (const FrameUnit& unit : tile.units) size += unit.payload_size;
  }
  return size;
}

bool PendingFrame::is_complete() const {
  if (tiles.empty() && tile_block_mask == 0)
    return sent_layer_count > 0 && count_prefix_layers() >= sent_layer_count;
  return has_base_layer() && sent_tile_block_count > 0 &&
         std::countr_one(tile_block_mask) >= sent_tile_block_count;
}

}  // namespace voxcast
