#include "head_finder.h"

#include <cmath>
#include <utility>

namespace voxcast {

using namespace codec;

namespace {

// All lengths are in nodes of 32 mm.
constexpr int head_height = 7, body_height = 10, clearance_height = 5;
constexpr double ball_radius = 4.5;
constexpr int ring_radius = 7;
constexpr int min_head_distance = 7;
constexpr int min_body_count = 200;
// A head scores 160 to 190, and a shoulder or a raised arm up to 130.
constexpr int min_score = 140, min_continued_score = 100;

// The occupied heights of an (x, z) column, as bits. 128 nodes are 4 m.
using Column = unsigned __int128;

// The columns of a frame, with an empty border of ring_radius.
struct ColumnGrid {
  explicit ColumnGrid(std::span<const Position> nodes) {
    int x_count = 0;
    for (const Position node : nodes) {
      x_count = std::max(x_count, get_coordinate(node, 0) + 1 + 2 * ring_radius);
      stride = std::max(stride, get_coordinate(node, 2) + 1 + 2 * ring_radius);
    }
    columns.resize(static_cast<std::size_t>(x_count) * stride);
    for (const Position node : nodes) {
      if (const int y = get_coordinate(node, 1); y < 128)
        columns[(get_coordinate(node, 0) + ring_radius) * stride + get_coordinate(node, 2) +
                ring_radius] |= Column{1} << y;
    }
  }

  int stride = 0;
  std::vector<Column> columns;
};

struct NodeSums {
  int count = 0, x = 0, z = 0;
};

// Sums the nodes in a vertical cylinder around column, from height top down over height nodes.
NodeSums sum_cylinder(const Column* column, int stride, double radius, int top, int height) {
  NodeSums sums;
  const auto extent = static_cast<int>(radius);
  for (int x = -extent; x <= extent; ++x) {
    for (int z = -extent; z <= extent; ++z) {
      const Column bits = column[x * stride + z];
      if (bits == 0 || x * x + z * z > radius * radius) continue;
      const int count =
          std::popcount(static_cast<unsigned>(bits >> (top - height + 1)) & ((1U << height) - 1));
      sums = {sums.count + count, sums.x + count * x, sums.z + count * z};
    }
  }
  return sums;
}

struct Candidate {
  int score;
  std::array<double, 3> center;
  auto operator<=>(const Candidate&) const = default;
};

void add_candidate(const ColumnGrid& grid, int index, int top, std::vector<Candidate>& candidates) {
  const auto sum_nodes = [&](double radius, int offset, int height) {
    return sum_cylinder(&grid.columns[index], grid.stride, radius, top + offset, height);
  };
  const NodeSums ball = sum_nodes(ball_radius, 0, head_height);
  if (ball.count < min_continued_score) return;
  const int ring_count = sum_nodes(ring_radius, 0, head_height).count - ball.count;
  const int score =
      ball.count - ring_count - sum_nodes(ball_radius, clearance_height, clearance_height).count;
  if (score < min_continued_score ||
      sum_nodes(ring_radius, -head_height, body_height).count < min_body_count)
    return;
  const int x = index / grid.stride - ring_radius, z = index % grid.stride - ring_radius;
  candidates.push_back({score,
                        {x + 0.5 + 1.0 * ball.x / ball.count, top + 0.5 - head_height / 2.0,
                         z + 0.5 + 1.0 * ball.z / ball.count}});
}

// Tries each node that has no neighbor above it. The best come first.
std::vector<Candidate> list_candidates(const ColumnGrid& grid) {
  std::vector<Candidate> candidates;
  for (int index = 0; index < std::ssize(grid.columns); ++index) {
    if (grid.columns[index] == 0) continue;
    Column near = 0;
    for (const int x : {-1, 0, 1}) {
      for (const int z : {-1, 0, 1}) near |= grid.columns[index + x * grid.stride + z];
    }
    Column tops = (grid.columns[index] & ~(near >> 1)) >> (head_height + body_height);
    for (int top = head_height + body_height; tops != 0 && top + clearance_height < 128;
         tops >>= 1, ++top) {
      if ((tops & 1) != 0) add_candidate(grid, index, top, candidates);
    }
  }
  std::ranges::sort(candidates, std::greater());
  return candidates;
}

}  // namespace

const std::vector<VoxelCoordinates>& HeadFinder::find_heads(std::span<const Position> nodes) {
  const std::vector<VoxelCoordinates> previous_heads = std::exchange(heads_, {});
  for (const Candidate& candidate : list_candidates(ColumnGrid(nodes))) {
    VoxelCoordinates center{};
    for (int axis = 0; axis < 3; ++axis)
      center[axis] = static_cast<int>(std::ldexp(candidate.center[axis], node_level_));
    const auto is_near = [&](const VoxelCoordinates& head) {
      return std::hypot(head[0] - center[0], head[1] - center[1], head[2] - center[2]) <
             min_head_distance << node_level_;
    };
    if (candidate.score >=
            (std::ranges::any_of(previous_heads, is_near) ? min_continued_score : min_score) &&
        std::ranges::none_of(heads_, is_near))
      heads_.push_back(center);
  }
  return heads_;
}

}  // namespace voxcast
