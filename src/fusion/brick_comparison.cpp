#include "fusion/brick_comparison.h"

#include <algorithm>
#include <cmath>

namespace voxcast::fusion {
namespace {

constexpr int edge = CellGrid::voxels_per_edge;
constexpr std::array<int, 3> axis_steps = {edge * edge, edge, 1};
constexpr int search_radius = 2;

unsigned get_block(ColoredVoxel voxel) { return static_cast<unsigned>(voxel.position) >> 24; }

unsigned get_bit_index(LocalVoxel position) {
  return (get_local_coordinate(position, 0) * edge + get_local_coordinate(position, 1)) * edge +
         get_local_coordinate(position, 2);
}

Int4 unpack_color(std::uint32_t color) {
  return __builtin_convertvector(__builtin_bit_cast(Uchar4, color), Int4);
}

bool is_near_border(LocalVoxel position) {
  return std::ranges::any_of(std::array{0, 1, 2}, [&](int axis) {
    const int coordinate = get_local_coordinate(position, axis) - brick_margin;
    return coordinate < search_radius || coordinate >= brick_size - search_radius;
  });
}

float find_max_magnitude(Int4 values) {
  return static_cast<float>(
      std::max({std::abs(values[0]), std::abs(values[1]), std::abs(values[2])}));
}

}  // namespace

// Like the other loops over voxels, it has no branch, since noise would make that unpredictable.
ColoredVoxels select_voxels(ColoredVoxels voxels, BlockMask blocks,
                            std::vector<ColoredVoxel>& storage) {
  grow_arrays(voxels.size(), storage);
  ColoredVoxel* end = storage.data();
  for (const ColoredVoxel voxel : voxels) {
    *end = voxel;
    end += blocks >> get_block(voxel) & 1;
  }
  return {storage.data(), end};
}

void BlockDifference::add_difference(const BlockDifference& other) {
  match_count += other.match_count;
  voxel_count += other.voxel_count;
  shift_sums += other.shift_sums;
  color_sums += other.color_sums;
  // Saturates, since a brick of unrelated colors would overflow.
  for (int channel = 0; channel < 3; ++channel) {
    color_square_sums[channel] = static_cast<int>(std::min<std::int64_t>(
        std::int64_t{color_square_sums[channel]} + other.color_square_sums[channel], INT32_MAX));
  }
}

float BlockDifference::get_match_fraction() const {
  return 2.0F * match_count / std::max(voxel_count, 1);
}

float BlockDifference::get_shift() const {
  const Float4 sums = to_float4(shift_sums);
  return std::hypot(sums[0], sums[1], sums[2]) / std::max(voxel_count, 1);
}

float BlockDifference::get_mean_color_difference() const {
  return find_max_magnitude(color_sums) / std::max(match_count, 1);
}

float BlockDifference::get_rms_color_difference() const {
  return std::sqrt(find_max_magnitude(color_square_sums) / std::max(match_count, 1));
}

float BlockDifference::get_trimmed_rms_color_difference() const {
  const Int4 sums = max_lanes(color_square_sums - 2 * max_color_squares, Int4{});
  return std::sqrt(find_max_magnitude(sums) / std::max(match_count, 1));
}

void BrickComparison::Occupancy::assign_voxels(ColoredVoxels voxels) {
  words_.fill(0);
  for (const ColoredVoxel voxel : voxels) {
    const unsigned index = get_bit_index(voxel.position);
    words_[padding_word_count + index / 64] |= 1ULL << index % 64;
  }
}

inline bool BrickComparison::Occupancy::contains(LocalVoxel position, int index_offset) const {
  const unsigned index = 64 * padding_word_count + get_bit_index(position) + index_offset;
  return (words_[index / 64] >> index % 64 & 1) != 0;
}

bool BrickComparison::Occupancy::contains_near(LocalVoxel position) const {
  constexpr int width = 2 * search_radius + 1;
  for (int x = -search_radius; x <= search_radius; ++x) {
    for (int y = -search_radius; y <= search_radius; ++y) {
      const unsigned index =
          64 * padding_word_count + get_bit_index(position) + (x * edge + y) * edge - search_radius;
      const std::uint64_t row = words_[index / 64] >> index % 64 | words_[index / 64 + 1]
                                                                       << 1 << (63 - index % 64);
      if (row % (1U << width) != 0) return true;
    }
  }
  return false;
}

void BrickComparison::Partition::split_voxels(ColoredVoxels voxels, const Occupancy& other_frame) {
  grow_arrays(voxels.size(), matched_storage, unmatched_storage);
  ColoredVoxel *matched_end = matched_storage.data(), *unmatched_end = unmatched_storage.data();
  for (const ColoredVoxel voxel : voxels) {
    const bool is_matched = other_frame.contains(voxel.position);
    *matched_end = *unmatched_end = voxel;
    matched_end += is_matched;
    unmatched_end += !is_matched;
  }
  matched = {matched_storage.data(), matched_end};
  unmatched = {unmatched_storage.data(), unmatched_end};
}

void BrickComparison::compare_positions(ColoredVoxels previous, ColoredVoxels current) {
  previous_.all = previous;
  current_.all = current;
  previous_.occupancy.assign_voxels(previous);
  current_.split_voxels(current, previous_.occupancy);
  differences_ = {};
  for (const ColoredVoxel voxel : current_.matched) ++differences_[get_block(voxel)].match_count;
  for (const ColoredVoxels voxels : {current_.unmatched, previous}) {
    for (const ColoredVoxel voxel : voxels) ++differences_[get_block(voxel)].voxel_count;
  }
  for (BlockDifference& block : differences_) block.voxel_count += block.match_count;
}

void BrickComparison::compare_colors(BlockMask blocks) {
  for (const ColoredVoxel voxel : select_voxels(previous_.all, blocks, selection_))
    previous_colors_[get_bit_index(voxel.position)] = voxel.color & ~particle_flag;
  for (const ColoredVoxel voxel : select_voxels(current_.matched, blocks, selection_)) {
    const Int4 difference = unpack_color(voxel.color & ~particle_flag) -
                            unpack_color(previous_colors_[get_bit_index(voxel.position)]);
    BlockDifference& block = differences_[get_block(voxel)];
    block.color_sums += difference;
    block.color_square_sums += difference * difference;
    block.max_color_squares = max_lanes(block.max_color_squares, difference * difference);
  }
}

void BrickComparison::compare_unmatched_voxels(BlockMask blocks) {
  current_.occupancy.assign_voxels(current_.all);
  previous_.split_voxels(select_voxels(previous_.all, blocks, selection_), current_.occupancy);
  add_unmatched_voxels(previous_.unmatched, current_.occupancy, false);
  add_unmatched_voxels(select_voxels(current_.unmatched, blocks, selection_), previous_.occupancy,
                       true);
}

void BrickComparison::add_unmatched_voxels(ColoredVoxels voxels, const Occupancy& other_frame,
                                           bool are_new) {
  for (const ColoredVoxel voxel : voxels) {
    BlockDifference& block = differences_[get_block(voxel)];
    Int4 directions{};
    bool has_neighbor = false;
    for (int axis = 0; axis < 3; ++axis) {
      const bool has_lower = other_frame.contains(voxel.position, -axis_steps[axis]);
      const bool has_upper = other_frame.contains(voxel.position, axis_steps[axis]);
      directions[axis] = static_cast<int>(has_lower) - static_cast<int>(has_upper);
      has_neighbor |= has_lower || has_upper;
    }
    block.shift_sums += are_new ? directions : -directions;
    if (has_neighbor) continue;
    ++block.displaced_count;
    if (other_frame.contains_near(voxel.position)) continue;
    if ((voxel.color & particle_flag) != 0) {
      ++block.particle_count;
    } else if (is_near_border(voxel.position)) {
      ++block.border_count;
    } else {
      ++(are_new ? block.new_count : block.lost_count);
    }
  }
}

}  // namespace voxcast::fusion
