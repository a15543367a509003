#include "fusion/temporal_filter.h"

#include <algorithm>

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

unsigned get_block(ColoredVoxel voxel) { return static_cast<unsigned>(voxel.position) >> 24; }

constexpr int edge = CellGrid::voxels_per_edge;

unsigned get_bit_index(LocalVoxel position) {
  return (get_local_coordinate(position, 0) * edge + get_local_coordinate(position, 1)) * edge +
         get_local_coordinate(position, 2);
}

Int4 unpack_color(std::uint32_t color) {
  return __builtin_convertvector(__builtin_bit_cast(Uchar4, color), Int4);
}

// Returns the voxels of blocks, copied to storage. Like the other loops over voxels, it has no
// branch, since noise would make that unpredictable.
std::span<const ColoredVoxel> select_voxels(std::span<const ColoredVoxel> voxels,
                                            std::uint64_t blocks,
                                            std::vector<ColoredVoxel>& storage) {
  grow_arrays(voxels.size(), storage);
  ColoredVoxel* end = storage.data();
  for (const ColoredVoxel voxel : voxels) {
    *end = voxel;
    end += blocks >> get_block(voxel) & 1;
  }
  return {storage.data(), end};
}

}  // namespace

void TemporalFilter::Occupancy::assign_voxels(Voxels voxels) {
  words_.fill(0);
  for (const ColoredVoxel voxel : voxels) {
    const unsigned index = get_bit_index(voxel.position);
    words_[index / 64] |= 1ULL << index % 64;
  }
}

inline bool TemporalFilter::Occupancy::contains(LocalVoxel position, int index_offset) const {
  const unsigned index = get_bit_index(position) + index_offset;
  return (words_[index / 64] >> index % 64 & 1) != 0;
}

void TemporalFilter::Partition::split_voxels(Voxels voxels, const Occupancy& other_frame) {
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

// Each test sees only the blocks that passed the cheaper ones.
void TemporalFilter::filter_brick(BrickKey key, Voxels voxels, FilteredBrick& brick) {
  std::vector<ColoredVoxel>& output = brick.voxels;
  brick.bypass_frame_count = std::max(brick.bypass_frame_count - 1, 0);
  if (brick.bypass_frame_count > 0 || std::min(voxels.size(), output.size()) < min_match_count)
    return output.assign(voxels.begin(), voxels.end());
  previous_.occupancy.assign_voxels(output);
  current_.split_voxels(voxels, previous_.occupancy);
  BlockMask blocks = compare_positions(output);
  Voxels candidates;
  if (blocks != 0) {
    candidates = select_voxels(output, blocks, previous_selection_);
    blocks &=
        compare_colors(candidates, select_voxels(current_.matched, blocks, current_selection_));
  }
  if (blocks == 0) {
    brick.bypass_frame_count = moving_brick_interval + key % 2;
    return output.assign(voxels.begin(), voxels.end());
  }
  current_.occupancy.assign_voxels(voxels);
  previous_.split_voxels(candidates, current_.occupancy);
  blocks &= find_blocks_with_counterparts(
      select_voxels(previous_.unmatched, blocks, current_selection_), current_.occupancy);
  blocks &= find_blocks_with_counterparts(
      select_voxels(current_.unmatched, blocks, current_selection_), previous_.occupancy);
  output.resize(select_voxels(candidates, blocks, output).size());
  const Voxels changed = select_voxels(voxels, ~blocks, current_selection_);
  output.insert(output.end(), changed.begin(), changed.end());
}

TemporalFilter::BlockMask TemporalFilter::compare_positions(Voxels previous_voxels) const {
  std::array<int, block_count> match_counts{}, other_counts{};
  for (const ColoredVoxel voxel : current_.matched) ++match_counts[get_block(voxel)];
  for (const Voxels voxels : {current_.unmatched, previous_voxels}) {
    for (const ColoredVoxel voxel : voxels) ++other_counts[get_block(voxel)];
  }
  BlockMask blocks = 0;
  for (int block = 0; block < block_count; ++block) {
    const int count = match_counts[block];
    const bool is_similar =
        count >= min_match_count && 2 * count >= min_match_fraction * (count + other_counts[block]);
    blocks |= BlockMask{is_similar} << block;
  }
  return blocks;
}

TemporalFilter::BlockMask TemporalFilter::compare_colors(Voxels previous_voxels,
                                                         Voxels matched_voxels) {
  std::array<Int4, block_count> sums{}, square_sums{};  // The last lanes count the terms.
  for (const ColoredVoxel voxel : previous_voxels)
    color_table_[voxel.position % color_table_size] = voxel;
  for (const ColoredVoxel voxel : matched_voxels) {
    const ColoredVoxel previous = color_table_[voxel.position % color_table_size];
    const Int4 difference = (unpack_color(voxel.color | particle_flag) -
                             unpack_color(previous.color & ~particle_flag)) &
                            -static_cast<int>(previous.position == voxel.position);
    sums[get_block(voxel)] += difference;
    square_sums[get_block(voxel)] += difference * difference;
  }
  BlockMask blocks = 0;
  for (int block = 0; block < block_count; ++block) {
    const auto count = static_cast<float>(sums[block][3]);
    if (count == 0) continue;
    const Float4 mean = to_float4(sums[block]) / count,
                 mean_square = to_float4(square_sums[block]) / count;
    const bool is_similar =
        is_true_in_xyz((mean * mean <= max_mean_color_difference * max_mean_color_difference) &
                       (mean_square <= max_rms_color_difference * max_rms_color_difference));
    blocks |= BlockMask{is_similar} << block;
  }
  return blocks;
}

// Noise moves a voxel by at most one step. One with no counterpart that near is a real change,
// however small, such as a particle.
TemporalFilter::BlockMask TemporalFilter::find_blocks_with_counterparts(
    Voxels voxels, const Occupancy& other_frame) {
  BlockMask changed_blocks = 0;
  for (const ColoredVoxel voxel : voxels) {
    bool has_neighbor = false;
    for (const int step : {1, edge, edge * edge}) {
      has_neighbor |= other_frame.contains(voxel.position, -step);
      has_neighbor |= other_frame.contains(voxel.position, step);
    }
    changed_blocks |= BlockMask{!has_neighbor} << get_block(voxel);
  }
  return ~changed_blocks;
}

}  // namespace voxcast::fusion
