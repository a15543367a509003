#pragma once

#include <limits>
#include <span>
#include <vector>

#include "codec/encoded_frame.h"
#include "core/points.h"

namespace voxcast {

// Returns 0 if query is inside bounds.
float get_squared_distance(const Bounds& bounds, const std::array<float, 3>& query);

struct NearestPoint {
  std::uint32_t index = 0;
  float squared_distance = std::numeric_limits<float>::infinity();
};

// Exact nearest-neighbor search: a bounding-box hierarchy over points in Morton order. Scoring asks
// a few thousand queries of each cloud, so the time to build matters more than the time per query.
class PointIndex {
 public:
  explicit PointIndex(std::span<const Point> points);

  // The index refers to the constructor's argument. The distance is infinite if that was empty.
  NearestPoint find_nearest(const Point& query) const;

 private:
  using Position = std::array<float, 3>;
  struct Entry {
    Position position;
    std::uint32_t index;
  };
  // The first child of an inner node follows it in nodes_.
  struct Node {
    Bounds bounds;
    std::uint32_t begin = 0, end = 0;  // In entries_.
    std::uint32_t second_child = 0;    // 0 for a leaf.
  };

  std::uint32_t build_node(std::span<const std::uint64_t> keys, std::uint32_t begin,
                           std::uint32_t end);
  void search_node(std::uint32_t node_index, const Position& query, NearestPoint& nearest) const;

  std::vector<Entry> entries_;
  std::vector<Node> nodes_;
};

}  // namespace voxcast
