#include "delivery/sender/tile_offer.h"

#include <algorithm>
#include <tuple>

#include "codec/frame_decoder.h"
#include "delivery/frame_store.h"

namespace voxcast {
namespace {

// A tile that is this many frame intervals behind the base layer is stale.
constexpr int stale_frame_count = 5;
constexpr Duration max_stale_duration = 1500ms;

}  // namespace

bool is_box_covered(const Tile& box, std::span<const Tile> boxes) {
  const auto overlap = std::ranges::find_if(boxes, [&](const Tile& other) {
    return other.min[0] < box.end[0] && box.min[0] < other.end[0] && other.min[1] < box.end[1] &&
           box.min[1] < other.end[1];
  });
  if (overlap == boxes.end()) return false;
  // What lies outside that box falls into at most four parts, which the later boxes must cover.
  const std::span later_boxes(overlap + 1, boxes.end());
  Tile remainder = box;
  for (const int axis : {0, 1}) {
    Tile lower = remainder, upper = remainder;
    remainder.min[axis] = lower.end[axis] = std::max(box.min[axis], overlap->min[axis]);
    remainder.end[axis] = upper.min[axis] = std::min(box.end[axis], overlap->end[axis]);
    for (const Tile& part : {lower, upper}) {
      if (part.min[axis] < part.end[axis] && !is_box_covered(part, later_boxes)) return false;
    }
  }
  return true;
}

void TileOffer::update_tiles(const FrameStore& store) {
  ++version_;
  for (TileId tile_id = 1; tile_id < max_tile_count; ++tile_id) {
    if (const FrameStore* tile_store = store.find_tile_store(tile_id))
      read_tile_store(*tile_store, tile_id);
  }
  select_active_tiles(store.get_frames().back().frame_id.capture_time, store.get_frame_interval());
}

void TileOffer::read_tile_store(const FrameStore& tile_store, TileId tile_id) {
  if (!entries_[tile_id]) entries_[tile_id] = std::make_unique<Entry>(Tile{.id = tile_id});
  Entry& entry = *entries_[tile_id];
  const RingBuffer<LayerArrival>& arrivals = tile_store.get_layer_arrivals();
  const RingBuffer<StoredFrame>& frames = tile_store.get_frames();
  for (entry.arrival_index = std::max(entry.arrival_index, arrivals.get_begin_index());
       arrivals.contains(entry.arrival_index); ++entry.arrival_index) {
    const std::uint64_t frame_index = arrivals[entry.arrival_index].frame_index;
    if (!frames.contains(frame_index) || frames[frame_index].prefix_layer_count == 0) continue;
    const std::span<const SharedLayer> layers = frames[frame_index].get_prefix();
    const ClusterTime capture_time = layers[0]->frame_id.capture_time;
    if (layers[0]->slices.size() > 1) continue;
    if (capture_time > entry.capture_time) {
      const Result<std::optional<Tile>> box = read_tile(layers[0]->slices[0].key_payload);
      if (!box || !*box || (*box)->id != tile_id) continue;
      entry.box = **box;
      entry.capture_time = capture_time;
    }
    // An overloaded encoder or relay may leave only the trunk.
    const bool has_only_trunks =
        layers.size() > 1 && (layers.size() == layers[0]->layer_count ||
                              (frames.contains(frame_index - 1) &&
                               frames[frame_index - 1].prefix_layer_count == std::ssize(layers)));
    if (layers.back()->slices.size() > 1 ||
        (has_only_trunks &&
         entry.slices.get_frame_id().capture_time < capture_time - max_frame_age) ||
        (has_only_trunks && entry.slices.has_ladder_of(layers)))
      entry.slices.add_layers(layers);
  }
}

void TileOffer::select_active_tiles(ClusterTime capture_time, Duration frame_interval) {
  const Duration stale_age = stale_frame_count * frame_interval;
  std::vector<Entry*> candidates;
  for (const std::unique_ptr<Entry>& entry : entries_) {
    if (!entry) continue;
    entry->is_stale = entry->capture_time < capture_time - stale_age;
    if (entry->capture_time >= capture_time - stale_age - max_stale_duration) {
      candidates.push_back(entry.get());
    } else {
      entry->is_active = false;
    }
  }
  std::ranges::sort(candidates, {}, [](const Entry* entry) {
    return std::tuple(entry->is_stale, ~entry->box.plan_number, !entry->is_active, entry->box.id);
  });
  active_tiles_.clear();
  std::vector<Tile> boxes;
  for (Entry* entry : candidates) {
    entry->is_active = !is_box_covered(entry->box, boxes);
    if (!entry->is_active) continue;
    boxes.push_back(entry->box);
    active_tiles_.push_back(entry);
  }
  if (is_box_covered(Tile(), boxes)) {
    uncovered_time_.reset();
  } else if (!uncovered_time_) {
    uncovered_time_ = capture_time;
  }
  expects_new_tile_ =
      !boxes.empty() && uncovered_time_ && capture_time < *uncovered_time_ + stale_age;
}

}  // namespace voxcast
