#include "encoder/tiles/motion_forecaster.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include <boost/unordered/unordered_flat_map.hpp>

namespace voxcast {
namespace {

// In cells a second, each about 64 mm. A body's center moves slower with its limbs alone.
constexpr double min_speed = 5, max_speed = 60;
constexpr double velocity_smoothing = 0.6;
// A body that changes its size by more has merged with another or left it.
constexpr double max_size_ratio = 1.3;
// Smaller sets, such as confetti, count as being at rest.
constexpr double min_body_cell_count = 50;
constexpr double max_tracked_interval_s = 0.5;

}  // namespace

void MotionForecaster::add_frame(ClusterTime capture_time, std::vector<FloorCell> cells) {
  if (capture_time <= capture_time_ && !cells_.empty()) return;
  const double elapsed_s = to_seconds(capture_time - std::exchange(capture_time_, capture_time));
  cells_ = std::move(cells);
  std::vector<Body> previous_bodies = std::exchange(bodies_, {});
  std::erase_if(previous_bodies,
                [](const Body& body) { return body.cell_count < min_body_cell_count; });
  find_bodies();
  for (Body& body : bodies_) {
    if (body.cell_count >= min_body_cell_count && elapsed_s <= max_tracked_interval_s)
      track_body(body, previous_bodies, elapsed_s);
  }
}

void MotionForecaster::find_bodies() {
  constexpr std::size_t no_body = SIZE_MAX;
  const auto get_key = [](int x, int z) { return std::int64_t{x} * (1 << 17) + z; };
  boost::unordered_flat_map<std::int64_t, std::size_t> columns;
  for (const auto [x, z] : cells_) columns.emplace(get_key(x, z), no_body);
  body_indices_.clear();
  std::vector<std::int64_t> stack;
  for (const auto [x, z] : cells_) {
    std::size_t& body_index = columns.at(get_key(x, z));
    if (body_index == no_body) {
      body_index = bodies_.size();
      bodies_.emplace_back();
      stack.push_back(get_key(x, z));
    }
    while (!stack.empty()) {
      const std::int64_t key = stack.back();
      stack.pop_back();
      for (int neighbor = 0; neighbor < 9; ++neighbor) {
        const auto column = columns.find(key + get_key(neighbor / 3 - 1, neighbor % 3 - 1));
        if (column == columns.end() || column->second != no_body) continue;
        column->second = body_index;
        stack.push_back(column->first);
      }
    }
    body_indices_.push_back(body_index);
    Body& body = bodies_[body_index];
    ++body.cell_count;
    body.center[0] += (x - body.center[0]) / body.cell_count;
    body.center[1] += (z - body.center[1]) / body.cell_count;
  }
}

void MotionForecaster::track_body(Body& body, const std::vector<Body>& previous_bodies,
                                  double elapsed_s) const {
  const auto get_distance = [&](const Body& other) {
    return std::hypot(body.center[0] - other.center[0], body.center[1] - other.center[1]);
  };
  const auto previous = std::ranges::min_element(previous_bodies, {}, get_distance);
  if (previous == previous_bodies.end() || get_distance(*previous) > max_speed * elapsed_s ||
      std::abs(std::log(body.cell_count / previous->cell_count)) > std::log(max_size_ratio))
    return;
  for (int axis = 0; axis < 2; ++axis) {
    body.velocity[axis] =
        std::lerp(previous->velocity[axis],
                  (body.center[axis] - previous->center[axis]) / elapsed_s, velocity_smoothing);
  }
}

std::vector<FloorCell> MotionForecaster::predict_cells(Duration lead) const {
  std::vector<std::array<int, 2>> offsets;
  for (const Body& body : bodies_) {
    const double lead_s =
        std::hypot(body.velocity[0], body.velocity[1]) < min_speed ? 0 : to_seconds(lead);
    offsets.push_back({static_cast<int>(std::lround(lead_s * body.velocity[0])),
                       static_cast<int>(std::lround(lead_s * body.velocity[1]))});
  }
  std::vector<FloorCell> cells = cells_;
  for (std::size_t index = 0; index < cells.size(); ++index) {
    for (int axis = 0; axis < 2; ++axis)
      cells[index][axis] =
          std::clamp(cells[index][axis] + offsets[body_indices_[index]][axis], 0, UINT16_MAX);
  }
  return cells;
}

}  // namespace voxcast
