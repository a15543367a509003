#include "formats/parallel_frame_decoder.h"

#include <algorithm>
#include <iterator>

#include <tbb/parallel_for_each.h>
#include <tbb/parallel_invoke.h>
#include <tbb/task_arena.h>

namespace voxcast {
namespace {

// 16 chains of the usual length, unless their frames are very large.
constexpr std::size_t max_batch_frame_count = 16 * 30;
constexpr std::size_t max_batch_size = 128 << 20;

bool lacks_a_unit(const SharedLayer& layer) {
  return std::ranges::any_of(layer->slices, [](const EncodedSlice& slice) {
    return slice.key_payload.empty() && slice.delta_payload.empty();
  });
}

bool has_delta_unit(const FrameUnits& frame) {
  return std::ranges::count(frame.units, Form::Delta, &FrameUnit::form) > 0;
}

// A file that stores one rung lacks the color tracks of the lower ones. Their geometry then takes
// its colors from the stored track, unless it is so coarse that those of the base layer suit it.
// In that case the second result is set. The first still has the stored track, since a later frame
// with a coarser base layer needs it as a reference.
std::pair<FrameUnits, std::optional<FrameUnits>> select_stored_units(
    std::span<const SharedLayer> layers, int layer_limit) {
  const int base_level = layers[0]->role.node_level;
  int level = base_level;
  for (const SharedLayer& layer : layers) {
    if (layer->layer_index < layer_limit && layer->role.kind == LayerKind::Geometry)
      level = layer->role.node_level;
  }
  FrameUnits rung = make_frame_units(layers, Form::Delta, layer_limit);
  if (layer_limit == 1 || std::ranges::none_of(layers, lacks_a_unit))
    return {std::move(rung), std::nullopt};
  FrameUnits frame = make_frame_units(layers, Form::Delta);
  if (!frame.units.empty() && frame.units.back().layer_index >= layer_limit) {
    frame.min_node_level = level;
    if (level + 1 >= base_level) return {std::move(frame), std::move(rung)};
  }
  return {std::move(frame), std::nullopt};
}

}  // namespace

Status ParallelFrameDecoder::add_frame(std::vector<SharedLayer> layers, FrameConsumer consume_frame,
                                       std::vector<std::vector<SharedLayer>> tiles) {
  auto [units, coarse_units] = select_stored_units(layers, layer_limit_);
  bool has_delta = has_delta_unit(units);
  batch_size_ += count_payload_bytes(make_frame_units(layers, Form::Delta));
  for (std::vector<SharedLayer>& tile : tiles) {
    const FrameUnits& tile_units =
        units.tiles.emplace_back(select_stored_units(tile, layer_limit_).first);
    has_delta |= has_delta_unit(tile_units);
    coarse_units.reset();
    batch_size_ += count_payload_bytes(make_frame_units(tile, Form::Delta));
    std::ranges::move(tile, std::back_inserter(layers));
  }
  if (chains_.empty() || !has_delta) chains_.emplace_back();
  max_point_count_ = std::max(max_point_count_, get_max_point_count(units));
  chains_.back().frames.push_back(
      {std::move(layers), std::move(units), std::move(coarse_units), std::move(consume_frame)});
  // All decoders together need about the memory of one with the largest valid frame.
  const bool is_full = ++batch_frame_count_ >= max_batch_frame_count ||
                       batch_size_ >= max_batch_size ||
                       chains_.size() * max_point_count_ >= max_frame_point_count;
  return is_full ? flush() : Status();
}

Status ParallelFrameDecoder::flush() {
  if (chains_.empty()) return {};
  tbb::parallel_for_each(chains_, [&](Chain& chain) {
    // Without isolation, a thread that waits for a consumer would start another whole chain.
    tbb::this_task_arena::isolate([&] { chain.status = decode_chain(chain); });
    chain.frames.clear();
    if (&chain != &chains_.back()) chain = {.status = chain.status};
  });
  for (const Chain& chain : chains_) VOXCAST_RETURN_IF_ERROR(chain.status);
  chains_.erase(chains_.begin(), chains_.end() - 1);
  batch_frame_count_ = batch_size_ = max_point_count_ = 0;
  return {};
}

Status ParallelFrameDecoder::decode_frame(Chain& chain, const Frame& frame, PointCloud& points) {
  VOXCAST_RETURN_IF_ERROR(chain.decoder.decode(frame.units, points));
  return frame.coarse_units ? chain.coarse_decoder.decode(*frame.coarse_units, points) : Status();
}

Status ParallelFrameDecoder::decode_chain(Chain& chain) {
  PointCloud points, previous_points;
  Status previous_status;
  for (std::size_t index = 0; index <= chain.frames.size(); ++index) {
    Status decode_status, consume_status;
    // The last function runs on this thread, whose cache holds the decoder's reference.
    tbb::parallel_invoke(
        [&] {
          if (index > 0)
            consume_status =
                chain.frames[index - 1].consume_frame(previous_status, previous_points);
        },
        [&] {
          if (index < chain.frames.size())
            decode_status = decode_frame(chain, chain.frames[index], points);
        });
    VOXCAST_RETURN_IF_ERROR(consume_status);
    previous_status = decode_status;
    points.swap(previous_points);
  }
  return {};
}

}  // namespace voxcast
