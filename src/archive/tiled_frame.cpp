#include "archive/tiled_frame.h"

#include <algorithm>
#include <map>
#include <numeric>
#include <optional>

#include "codec/frame_decoder.h"
#include "delivery/sender/tile_offer.h"

namespace voxcast {
namespace {

// The frame interval that is assumed if no stream of a segment has two frames.
constexpr Duration max_frame_interval = 100ms;

StreamId get_stream_id(const ArchivedFrame& frame) { return frame[0]->frame_id.stream_id; }

// Half of the shortest distance between two frames of any one stream.
Duration compute_join_tolerance(const Segment& segment) {
  Duration distance = max_frame_interval;
  std::map<StreamId, ClusterTime> previous_times;
  for (const auto* frames : {&segment.frames, &segment.tiles}) {
    for (const ArchivedFrame& frame : *frames) {
      const ClusterTime time = get_capture_time(frame);
      const auto [previous, is_first] = previous_times.try_emplace(get_stream_id(frame), time);
      if (!is_first) distance = std::min(distance, time - std::exchange(previous->second, time));
    }
  }
  return distance / 2;
}

ByteSpan get_header_payload(const ArchivedFrame& frame) { return frame[0]->slices[0].key_payload; }

// The base stream of a stage with tiles has no further layers. Earlier bitstreams have no tiles.
bool expects_tiles(const ArchivedFrame& layers) {
  if (layers[0]->full_layer_count != 1) return false;
  const Result<int> version = read_bitstream_version(get_header_payload(layers));
  return version && *version >= 3;
}

// Returns the least count such that the tiles that lack at most that many layers cover the stage.
std::optional<int> count_missing_layers(const std::vector<ArchivedFrame>& tiles) {
  std::multimap<int, Tile> boxes;
  for (const ArchivedFrame& tile : tiles) {
    const Result<std::optional<Tile>> box = read_tile(get_header_payload(tile));
    if (box && *box) boxes.emplace(tile[0]->full_layer_count - std::ssize(tile), **box);
  }
  std::vector<Tile> sufficient_boxes;
  for (const auto& [missing_count, box] : boxes) {
    sufficient_boxes.push_back(box);
    if (is_box_covered(Tile(), sufficient_boxes)) return std::max(missing_count, 0);
  }
  return std::nullopt;
}

bool has_own_detail(const ArchivedFrame& layers) {
  return layers.size() > 1 && layers.size() >= layers[0]->full_layer_count;
}

}  // namespace

std::size_t TiledFrame::count_layers() const {
  return std::transform_reduce(tiles.begin(), tiles.end(), layers.size(), std::plus(),
                               std::ranges::size);
}

std::vector<std::vector<std::size_t>> list_tile_indexes(const Segment& segment) {
  std::vector<std::vector<std::size_t>> indexes(segment.frames.size());
  if (segment.tiles.empty()) return indexes;
  const Duration tolerance = compute_join_tolerance(segment);
  for (std::size_t tile_index = 0; tile_index < segment.tiles.size(); ++tile_index) {
    const ArchivedFrame& tile = segment.tiles[tile_index];
    const auto get_distance = [&](const ArchivedFrame& frame) {
      return std::chrono::abs(get_capture_time(frame) - get_capture_time(tile));
    };
    const auto nearest = std::ranges::min_element(segment.frames, {}, get_distance);
    if (nearest == segment.frames.end() || get_distance(*nearest) >= tolerance) continue;
    // At most one tile of each stream is within tolerance of a frame.
    std::vector<std::size_t>& frame_indexes = indexes[nearest - segment.frames.begin()];
    if (frame_indexes.size() < max_tile_count) frame_indexes.push_back(tile_index);
  }
  return indexes;
}

std::vector<TiledFrame> join_tiles(const Segment& segment) {
  std::vector<TiledFrame> frames;
  for (const std::vector<std::size_t>& indexes : list_tile_indexes(segment)) {
    frames.push_back({segment.frames[frames.size()]});
    for (const std::size_t index : indexes) frames.back().tiles.push_back(segment.tiles[index]);
  }
  return frames;
}

FrameUnits make_frame_units(const TiledFrame& frame, Form preferred_form, int layer_limit) {
  FrameUnits units = make_frame_units(frame.layers, preferred_form, layer_limit);
  for (const ArchivedFrame& tile : frame.tiles)
    units.tiles.push_back(make_frame_units(tile, preferred_form, layer_limit));
  return units;
}

FrameRecord describe_frame(const TiledFrame& frame) {
  FrameRecord record{.capture_time = get_capture_time(frame.layers),
                     .layer_count = static_cast<std::uint8_t>(frame.layers.size()),
                     .full_layer_count = frame.layers[0]->full_layer_count};
  if (has_own_detail(frame.layers) || (frame.tiles.empty() && !expects_tiles(frame.layers)))
    return record;
  const std::optional<int> missing_count = count_missing_layers(frame.tiles);
  if (!missing_count && !expects_tiles(frame.layers)) return record;
  record.full_layer_count = 2;
  for (const ArchivedFrame& tile : frame.tiles)
    record.full_layer_count = std::max(record.full_layer_count, tile[0]->full_layer_count);
  record.layer_count =
      missing_count ? static_cast<std::uint8_t>(record.full_layer_count - *missing_count) : 1;
  return record;
}

bool lacks_tile(const TiledFrame& frame) {
  return expects_tiles(frame.layers) && !count_missing_layers(frame.tiles);
}

void sort_tiles(std::vector<ArchivedFrame>& tiles) {
  std::ranges::sort(tiles, {}, [](const ArchivedFrame& tile) {
    return std::pair(get_capture_time(tile), get_stream_id(tile));
  });
}

}  // namespace voxcast
