#include "codec/motion/node_locator.h"

#include <algorithm>

namespace voxcast::codec {
namespace {

constexpr std::size_t brick_size = 64, max_brick_count = 1 << 18;

}  // namespace

void NodeLocator::add_nodes(std::span<const Position> positions) {
  constexpr std::size_t chunk_size = 256;
  bricks_.resize(max_brick_count);
  std::uint32_t count = 0;
  for (std::size_t begin = 0; begin < positions.size(); begin += chunk_size) {
    if (used_bricks_.size() < count + chunk_size + 1) {
      used_bricks_.resize(count + chunk_size + 1);
      entries_.resize(used_bricks_.size() * brick_size);
    }
    std::uint32_t *bricks = bricks_.data(), *entries = entries_.data(), *used = used_bricks_.data();
    for (std::size_t node = begin; node < std::min(begin + chunk_size, positions.size()); ++node) {
      std::uint32_t key = 0;
      for (int axis = 0; axis < 3; ++axis)
        key += *get_keys(axis, get_coordinate(positions[node], axis));
      std::uint32_t offset = bricks[key / brick_size];
      const std::uint32_t is_new = offset == 0;
      used[count] = key / brick_size;
      count += is_new;
      bricks[key / brick_size] = offset += is_new * count * brick_size;
      entries[offset + key % brick_size] = node + 1;
    }
  }
  used_brick_count_ = count;
}

void NodeLocator::remove_nodes() {
  for (const std::uint32_t brick : std::span(used_bricks_).first(used_brick_count_))
    bricks_[brick] = 0;
  if (used_brick_count_ > 0) std::fill_n(&entries_[brick_size], used_brick_count_ * brick_size, 0);
  used_brick_count_ = 0;
}

}  // namespace voxcast::codec
