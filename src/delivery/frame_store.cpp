#include "delivery/frame_store.h"

#include <algorithm>
#include <utility>

#include "codec/frame_units.h"

namespace voxcast {
namespace {

// These bound memory if a peer sends too fast; each covers max_backbone_age at 120 a second.
constexpr std::size_t max_stored_frame_count = 128;
constexpr std::size_t max_stored_audio_count = 128;
constexpr Duration max_previous_frame_age = 1200ms;

template <typename Element>
void evict_expired(RingBuffer<Element>& elements, TimePoint now, std::size_t min_count,
                   std::size_t max_count) {
  while (elements.size() > min_count &&
         (elements.size() >= max_count ||
          now - elements.front().local_capture_time > max_backbone_age)) {
    elements.pop_front();
  }
}

bool is_layer_valid(const EncodedLayer& layer) {
  return layer.layer_index < layer.layer_count && layer.layer_count <= max_layer_count &&
         layer.tile_id < max_tile_count && !layer.slices.empty() &&
         layer.slices.size() <= max_slice_count &&
         std::ranges::none_of(
             layer.slices, [](const EncodedSlice& slice) { return slice.key_payload.empty(); });
}

// Returns false for a duplicate.
bool insert_layer(StoredFrame& frame, SharedLayer layer) {
  SharedLayer& slot = frame.layers[layer->layer_index];
  if (slot) return false;
  slot = std::move(layer);
  while (frame.prefix_layer_count < max_layer_count && frame.layers[frame.prefix_layer_count]) {
    ++frame.prefix_layer_count;
  }
  return true;
}

}  // namespace

const SliceTotals& StoredFrame::sum_slices(int layer_index) const {
  SliceTotals& totals = cached_totals[layer_index];
  if (totals.sizes[0] > 0) return totals;
  for (int slice_index = 0; slice_index < std::ssize(layers[layer_index]->slices); ++slice_index) {
    totals.point_count += layers[layer_index]->slices[slice_index].point_count;
    for (const Form form : all_forms) {
      const FrameUnit unit = make_frame_unit(*layers[layer_index], slice_index, form);
      totals.sizes[static_cast<int>(form)] += unit.payload_size;
      totals.decode_costs[static_cast<int>(form)] += get_decode_cost(unit);
    }
  }
  return totals;
}

bool FrameStore::add_layer(TimePoint now, ClusterTime cluster_now, SharedLayer layer) {
  if (!layer || !is_layer_valid(*layer)) return false;
  const Duration age = cluster_now - layer->frame_id.capture_time;
  if (age > max_backbone_age) return false;
  is_tile_offer_current_ = false;
  if (layer->tile_id == 0) return store_layer(now, age, std::move(layer)) != nullptr;

  tile_stores_.resize(max_tile_count);
  std::unique_ptr<FrameStore>& tile_store = tile_stores_[layer->tile_id];
  if (!tile_store) tile_store = std::make_unique<FrameStore>();
  const StoredFrame* tile = tile_store->store_layer(now, age, layer);
  if (tile != nullptr) attach_tile(*tile, layer);
  return tile != nullptr;
}

bool FrameStore::add_audio(TimePoint now, ClusterTime cluster_now, AudioPacket packet) {
  const Duration age = cluster_now - packet.capture_time;
  if (age > max_backbone_age || packet.payload.size() > max_audio_payload_size) return false;
  for (auto index = audio_.get_end_index(); index-- > audio_.get_begin_index();) {
    const AudioPacket& stored = audio_[index].packet;
    if (stored.capture_time == packet.capture_time && stored.source_id == packet.source_id) {
      return false;
    }
  }
  evict_expired(audio_, now, 0, max_stored_audio_count);
  audio_.push_back({std::move(packet), now - age, now});
  return true;
}

bool FrameStore::is_frame_overtaken(std::uint64_t frame_index) const {
  const StoredFrame& frame = frames_[frame_index];
  for (auto index = frame_index + 1; index < frames_.get_end_index(); ++index) {
    const StoredFrame& later = frames_[index];
    if (later.frame_id.capture_time > frame.frame_id.capture_time &&
        later.prefix_layer_count >= std::max(frame.prefix_layer_count, 2))
      return true;
  }
  return false;
}

const SliceOffer* FrameStore::get_slice_offer(std::uint64_t frame_index) const {
  const std::span<const SharedLayer> layers = frames_[frame_index].get_prefix();
  if (layers.empty() || layers.front()->slices.size() > 1 || layers.back()->slices.size() == 1)
    return nullptr;
  if (!slice_offer_) slice_offer_ = std::make_unique<SliceOffer>();
  // The upper layers of the offer's frame may have arrived after its last request.
  if (slice_offer_->get_frame_id() != frames_[frame_index].frame_id) {
    for (auto index = frame_index; index-- > frames_.get_begin_index();) {
      if (slice_offer_->complete_frame(frames_[index].get_prefix())) break;
    }
  }
  slice_offer_->add_layers(layers);
  return slice_offer_->has_ladder_of(layers) ? slice_offer_.get() : nullptr;
}

const TileOffer& FrameStore::get_tile_offer() const {
  if (!tile_offer_) tile_offer_ = std::make_unique<TileOffer>();
  if (!std::exchange(is_tile_offer_current_, true)) tile_offer_->update_tiles(*this);
  return *tile_offer_;
}

const StoredFrame* FrameStore::store_layer(TimePoint now, Duration age, SharedLayer layer) {
  const LayerArrival arrival{find_or_add_frame(now, age, *layer), layer->layer_index};
  if (!insert_layer(frames_[arrival.frame_index], std::move(layer))) return nullptr;
  layer_arrivals_.push_back(arrival);
  return &frames_[arrival.frame_index];
}

std::uint64_t FrameStore::find_or_add_frame(TimePoint now, Duration age,
                                            const EncodedLayer& layer) {
  const FrameId& frame_id = layer.frame_id;
  for (auto index = frames_.get_end_index(); index-- > frames_.get_begin_index();) {
    if (frames_[index].frame_id == frame_id) return index;
  }
  // Senders estimate the layers of a new frame from the previous one, even at 1 fps.
  const bool has_recent_frame =
      !frames_.empty() && now - frames_.back().arrival_time < max_previous_frame_age;
  evict_expired(frames_, now, has_recent_frame ? 1 : 0, max_stored_frame_count);
  while (!layer_arrivals_.empty() && !frames_.contains(layer_arrivals_.front().frame_index)) {
    layer_arrivals_.pop_front();
  }
  frames_.push_back({.frame_id = frame_id,
                     .local_capture_time = now - age,
                     .arrival_time = now,
                     .tile_id = layer.tile_id});
  frame_interval_.add_frame(frame_id.capture_time);
  collect_tiles(now, frames_.back());
  if (!tile_stores_.empty()) check_tile_completion(frames_.get_end_index() - 1, nullptr);
  return frames_.get_end_index() - 1;
}

// A starved encoder skips frames, so either stream may overstate the interval.
bool FrameStore::is_same_capture(const StoredFrame& frame, const StoredFrame& tile) const {
  constexpr Duration max_skew = 25ms;
  const Duration interval = std::min(frame_interval_.get_interval(),
                                     tile_stores_[tile.tile_id]->frame_interval_.get_interval());
  return std::chrono::abs(frame.frame_id.capture_time - tile.frame_id.capture_time) <
         std::min(interval / 2, max_skew);
}

// tile is in an inner store, and has just taken layer.
void FrameStore::attach_tile(const StoredFrame& tile, const SharedLayer& layer) {
  for (auto index = frames_.get_end_index(); index-- > frames_.get_begin_index();) {
    StoredFrame& frame = frames_[index];
    if (!is_same_capture(frame, tile)) continue;
    const auto match = std::ranges::find(frame.tiles, tile.frame_id, &StoredFrame::frame_id);
    if (match != frame.tiles.end()) {
      insert_layer(*match, layer);
    } else if (frame.tiles.size() < max_tile_count) {
      frame.tiles.push_back(tile);
    }
    check_tile_completion(index, &tile);
  }
}

// A relay may subscribe to fewer layers than a tile has, so the previous frame's count suffices.
void FrameStore::check_tile_completion(std::uint64_t frame_index, const StoredFrame* changed_tile) {
  if (!frames_.contains(frame_index - 1)) return;
  const std::vector<StoredFrame>& previous_tiles = frames_[frame_index - 1].tiles;
  const auto count_missing_layers = [&](const StoredFrame& tile) {
    if (tile.prefix_layer_count == 0) return max_layer_count;
    const auto previous = std::ranges::find(previous_tiles, tile.tile_id, &StoredFrame::tile_id);
    const bool is_known = previous != previous_tiles.end() && previous->prefix_layer_count > 1;
    return std::min<int>(tile.layers[0]->layer_count,
                         is_known ? previous->prefix_layer_count : max_layer_count) -
           tile.prefix_layer_count;
  };
  if (changed_tile != nullptr && count_missing_layers(*changed_tile) != 0) return;
  StoredFrame& frame = frames_[frame_index];
  const auto finished_count = std::ranges::count_if(
      frame.tiles, [&](const StoredFrame& tile) { return count_missing_layers(tile) <= 0; });
  if (finished_count < std::max<std::ptrdiff_t>(std::ssize(previous_tiles), 1)) return;
  frame.has_expected_tiles = true;
  ++tile_completion_count_;
}

// Adds the tiles that arrived before frame, and frees those of encoders that have stopped.
void FrameStore::collect_tiles(TimePoint now, StoredFrame& frame) {
  for (const std::unique_ptr<FrameStore>& tile_store : tile_stores_) {
    if (!tile_store) continue;
    RingBuffer<StoredFrame>& tiles = tile_store->frames_;
    evict_expired(tiles, now, 0, max_stored_frame_count);
    if (tiles.empty()) tile_store->block_cache_ = {};
    for (auto index = tiles.get_begin_index(); index < tiles.get_end_index(); ++index) {
      if (is_same_capture(frame, tiles[index]) && frame.tiles.size() < max_tile_count)
        frame.tiles.push_back(tiles[index]);
    }
  }
}

}  // namespace voxcast
