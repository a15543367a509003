#include "codec/motion/node_locator.h"

#include <algorithm>

namespace voxcast::codec {
namespace {

constexpr std::size_t brick_size = 64, max_brick_count = 1 << 18;

}  // namespace

void NodeLocator::add_nodes(std::span<const Position> positions, std::uint32_t first_index) {
  bricks_.resize(max_brick_count);
  entries_.resize(std::max(entries_.size(), brick_size));
  std::uint32_t brick = max_brick_count, node_number = first_index, *entries = entries_.data();
  for (const Position position : positions) {
    std::uint32_t key = 0;
    for (int axis = 0; axis < 3; ++axis) key += *get_keys(axis, get_coordinate(position, axis));
    // In Morton order, the nodes of a brick are consecutive.
    if (key / brick_size != brick) [[unlikely]]
      entries = add_brick(brick = key / brick_size);
    entries[key % brick_size] = ++node_number;
  }
}

std::uint32_t* NodeLocator::add_brick(std::uint32_t brick) {
  if (bricks_[brick] == 0) {
    used_bricks_.push_back(brick);
    bricks_[brick] = used_bricks_.size() * brick_size;
    if (entries_.size() == bricks_[brick]) entries_.resize(entries_.size() + brick_size);
  }
  return &entries_[bricks_[brick]];
}

void NodeLocator::remove_nodes() {
  if (used_bricks_.empty()) return;
  for (const std::uint32_t brick : used_bricks_) bricks_[brick] = 0;
  std::fill_n(&entries_[brick_size], used_bricks_.size() * brick_size, 0);
  used_bricks_.clear();
}

}  // namespace voxcast::codec
