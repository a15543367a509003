#include "archive/form_selector.h"

#include <utility>

#include "codec/ladder.h"

namespace voxcast {
namespace {

// Returns a layer with the metadata of layer and no payload.
std::shared_ptr<EncodedLayer> copy_description(const EncodedLayer& layer) {
  return std::make_shared<EncodedLayer>(EncodedLayer{.frame_id = layer.frame_id,
                                                     .reference_time = layer.reference_time,
                                                     .layer_index = layer.layer_index,
                                                     .layer_count = layer.layer_count,
                                                     .full_layer_count = layer.full_layer_count,
                                                     .voxel_size = layer.voxel_size,
                                                     .role = layer.role,
                                                     .capture_bound = layer.capture_bound,
                                                     .tile_id = layer.tile_id,
                                                     .slice_table = layer.slice_table});
}

}  // namespace

ArchivedFrame FormSelector::select_forms(const ArchivedFrame& layers, Form preferred_form) {
  const DecodedUnits reference = std::exchange(previous_, {.frame_id = layers[0]->frame_id});
  const DecodedUnits rung_reference{reference.frame_id,
                                    std::exchange(top_rung_, select_rung(layers, max_layer_count)),
                                    reference.slice_counts};
  ArchivedFrame frame;
  for (const SharedLayer& layer : layers) {
    DecodedUnits current = previous_;
    auto stored_layer = copy_description(*layer);
    for (std::size_t index = 0; index < layer->slices.size(); ++index) {
      const EncodedSlice& slice = layer->slices[index];
      const FrameUnit unit = make_frame_unit(*layer, static_cast<int>(index), Form::Delta);
      // A player decodes only each frame's top rung, which omits the superseded color tracks.
      const bool is_played = (top_rung_[unit.layer_index] >> index & 1) != 0;
      const bool uses_delta = unit.form == Form::Delta &&
                              (preferred_form == Form::Delta || slice.key_payload.empty()) &&
                              is_unit_decodable(unit, layer->reference_time, current,
                                                is_played ? rung_reference : reference);
      if (!uses_delta && slice.key_payload.empty()) {
        if (frame.empty()) {
          top_rung_ = {};
          return frame;
        }
        // The layers below this one have another top rung.
        previous_ = reference;
        top_rung_ = rung_reference.slices;
        return select_forms({layers.begin(), layers.begin() + std::ssize(frame)}, preferred_form);
      }
      stored_layer->slices.push_back({.key_payload = uses_delta ? Bytes() : slice.key_payload,
                                      .delta_payload = uses_delta ? slice.delta_payload : Bytes(),
                                      .reference_slices = uses_delta ? slice.reference_slices : 0,
                                      .point_count = slice.point_count,
                                      .bounds = slice.bounds});
      current.add_unit(unit);
    }
    previous_ = current;
    frame.push_back(std::move(stored_layer));
  }
  return frame;
}

TiledFrame TiledFormSelector::select_forms(const TiledFrame& frame, Form preferred_form) {
  TiledFrame result{base_selector_.select_forms(frame.layers, preferred_form)};
  std::map<StreamId, FormSelector> previous_selectors = std::exchange(tile_selectors_, {});
  if (result.layers.empty()) return result;
  for (const ArchivedFrame& tile : frame.tiles) {
    FormSelector& selector = previous_selectors[tile[0]->frame_id.stream_id];
    ArchivedFrame layers = selector.select_forms(tile, preferred_form);
    if (layers.size() < 2) continue;
    result.tiles.push_back(std::move(layers));
    tile_selectors_[tile[0]->frame_id.stream_id] = selector;
  }
  return result;
}

ArchivedFrame select_key_forms(const ArchivedFrame& tile) {
  ArchivedFrame layers = FormSelector().select_forms(tile, Form::Key);
  return layers.size() < 2 ? ArchivedFrame() : layers;
}

Duration find_min_frame_distance(const Segment& segment) {
  Duration distance = segment_duration;
  for (std::size_t index = 1; index < segment.frames.size(); ++index) {
    const FrameId& previous = segment.frames[index - 1][0]->frame_id;
    const FrameId& current = segment.frames[index][0]->frame_id;
    if (previous.stream_id == current.stream_id)
      distance = std::min(distance, current.capture_time - previous.capture_time);
  }
  return distance;
}

Segment select_stored_forms(Segment segment) {
  const std::vector<TiledFrame> frames = join_tiles(segment);
  for (const std::vector<std::size_t>& indexes : list_tile_indexes(segment)) {
    for (const std::size_t index : indexes) segment.tiles[index].clear();
  }
  for (ArchivedFrame& tile : segment.tiles) {
    if (!tile.empty()) tile = select_key_forms(tile);
  }
  TiledFormSelector selector;
  const Duration max_distance = find_min_frame_distance(segment) * 3 / 2;
  bool was_off_air = false;
  ClusterTime previous_time;
  segment.frames.clear();
  for (const TiledFrame& frame : frames) {
    const ClusterTime time = get_capture_time(frame.layers);
    const bool is_off_air = segment.is_off_air(time);
    const bool follows_missing_frame = time - std::exchange(previous_time, time) > max_distance;
    TiledFrame stored = selector.select_forms(
        frame, follows_missing_frame || (was_off_air && !is_off_air) ? Form::Key : Form::Delta);
    was_off_air = is_off_air;
    if (!stored.layers.empty()) segment.frames.push_back(std::move(stored.layers));
    std::ranges::move(stored.tiles, std::back_inserter(segment.tiles));
  }
  std::erase(segment.tiles, ArchivedFrame());
  sort_tiles(segment.tiles);
  return segment;
}

}  // namespace voxcast
