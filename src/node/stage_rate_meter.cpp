#include "node/stage_rate_meter.h"

#include <nlohmann/json.hpp>

#include "codec/ladder.h"
#include "delivery/sender/wire_rate.h"

namespace voxcast {
namespace {

constexpr Duration window_duration = 5s;
constexpr Duration min_measured_duration = 500ms;

}  // namespace

void StageRateMeter::add_layer(TimePoint now, const StageName& stage, const SharedLayer& layer) {
  Stream& stream = streams_[{stage, layer->tile_id != 0}];
  if (layer->layer_index == 0) stream.layers.clear();
  if (layer->layer_index != stream.layers.size()) return;
  stream.layers.push_back(layer);
  if (stream.layers.size() < layer->layer_count) return;
  const DecodedSlices slices = select_rung(stream.layers, layer->layer_count);
  stream.frame_sizes.emplace_back(now, get_rung_cost(stream.layers, slices, Form::Delta).size);
  stream.layers.clear();
  while (stream.frame_sizes.front().first < now - window_duration) stream.frame_sizes.pop_front();
}

nlohmann::json StageRateMeter::describe_rates(TimePoint now) const {
  nlohmann::json rates = nlohmann::json::array();
  for (const auto& [key, stream] : streams_) {
    const auto& [stage, is_tile] = key;
    const auto& sizes = stream.frame_sizes;
    if (sizes.empty() || sizes.back().first < now - window_duration / 2) continue;
    const Duration duration = sizes.back().first - sizes.front().first;
    if (duration < min_measured_duration) continue;
    double size = 0;
    for (std::size_t index = 1; index < sizes.size(); ++index)
      size += static_cast<double>(sizes[index].second);
    if (rates.empty() || rates.back()["name"] != stage)
      rates.push_back({{"name", stage}, {"stream_mbps", 0}, {"tile_mbps", 0}});
    rates.back()[is_tile ? "tile_mbps" : "stream_mbps"] =
        to_megabits_per_second(to_wire_rate(size, duration) - (is_tile ? fixed_overhead_rate : 0));
  }
  return rates;
}

}  // namespace voxcast
