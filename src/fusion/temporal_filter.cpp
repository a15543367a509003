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
  const auto has_changed = [&](const Voxel& voxel) {
    return !blocks_[locate_voxel(voxel).block_index].is_static;
  };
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

inline TemporalFilter::VoxelLocation TemporalFilter::locate_voxel(const Voxel& voxel) const {
  // By axis and local coordinate: its term of the address, and below that its term of the block
  // index.
  constexpr unsigned block_count = std::tuple_size_v<decltype(blocks_)>;
  static constexpr auto terms = [] {
    std::array<std::array<unsigned, voxels_per_edge>, 3> table{};
    for (int coordinate = 0; coordinate < voxels_per_edge; ++coordinate) {
      unsigned address = coordinate,
               block = std::clamp(coordinate - brick_margin, 0, brick_size - 1) / block_size;
      for (int axis = 2; axis >= 0; --axis, address *= voxels_per_edge, block *= blocks_per_edge)
        table[axis][coordinate] = address * block_count + block;
    }
    return table;
  }();
  const unsigned sum = terms[0][voxel.x - origin_[0]] + terms[1][voxel.y - origin_[1]] +
                       terms[2][voxel.z - origin_[2]];
  return {sum / block_count, sum % block_count};
}

void TemporalFilter::compare_voxels(std::span<const Voxel> voxels,
                                    std::span<const Voxel> previous_voxels) {
  blocks_.fill({});
  previous_occupancy_.reset();
  current_occupancy_.reset();
  for (const Voxel& voxel : previous_voxels) {
    const auto [address, block_index] = locate_voxel(voxel);
    ++blocks_[block_index].voxel_count;
    previous_occupancy_[address] = true;
    color_table_[address % color_table_size] = {address, voxel.color};
  }
  for (const Voxel& voxel : voxels) {
    const auto [address, block_index] = locate_voxel(voxel);
    BlockComparison& block = blocks_[block_index];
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
    const auto [address, block_index] = locate_voxel(voxel);
    if (other_frame[address]) continue;
    bool has_neighbor = false;
    for (const int stride : {1, voxels_per_edge, voxels_per_edge * voxels_per_edge}) {
      has_neighbor = has_neighbor || other_frame[address - stride] || other_frame[address + stride];
    }
    if (!has_neighbor) blocks_[block_index].is_static = false;
  }
}

}  // namespace voxcast::fusion
