#include "node/stage_rate_meter.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "codec/ladder.h"
#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr Duration window_duration = 5s;
constexpr Duration min_measured_duration = 500ms;
constexpr std::size_t max_incomplete_frame_count = 16;

}  // namespace

void StageRateMeter::add_layer(TimePoint now, const StageName& stage, const SharedLayer& layer) {
  auto& [frames, sizes] = streams_[{stage, layer->tile_id != 0}];
  if (frames.size() > max_incomplete_frame_count) frames.erase(frames.begin());
  std::vector<SharedLayer>& layers = frames[layer->frame_id.capture_time];
  if (layer->layer_index != layers.size() ||
      (!layers.empty() && layers[0]->frame_id != layer->frame_id))
    return;
  layers.push_back(layer);
  if (layers.size() < layer->layer_count) return;
  const DecodedSlices slices = select_rung(layers, layer->layer_count);
  sizes.push_back({now, layer->layer_count, get_rung_cost(layers, slices, Form::Delta).size});
  frames.erase(layer->frame_id.capture_time);
  while (sizes.front().time < now - window_duration) sizes.pop_front();
}

nlohmann::json StageRateMeter::describe_rates(TimePoint now) const {
  nlohmann::json rates = nlohmann::json::array();
  for (const auto& [key, stream] : streams_) {
    const auto& [stage, is_tile] = key;
    const std::deque<FrameSize>& sizes = stream.frame_sizes;
    if (sizes.empty() || sizes.back().time < now - window_duration / 2) continue;
    const Duration duration = sizes.back().time - sizes.front().time;
    if (duration < min_measured_duration) continue;
    const int layer_count = std::ranges::max(sizes, {}, &FrameSize::layer_count).layer_count;
    double total_size = 0, frame_count = 0;
    for (const FrameSize& frame : sizes) {
      if (frame.layer_count < layer_count) continue;
      total_size += static_cast<double>(frame.size);
      ++frame_count;
    }
    const double rate = to_wire_rate(total_size / frame_count, duration / (std::ssize(sizes) - 1));
    if (rates.empty() || rates.back()["name"] != stage)
      rates.push_back(
          {{"name", stage}, {"stream_mbps", 0}, {"tile_mbps", 0}, {"has_detail", false}});
    if (is_tile) {
      rates.back()["tile_mbps"] = to_megabits_per_second(rate - fixed_overhead_rate);
    } else {
      rates.back().update(
          {{"stream_mbps", to_megabits_per_second(rate)}, {"has_detail", layer_count > 1}});
    }
  }
  return rates;
}

}  // namespace voxcast
