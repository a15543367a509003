#include "harness/scenario/quality/point_index.h"

#include <algorithm>
#include <bit>

#include <hwy/contrib/sort/vqsort.h>

namespace voxcast {
namespace {

using Position = std::array<float, 3>;

// A sort key holds a 30-bit Morton code above a 32-bit point index.
constexpr int index_bit_count = 32;
constexpr float max_cell_coordinate = 1023;
constexpr std::uint32_t max_leaf_size = 32;

Position get_position(const Point& point) { return {point.x, point.y, point.z}; }

void extend_bounds(Bounds& bounds, const Bounds& other) {
  for (int axis = 0; axis < 3; ++axis) {
    bounds.min[axis] = std::min(bounds.min[axis], other.min[axis]);
    bounds.max[axis] = std::max(bounds.max[axis], other.max[axis]);
  }
}

// Inserts two zero bits above each of the low 10 bits.
std::uint64_t spread_bits(std::uint32_t value) {
  value = (value | value << 16) & 0x030000ff;
  value = (value | value << 8) & 0x0300f00f;
  value = (value | value << 4) & 0x030c30c3;
  return (value | value << 2) & 0x09249249;
}

std::vector<std::uint64_t> make_sorted_keys(std::span<const Point> points) {
  Bounds bounds{get_position(points[0]), get_position(points[0])};
  for (const Point& point : points)
    extend_bounds(bounds, {get_position(point), get_position(point)});
  float extent = 0;
  for (int axis = 0; axis < 3; ++axis)
    extent = std::max(extent, bounds.max[axis] - bounds.min[axis]);
  const float scale = extent > 0 ? max_cell_coordinate / extent : 0;

  std::vector<std::uint64_t> keys(points.size());
  for (std::size_t index = 0; index < points.size(); ++index) {
    const Position position = get_position(points[index]);
    keys[index] = index;
    for (int axis = 0; axis < 3; ++axis) {
      const auto cell = static_cast<std::uint32_t>((position[axis] - bounds.min[axis]) * scale);
      keys[index] |= spread_bits(cell) << (index_bit_count + axis);
    }
  }
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  return keys;
}

}  // namespace

float get_squared_distance(const Bounds& bounds, const Position& query) {
  float sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const float offset = query[axis] - std::clamp(query[axis], bounds.min[axis], bounds.max[axis]);
    sum += offset * offset;
  }
  return sum;
}

PointIndex::PointIndex(std::span<const Point> points) {
  if (points.empty()) return;
  const std::vector<std::uint64_t> keys = make_sorted_keys(points);
  entries_.reserve(points.size());
  for (const std::uint64_t key : keys) {
    const auto index = static_cast<std::uint32_t>(key);
    entries_.push_back({get_position(points[index]), index});
  }
  build_node(keys, 0, static_cast<std::uint32_t>(keys.size()));
}

std::uint32_t PointIndex::build_node(std::span<const std::uint64_t> keys, std::uint32_t begin,
                                     std::uint32_t end) {
  const auto node_index = static_cast<std::uint32_t>(nodes_.size());
  nodes_.emplace_back();
  Node node{{entries_[begin].position, entries_[begin].position}, begin, end};
  if (end - begin <= max_leaf_size) {
    for (std::uint32_t index = begin; index < end; ++index) {
      extend_bounds(node.bounds, {entries_[index].position, entries_[index].position});
    }
  } else {
    // Keys are unique, so some bit differs, and the highest one splits the range in two.
    const std::uint64_t split_bit = std::bit_floor(keys[begin] ^ keys[end - 1]);
    const auto middle = static_cast<std::uint32_t>(
        std::partition_point(keys.begin() + begin, keys.begin() + end,
                             [&](std::uint64_t key) { return (key & split_bit) == 0; }) -
        keys.begin());
    build_node(keys, begin, middle);
    node.second_child = build_node(keys, middle, end);
    extend_bounds(node.bounds, nodes_[node_index + 1].bounds);
    extend_bounds(node.bounds, nodes_[node.second_child].bounds);
  }
  nodes_[node_index] = node;
  return node_index;
}

NearestPoint PointIndex::find_nearest(const Point& query) const {
  NearestPoint nearest;
  if (!nodes_.empty()) search_node(0, get_position(query), nearest);
  return nearest;
}

void PointIndex::search_node(std::uint32_t node_index, const Position& query,
                             NearestPoint& nearest) const {
  const Node& node = nodes_[node_index];
  if (node.second_child == 0) {
    for (std::uint32_t index = node.begin; index < node.end; ++index) {
      const Entry& entry = entries_[index];
      float distance = 0;
      for (int axis = 0; axis < 3; ++axis) {
        distance += (query[axis] - entry.position[axis]) * (query[axis] - entry.position[axis]);
      }
      if (distance < nearest.squared_distance) nearest = {entry.index, distance};
    }
    return;
  }
  const auto rank_child = [&](std::uint32_t child) {
    return std::pair(get_squared_distance(nodes_[child].bounds, query), child);
  };
  const auto [near, far] = std::minmax({rank_child(node_index + 1), rank_child(node.second_child)});
  if (near.first < nearest.squared_distance) search_node(near.second, query, nearest);
  if (far.first < nearest.squared_distance) search_node(far.second, query, nearest);
}

}  // namespace voxcast
