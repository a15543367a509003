#include "fusion/temporal_filter.h"

#include <algorithm>
#include <iterator>

namespace voxcast::fusion {
namespace {

// A brick without a static block is compared only every third or fourth frame, to save time.
constexpr int moving_brick_interval = 3;
// Fewer voxels cannot tell noise from motion.
constexpr int min_match_count = 8;
// A surface that moves along its normal by a quarter of a voxel keeps this share of its voxels.
constexpr float min_match_fraction = 0.75F;
// Limits on the color differences of matching voxels, in levels. The mean detects a change of
// lighting, and the root mean square a texture that slides along the surface.
constexpr float max_mean_color_difference = 1;
constexpr float max_rms_color_difference = 5;

}  // namespace

void TemporalFilter::filter_brick(BrickKey key, std::span<const Voxel> voxels,
                                  FilteredBrick& brick) {
  std::vector<Voxel>& output = brick.voxels;
  brick.bypass_frame_count = std::max(brick.bypass_frame_count - 1, 0);
  if (brick.bypass_frame_count > 0 || std::min(voxels.size(), output.size()) < min_match_count) {
    output.assign(voxels.begin(), voxels.end());
    return;
  }
  origin_ = get_margin_origin(key);
  compare_voxels(voxels, output);
  if (std::ranges::none_of(blocks_, &BlockComparison::is_static)) {
    brick.bypass_frame_count = moving_brick_interval + key % 2;
    output.assign(voxels.begin(), voxels.end());
    return;
  }
  exclude_unmatched_blocks(voxels, previous_occupancy_);
  exclude_unmatched_blocks(output, current_occupancy_);
  const auto has_changed = [&](const Voxel& voxel) { return !get_block(voxel).is_static; };
  std::erase_if(output, has_changed);
  std::ranges::copy_if(voxels, std::back_inserter(output), has_changed);
}

bool TemporalFilter::BlockComparison::is_within_noise() const {
  if (match_count < min_match_count || 2 * match_count < min_match_fraction * voxel_count)
    return false;
  const Float4 mean = to_float4(color_differences) / static_cast<float>(color_differences[3]);
  const Float4 mean_square =
      to_float4(squared_color_differences) / static_cast<float>(color_differences[3]);
  return is_true_in_xyz((mean * mean <= max_mean_color_difference * max_mean_color_difference) &
                        (mean_square <= max_rms_color_difference * max_rms_color_difference));
}

inline int TemporalFilter::get_address(const Voxel& voxel) const {
  const auto to_local = [&](int coordinate, int axis) { return coordinate - origin_[axis]; };
  return (to_local(voxel.x, 0) * voxels_per_edge + to_local(voxel.y, 1)) * voxels_per_edge +
         to_local(voxel.z, 2);
}

inline TemporalFilter::BlockComparison& TemporalFilter::get_block(const Voxel& voxel) {
  const auto to_block = [&](int coordinate, int axis) {
    return std::clamp(coordinate - origin_[axis] - brick_margin, 0, brick_size - 1) / block_size;
  };
  return blocks_[(to_block(voxel.x, 0) * blocks_per_edge + to_block(voxel.y, 1)) * blocks_per_edge +
                 to_block(voxel.z, 2)];
}

void TemporalFilter::compare_voxels(std::span<const Voxel> voxels,
                                    std::span<const Voxel> previous_voxels) {
  blocks_.fill({});
  previous_occupancy_.reset();
  current_occupancy_.reset();
  for (const Voxel voxel : previous_voxels) {
    const int address = get_address(voxel);
    ++get_block(voxel).voxel_count;
    previous_occupancy_[address] = true;
    color_table_[address % color_table_size] = {address, voxel.color};
  }
  for (const Voxel voxel : voxels) {
    const int address = get_address(voxel);
    BlockComparison& block = get_block(voxel);
    ++block.voxel_count;
    current_occupancy_[address] = true;
    if (!previous_occupancy_[address]) continue;
    ++block.match_count;
    const auto [previous_address, previous] = color_table_[address % color_table_size];
    const Color color = voxel.color;
    const Int4 difference = Int4{color.red - previous.red, color.green - previous.green,
                                 color.blue - previous.blue, 1} &
                            (previous_address == address ? -1 : 0);
    block.color_differences += difference;
    block.squared_color_differences += difference * difference;
  }
  for (BlockComparison& block : blocks_) block.is_static = block.is_within_noise();
}

// Noise moves a voxel by at most one step. One with no counterpart that near is a real change,
// however small, such as a particle.
void TemporalFilter::exclude_unmatched_blocks(std::span<const Voxel> voxels,
                                              const Occupancy& other_frame) {
  for (const Voxel& voxel : voxels) {
    const int address = get_address(voxel);
    if (other_frame[address]) continue;
    bool has_neighbor = false;
    for (const int stride : {1, voxels_per_edge, voxels_per_edge * voxels_per_edge}) {
      has_neighbor = has_neighbor || other_frame[address - stride] || other_frame[address + stride];
    }
    if (!has_neighbor) get_block(voxel).is_static = false;
  }
}

}  // namespace voxcast::fusion
