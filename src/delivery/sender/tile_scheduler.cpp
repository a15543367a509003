#include "delivery/sender/tile_scheduler.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <utility>

#include "codec/frame_decoder.h"

namespace voxcast {
namespace {

constexpr int trunk_layer_count = 2;
// With one more tile, a header stays within max_block_header_size.
constexpr std::size_t max_block_unit_count = 2000;

// An encoder finishes frames in order, so the layers that tile lacks were lost or omitted.
bool is_tile_overtaken(const FrameStore& store, const StoredFrame& tile) {
  const StoredFrame& newest = store.find_tile_store(tile.tile_id)->get_frames().back();
  return newest.frame_id.capture_time > tile.frame_id.capture_time &&
         newest.prefix_layer_count >= tile.prefix_layer_count;
}

// Only the newest box of a tile has been parsed.
std::optional<Tile> read_box(const StoredFrame& tile, const TileOffer::Entry& offer) {
  if (tile.frame_id.capture_time == offer.capture_time) return offer.box;
  const Result<std::optional<Tile>> box = read_tile(tile.layers[0]->slices[0].key_payload);
  return box ? *box : std::nullopt;
}

}  // namespace

bool TileScheduler::open_frame(const FrameStore& store, std::uint64_t frame_index,
                               const SliceSelector& selector) {
  OpenFrame frame{.index = frame_index, .number = ++frame_number_};
  boxes_.clear();
  if (find_awaited_tiles(store.get_tile_offer(), selector, frame).count == 0) return false;
  frames_.push_back(std::move(frame));
  return true;
}

std::optional<ScheduledTiles> TileScheduler::poll_block(TimePoint now, const FrameStore& store,
                                                        std::size_t position,
                                                        const TileLimits& limits,
                                                        SliceSelector& selector) {
  OpenFrame& frame = frames_[position];
  const TileOffer& offer = store.get_tile_offer();
  find_ready_tiles(store, limits, false, selector, frame);
  AwaitedTiles awaited = find_awaited_tiles(offer, selector, frame);
  // If most tiles are missing, the whole frame is late, and the viewer would wait for it anyway.
  const TimePoint deadline =
      awaited.count > std::ssize(boxes_) ? limits.expiry_deadline : limits.playout_deadline;
  const bool is_last =
      awaited.count == 0 || now >= deadline || frame.block_count + 1 == max_tile_block_count;
  if (is_last && awaited.count > 0) {
    missed_tiles_.push_back({frame.index, awaited.tiles});
    find_ready_tiles(store, limits, true, selector, frame);
    awaited = {};
  }
  if (!ready_tiles_.empty())
    frame.block_time = std::min(frame.block_time, now + limits.batch_duration);
  frame.offer_version = offer.get_version();
  frame.poll_time = std::min(deadline, frame.block_time);
  if (!is_last && now < frame.block_time) return std::nullopt;

  // A block's tail is lost first.
  std::ranges::sort(ready_tiles_, std::greater(), [&](const ReadyTile& tile) {
    return std::pair(selector.get_shares(tile.frame->tile_id).view, tile.frame);
  });
  if (frame.block_count == 0) frame.size_limit = limits.size;
  thread_local BlockHeader header;
  double size = list_tiles(selector, frame, 0, header);
  // The tiles that are still to come will shrink by about the same factor.
  const double size_limit =
      (frame.size_limit - frame.size) * size / std::max(size + awaited.size, 1.0);
  int step = 0;
  while (size > std::max(size_limit, 0.0) && step < max_reduction_step)
    size = list_tiles(selector, frame, ++step, header);

  header.frame_id = store.get_frames()[frame.index].frame_id;
  header.tile_block_index = frame.block_count++;
  header.is_last = is_last;
  header.reports_late_tile = is_last && take_late_tiles(store);
  for (const TileUnits& tile : tile_units_) {
    TileReference& reference = references_[tile.tile_id];
    if (reference.frame_number >= frame.number) continue;
    reference.frame_number = frame.number;
    // Reports name a frame by the capture time of its base layer.
    reference.tracker.add_frame(tile.units, tile.delta_layer_mask, header.frame_id.capture_time);
  }
  for (const ReadyTile& tile : ready_tiles_)
    frame.handled_tiles |= get_tile_bit(tile.frame->tile_id);
  for (const FrameUnit& unit : header.units)
    frame.layer_count = std::max<int>(frame.layer_count, unit.layer_index + 1);
  frame.sent_boxes = boxes_;
  frame.block_time = no_timeout;
  ScheduledTiles result{.content = {.frame_index = frame.index,
                                    .layer_begin = 1,
                                    .layer_end = frame.layer_count,
                                    .is_last = is_last,
                                    .tile_block = std::make_shared<TileBlock>(header)},
                        .size = size,
                        .previous_size = std::exchange(frame.size, frame.size + size),
                        .is_cut = step > 0 && !std::exchange(frame.is_cut, true)};
  if (is_last) close_frame(position);
  return result;
}

void TileScheduler::reduce_frame(const ReducedFrame& frame) {
  for (std::size_t tile_id = 0; tile_id < references_.size(); ++tile_id) {
    if ((frame.intact_tiles >> tile_id & 1) == 0)
      references_[tile_id].tracker.reduce_frame({frame.capture_time, 0});
  }
}

bool TileScheduler::has_recent_loss() const {
  return std::ranges::any_of(references_, [&](const TileReference& reference) {
    return reference.frame_number + 2 >= frame_number_ && reference.tracker.has_recent_loss();
  });
}

// Returns true if a tile that a closed frame missed has arrived since. One that never does, as
// after a crash, is no reason for a longer playout delay.
bool TileScheduler::take_late_tiles(const FrameStore& store) {
  bool has_late_tile = false;
  std::erase_if(missed_tiles_, [&](const MissedTiles& missed) {
    if (!store.get_frames().contains(missed.frame_index)) return true;
    const StoredFrame& frame = store.get_frames()[missed.frame_index];
    const bool has_arrived = std::ranges::any_of(frame.tiles, [&](const StoredFrame& tile) {
      return (missed.tiles & get_tile_bit(tile.tile_id)) != 0 &&
             tile.prefix_layer_count > trunk_layer_count &&
             tile.arrival_time < frame.local_capture_time + max_frame_age;
    });
    has_late_tile |= has_arrived;
    return has_arrived;
  });
  return has_late_tile;
}

// A tile is ready once it has the layers of its choice. While is_closing, its trunk suffices.
void TileScheduler::find_ready_tiles(const FrameStore& store, const TileLimits& limits,
                                     bool is_closing, SliceSelector& selector, OpenFrame& frame) {
  const TileOffer& offer = store.get_tile_offer();
  ready_tiles_.clear();
  boxes_ = frame.sent_boxes;
  TileMask listed_tiles = frame.handled_tiles;
  // Of two encoders of one box, the first to finish is sent.
  for (const bool is_active : {true, false}) {
    for (const StoredFrame& tile : store.get_frames()[frame.index].tiles) {
      if ((listed_tiles & get_tile_bit(tile.tile_id)) != 0 ||
          tile.prefix_layer_count < trunk_layer_count)
        continue;
      const TileOffer::Entry& entry = *offer.find_tile(tile.tile_id);
      if (entry.is_active != is_active || entry.slices.get_rungs().empty()) continue;
      const int full_count = std::min<int>(limits.layer_count, tile.layers[0]->layer_count);
      const bool is_final =
          is_closing || tile.prefix_layer_count >= full_count || is_tile_overtaken(store, tile);
      // A choice needs this frame's slices, and the costs of all layers.
      if (!is_final &&
          (tile.prefix_layer_count == trunk_layer_count || !entry.slices.has_known_costs()))
        continue;
      selector.refresh_tile(entry);
      const StreamSelector& stream = selector.get_stream(tile.tile_id);
      if (!is_final && tile.prefix_layer_count < stream.count_layers(stream.held_choice)) continue;

      listed_tiles |= get_tile_bit(tile.tile_id);
      const std::optional<Tile> box = read_box(tile, entry);
      if (!box || stream.held_choice.is_omitted || is_box_covered(*box, boxes_) ||
          tile.frame_id.capture_time < limits.earliest_capture_time) {
        frame.handled_tiles |= get_tile_bit(tile.tile_id);
        continue;
      }
      boxes_.push_back(*box);
      ready_tiles_.push_back({&tile, &entry, std::min(full_count, tile.prefix_layer_count)});
    }
  }
}

TileScheduler::AwaitedTiles TileScheduler::find_awaited_tiles(const TileOffer& offer,
                                                              const SliceSelector& selector,
                                                              const OpenFrame& frame) const {
  AwaitedTiles awaited{.count = offer.expects_new_tile()};
  for (const TileOffer::Entry* tile : offer.get_active_tiles()) {
    const TileId tile_id = tile->box.id;
    const SliceChoice* choice =
        selector.has_stream(tile_id) ? &selector.get_stream(tile_id).held_choice : nullptr;
    if ((frame.handled_tiles & get_tile_bit(tile_id)) != 0 || tile->is_stale ||
        (choice && choice->is_omitted) || std::ranges::count(boxes_, tile_id, &Tile::id) > 0 ||
        is_box_covered(tile->box, boxes_))
      continue;
    ++awaited.count;
    awaited.tiles |= get_tile_bit(tile_id);
    if (choice) awaited.size += choice->costs[size_resource];
  }
  return awaited;
}

double TileScheduler::list_tiles(const SliceSelector& selector, const OpenFrame& frame,
                                 int reduction_step, BlockHeader& header) {
  header.clear();
  tile_units_.clear();
  for (const ReadyTile& tile : ready_tiles_) {
    const TileId tile_id = tile.frame->tile_id;
    const SliceChoice choice = reduction_step == 0
                                   ? selector.get_stream(tile_id).held_choice
                                   : selector.reduce_choice(reduction_step, tile_id);
    if (!choice.is_omitted && header.units.size() <= max_block_unit_count)
      add_tile(tile, selector, choice, frame, header);
  }
  return std::accumulate(header.payload_sizes.begin(), header.payload_sizes.end(), 0.0);
}

void TileScheduler::add_tile(const ReadyTile& tile, const SliceSelector& selector,
                             const SliceChoice& choice, const OpenFrame& frame,
                             BlockHeader& header) {
  static constexpr DecodedUnits no_reference;
  const TileId tile_id = tile.frame->tile_id;
  const std::span<const SharedLayer> layers = tile.frame->get_prefix().first(tile.layer_count);
  const SliceOffer& offer = tile.offer->slices;
  const DecodedSlices slices = offer.has_ladder_of(layers)
                                   ? list_slices(offer, choice, tile.layer_count)
                                   : DecodedSlices{1, 1};
  references_.resize(std::max<std::size_t>(references_.size(), tile_id + 1));
  const TileReference& reference = references_[tile_id];

  const FrameId& frame_id = tile.frame->frame_id;
  BlockHeader::Tile& description =
      header.tiles.emplace_back(tile_id, frame_id, frame_id.capture_time,
                                layers[0]->full_layer_count, selector.get_shares(tile_id));
  TileUnits& result = tile_units_.emplace_back(tile_id, DecodedUnits{.frame_id = frame_id});
  int previous_layer_index = -1;
  add_decodable_units(
      layers, slices,
      [&](const EncodedLayer& layer, int slice_index) {
        return get_chosen_form(choice, layer, slice_index);
      },
      reference.frame_number + 1 == frame.number ? reference.tracker.get_reference() : no_reference,
      result.units,
      [&](const FrameUnit& unit) {
        if (std::exchange(previous_layer_index, unit.layer_index) != unit.layer_index) {
          header.layers.emplace_back();
          ++description.layer_count;
        }
        ++header.layers.back().unit_count;
        header.units.push_back(unit);
        header.payload_sizes.push_back(unit.payload_size);
        if (unit.form != Form::Delta) return;
        result.delta_layer_mask |= 1U << unit.layer_index;
        description.reference_time = layers[unit.layer_index]->reference_time;
      });

  // A viewer upsamples all slices of a bare trunk alike, so it needs only the lowest rank.
  description.hint_count = header.units.back().slice_count;
  const std::span hints = std::span(selector.get_stream(tile_id).hints);
  if (description.hint_count > 1) {
    header.hints.insert(header.hints.end(), hints.begin(), hints.begin() + description.hint_count);
  } else {
    header.hints.push_back(std::ranges::min(hints.first(offer.get_layout().slice_count), {},
                                            [](const SliceHint& hint) { return hint.rank; }));
    header.hints.back().area = UINT8_MAX;
  }
}

}  // namespace voxcast
