#include "client/recorded/sequence_selector.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <deque>
#include <memory>

#include "delivery/sender/slice_selector.h"

namespace voxcast {
namespace {

constexpr double level_step = 0.25;
// A level holds while its cost is at most this factor over the limits.
constexpr double hold_factor = 1.1;

std::vector<SharedLayer> make_whole_frame(const PackedRun& run) {
  DecodedSlices all_sequences;
  all_sequences.fill(all_slices);
  return make_mean_frame(run, all_sequences);
}

// A .vxc file from `voxcast encode` stores only one rung, so it has no offer.
bool add_to_offer(const PackedRun& run, SliceOffer& offer) {
  const bool has_all_rungs = std::ranges::all_of(run.layers, [](const PackedRun::Layer& layer) {
    return std::ranges::any_of(layer.sequences, &PackedRun::Sequence::size);
  });
  const auto is_sliced = [](const PackedRun::Layer& layer) { return layer.sequences.size() > 1; };
  if (!has_all_rungs || run.layers.size() < 2 || is_sliced(run.layers.front()) ||
      (run.tile_id == 0 && !is_sliced(run.layers.back())))
    return false;
  offer.add_layers(make_whole_frame(run));
  return !offer.get_rungs().empty();
}

SliceLimits make_slice_limits(const DetailLimits& limits, double decode_cost_factor) {
  return {.budget = {
              static_cast<float>(limits.size),
              static_cast<float>(limits.decode_cost / decode_cost_factor),
              limits.max_point_count > 0 ? static_cast<float>(limits.max_point_count) : HUGE_VALF}};
}

RunChoice convert_choice(const StreamSelector& stream) {
  if (stream.held_choice.is_omitted) return {};
  return {.sequences = list_slices(*stream.offer, stream.held_choice, max_layer_count),
          .hints = {stream.hints.begin(), stream.hints.begin() + stream.get_slice_count()}};
}

// The runs that last most of the segment divide the limits. The shorter ones replace them or each
// other, so they are chosen at the same prices.
void choose_tiles(const SegmentHead& head, const DetailLimits& limits,
                  std::vector<RunChoice>& choices) {
  std::vector<std::size_t> run_indexes;
  for (std::size_t index = 0; index < head.runs.size(); ++index) {
    if (head.runs[index].tile_id != 0) run_indexes.push_back(index);
  }
  if (run_indexes.empty()) return;
  std::ranges::stable_sort(run_indexes, std::greater(),
                           [&](std::size_t index) { return head.runs[index].frames.size(); });
  std::vector<int> tile_counts(head.frame_count);
  double decode_cost_factor = 0;
  for (const std::size_t index : run_indexes) {
    for (const PackedRun::Frame& frame : head.runs[index].frames) ++tile_counts[frame.frame_index];
    decode_cost_factor +=
        head.runs[index].decode_cost_factor / static_cast<double>(run_indexes.size());
  }
  const auto concurrent_count = std::min<std::size_t>(
      std::ranges::max(tile_counts), std::min<std::size_t>(run_indexes.size(), max_tile_count - 2));

  // The ids are local to the selector, since two runs may have one tile id.
  std::deque<TileOffer::Entry> entries(concurrent_count);
  std::vector<const TileOffer::Entry*> tiles;
  for (std::size_t position = 0; position < concurrent_count; ++position) {
    entries[position].box.id = static_cast<TileId>(position + 1);
    if (add_to_offer(head.runs[run_indexes[position]], entries[position].slices))
      tiles.push_back(&entries[position]);
  }
  const auto whole_stage = std::ranges::find(head.runs, 0, &PackedRun::tile_id);
  const RungCost base = get_rung_cost(make_whole_frame(*whole_stage), {1}, Form::Key);
  const SliceLimits slice_limits = make_slice_limits(limits, decode_cost_factor);
  const auto selector = std::make_unique<SliceSelector>();
  selector->update_choice(tiles, true,
                          {static_cast<float>(base.size), static_cast<float>(base.decode_cost),
                           static_cast<float>(base.coded_point_count)},
                          limits.head_pose, slice_limits);
  for (std::size_t position = 0; position < run_indexes.size(); ++position) {
    const std::size_t run_index = run_indexes[position];
    const auto tile_id = static_cast<TileId>(position + 1);
    if (position + 1 >= max_tile_count) break;
    if (position >= concurrent_count) {
      TileOffer::Entry& entry = entries.emplace_back();
      entry.box.id = tile_id;
      if (!tiles.empty() && add_to_offer(head.runs[run_index], entry.slices))
        selector->refresh_tile(entry);
    }
    if (selector->has_stream(tile_id)) {
      choices[run_index] = convert_choice(selector->get_stream(tile_id));
      choices[run_index].shares = selector->get_shares(tile_id);
    } else if (tiles.empty()) {
      // The tiles of a .vxc file leave no choice.
      choices[run_index].sequences =
          select_rung(make_whole_frame(head.runs[run_index]), max_layer_count);
    }
  }
}

}  // namespace

std::vector<RunChoice> SequenceSelector::choose_sequences(const SegmentHead& head,
                                                          const DetailLimits& limits) {
  std::vector<RunChoice> choices(head.runs.size());
  for (std::size_t index = 0; index < choices.size(); ++index) {
    const PackedRun& run = head.runs[index];
    if (run.tile_id != 0 || run.layers.size() == 1) continue;
    choices[index] = choose_level(run, limits);
    if (!limits.head_pose) continue;
    const auto offer = std::make_unique<SliceOffer>();
    // A viewer gets a rung for each slice only if it can afford the trunk.
    if (!add_to_offer(run, *offer) || level_ < offer->get_rungs().front().layer_index + 1) continue;
    const auto selector = std::make_unique<SliceSelector>();
    selector->update_choice(*offer, *limits.head_pose,
                            make_slice_limits(limits, run.decode_cost_factor));
    choices[index] = convert_choice(selector->get_stream());
  }
  choose_tiles(head, limits, choices);
  return choices;
}

RunChoice SequenceSelector::choose_level(const PackedRun& run, const DetailLimits& limits) {
  const std::vector<SharedLayer> frame = make_whole_frame(run);
  for (auto step_count = static_cast<int>(static_cast<double>(frame.size()) / level_step);;
       --step_count) {
    const double level = step_count * level_step;
    const DecodedSlices sequences = select_rung(frame, level);
    const RungCost cost = get_rung_cost(frame, sequences, Form::Key);
    const double factor = level <= level_ ? hold_factor : 1;
    if (level > 1 &&
        (static_cast<double>(cost.size) > factor * limits.size ||
         run.decode_cost_factor * cost.decode_cost > factor * limits.decode_cost ||
         (limits.max_point_count > 0 && cost.coded_point_count > limits.max_point_count)))
      continue;
    level_ = level;
    return {sequences};
  }
}

}  // namespace voxcast
