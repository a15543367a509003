#include "encoder/tiles/tile_time_table.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

DurationQuantiles get_quantiles(const auto& window) {
  return {window.get_quantile(0.5), window.get_quantile(0.99)};
}

}  // namespace

void TileTimeTable::record_frame(const NodeName& name, const TileFrameReport& frame,
                                 Duration frame_interval) {
  Encoder& encoder = encoders_[name];
  if (frame.capture_time <= encoder.times.frame.capture_time) return;
  encoder.times.frame = frame;
  ++encoder.times.frame_count;
  encoder.times.complete_frame_count += frame.is_complete;
  encoder.durations.add_sample(frame.duration);

  auto entry = open_frames_.lower_bound(frame.capture_time - frame_interval / 2);
  if (entry == open_frames_.end() || entry->first > frame.capture_time + frame_interval / 2)
    entry = open_frames_.try_emplace(frame.capture_time).first;
  const auto copy = std::ranges::find(entry->second, frame.box,
                                      [](const FinishedTile& tile) { return tile.frame.box; });
  if (copy == entry->second.end()) {
    entry->second.push_back({frame, &encoder});
  } else if (frame.age < copy->frame.age) {
    *copy = {frame, &encoder};
  }
  while (open_frames_.begin()->first < frame.capture_time - 2 * max_frame_age)
    close_frame(std::move(open_frames_.extract(open_frames_.begin()).mapped()));
}

void TileTimeTable::close_frame(OpenFrame frame) {
  std::ranges::sort(frame, {}, [](const FinishedTile& tile) { return tile.frame.duration; });
  const auto get_duration = [&](std::size_t percent) {
    return frame[(frame.size() * percent - 1) / 100].frame.duration;
  };
  half_.add_sample(get_duration(50));
  most_.add_sample(get_duration(90));
  all_.add_sample(get_duration(100));
  ages_.add_sample(std::ranges::max(frame, {}, [](const FinishedTile& tile) {
                     return tile.frame.age;
                   }).frame.age);
  ++frame.back().encoder->times.last_frame_count;
}

StageTileTimes TileTimeTable::get_times(const TilePlan& plan) const {
  StageTileTimes times{get_quantiles(half_), get_quantiles(most_), get_quantiles(all_),
                       get_quantiles(ages_)};
  for (const auto& [name, encoder] : encoders_) {
    const TileAssignment* tile = plan.find_tile(name);
    if (tile != nullptr && tile->box)
      (times.tiles[name] = encoder.times).duration = get_quantiles(encoder.durations);
  }
  return times;
}

}  // namespace voxcast
