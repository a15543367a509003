#include "fusion/temporal_filter.h"

#include <algorithm>
#include <cmath>
#include <utility>

// journal/repeated-cells.md has the distributions from which the limits come.
namespace voxcast::fusion {
namespace {

// A brick without a static block is compared only every third or fourth frame, to save time.
constexpr int moving_brick_interval = 3;
// Longer than a dancer stays at a turning point.
constexpr int min_rest_frame_count = 6;
// Fewer voxels cannot tell noise from motion.
constexpr int min_match_count = 8;
// Of both frames together. A smaller brick follows its neighbors.
constexpr int min_judged_voxel_count = 400;
// Noise halves the matches of a plane that lies between two layers of voxels.
constexpr float min_noisy_match_fraction = 0.3F;
// In levels. It detects a texture that slides along the surface.
constexpr float max_rms_color_difference = 5;

// Returns the largest mean of term_count terms that noise with this deviation explains.
float get_noise_limit(float deviation, int term_count) {
  return deviation / std::sqrt(static_cast<float>(std::max(term_count, 1)));
}

bool has_similar_positions(const BlockDifference& block) {
  // A surface that moves along its normal by a quarter of a voxel keeps this share of its voxels.
  constexpr float min_match_fraction = 0.75F;
  return block.match_count >= min_match_count && block.get_match_fraction() >= min_match_fraction;
}

bool has_similar_colors(const BlockDifference& block) {
  constexpr float max_mean_difference = 1;  // It detects a change of lighting.
  return block.get_mean_color_difference() <= max_mean_difference &&
         block.get_rms_color_difference() <= max_rms_color_difference;
}

// The noise of a texture's edges exceeds max_rms_color_difference.
bool has_brick_colors_at_rest(const BlockDifference& brick) {
  constexpr float max_rms_difference = 10, max_mean_difference = 0.5F, sigma_count = 7;
  const float rms_difference = brick.get_rms_color_difference();
  return rms_difference <= max_rms_difference &&
         brick.get_mean_color_difference() <=
             max_mean_difference + get_noise_limit(sigma_count * rms_difference, brick.match_count);
}

bool has_brick_shift_at_rest(const BlockDifference& brick) {
  constexpr float max_shift = 0.03F, shift_deviation = 4;
  // The noise of a plane between two layers of voxels is correlated.
  constexpr float shift_per_mismatch = 0.2F;
  return brick.get_shift() <= max_shift + shift_per_mismatch * (1 - brick.get_match_fraction()) +
                                  get_noise_limit(shift_deviation, brick.voxel_count);
}

// was_repeated shows that the block's previous voxels were seen in two frames, so that one which is
// now missing is a dropout and no particle.
bool has_block_moved(const BlockDifference& block, bool was_repeated, BrickMotion neighbor_motion) {
  constexpr float max_shift = 0.3F, shift_deviation = 5;
  constexpr int max_outlier_count = 3;
  const int border_count = neighbor_motion == BrickMotion::Moving ? block.border_count : 0;
  return block.particle_count > 0 || border_count > 0 || block.new_count > max_outlier_count ||
         block.lost_count > (was_repeated ? max_outlier_count : 0) ||
         block.get_shift() > max_shift + get_noise_limit(shift_deviation, block.voxel_count);
}

// The lowest difference counts, so that moving lips do not pass for noise.
void learn_color_noise(const BlockDifference& block, bool is_learning, float& noise) {
  constexpr float max_noise = 10, clearly_lower_fraction = 0.6F;
  if (block.match_count < min_match_count) return;
  const float rms_difference = std::clamp(block.get_rms_color_difference(), 1.0F, max_noise);
  if (noise == 0 || rms_difference < (is_learning ? noise : clearly_lower_fraction * noise))
    noise = rms_difference;
}

bool has_block_color_changed(const BlockDifference& block, float noise) {
  constexpr float noise_factor = 1.4F, factor_deviation = 9, mean_sigma_count = 9;
  const int term_count = block.match_count;
  if (term_count < min_match_count) return false;
  const float rms_difference = block.get_rms_color_difference();
  return block.get_trimmed_rms_color_difference() >
             std::max(noise * (noise_factor + get_noise_limit(factor_deviation, term_count)),
                      max_rms_color_difference) ||
         block.get_mean_color_difference() >
             1 + get_noise_limit(mean_sigma_count * rms_difference, term_count);
}

}  // namespace

void TemporalFilter::filter_brick(BrickKey key, ColoredVoxels voxels, BrickMotion neighbor_motion,
                                  FilteredBrick& brick) {
  std::vector<ColoredVoxel>& output = brick.voxels;
  brick.bypass_frame_count = std::max(brick.bypass_frame_count - 1, 0);
  const bool is_small = voxels.size() + output.size() < min_judged_voxel_count;
  const bool is_compared =
      (is_small && neighbor_motion == BrickMotion::AtRest) ||
      (brick.bypass_frame_count == 0 && std::min(voxels.size(), output.size()) >= min_match_count);
  brick.motion = is_small ? BrickMotion::Unknown : BrickMotion::Moving;
  brick.repeated_blocks = is_compared ? compare_brick(voxels, neighbor_motion, brick) : 0;
  if (brick.repeated_blocks == 0) {
    if (!is_compared) brick.rest_frame_count = 0;
    if (is_compared && brick.rest_frame_count == 0)
      brick.bypass_frame_count = moving_brick_interval + key % 2;
    return output.assign(voxels.begin(), voxels.end());
  }
  if (brick.repeated_blocks == ~BlockMask{0}) return;
  const ColoredVoxels repeated = select_voxels(output, brick.repeated_blocks, selection_);
  output.assign(repeated.begin(), repeated.end());
  const ColoredVoxels changed = select_voxels(voxels, ~brick.repeated_blocks, selection_);
  output.insert(output.end(), changed.begin(), changed.end());
}

// Each test sees only the blocks that passed the cheaper ones.
BlockMask TemporalFilter::compare_brick(ColoredVoxels voxels, BrickMotion neighbor_motion,
                                        FilteredBrick& brick) {
  const auto& differences = comparison_.get_differences();
  const auto filter_blocks = [&](BlockMask blocks, const auto& is_kept) {
    for (int block = 0; block < block_count; ++block) {
      if ((blocks >> block & 1) != 0 && !is_kept(differences[block]))
        blocks ^= BlockMask{1} << block;
    }
    return blocks;
  };
  const auto sum_blocks = [&] {
    BlockDifference sum;
    for (const BlockDifference& block : differences) sum.add_difference(block);
    return sum;
  };
  constexpr BlockMask all_blocks = ~BlockMask{0};
  const bool is_small = brick.motion == BrickMotion::Unknown;
  const int rest_frame_count = std::exchange(brick.rest_frame_count, 0);

  comparison_.compare_positions(brick.voxels, voxels);
  bool is_at_rest = is_small ? neighbor_motion == BrickMotion::AtRest
                             : sum_blocks().get_match_fraction() >= min_noisy_match_fraction;
  BlockMask blocks = filter_blocks(all_blocks, has_similar_positions);
  if (blocks == 0 && !is_at_rest) return 0;
  comparison_.compare_colors(is_at_rest ? all_blocks : blocks);
  is_at_rest &= has_brick_colors_at_rest(sum_blocks());
  blocks = filter_blocks(blocks, has_similar_colors);
  if (blocks == 0 && !is_at_rest) return 0;
  comparison_.compare_unmatched_voxels(is_at_rest ? all_blocks : blocks);
  is_at_rest &= is_small || has_brick_shift_at_rest(sum_blocks());
  const bool is_learning = rest_frame_count < min_rest_frame_count;
  if (is_at_rest) {
    brick.rest_frame_count = std::min(rest_frame_count + 1, min_rest_frame_count);
    if (rest_frame_count == 0) brick.color_noises = {};
    for (int block = 0; block < block_count; ++block)
      learn_color_noise(differences[block], is_learning, brick.color_noises[block]);
  }
  // Noise moves a voxel by at most one step, except at the edges of holes.
  if (!is_at_rest || (is_learning && !is_small))
    return filter_blocks(blocks, [](const auto& block) { return block.displaced_count == 0; });

  if (!is_small) brick.motion = BrickMotion::AtRest;
  return filter_blocks(all_blocks, [&](const BlockDifference& block) {
    const std::size_t index = &block - differences.data();
    return !has_block_moved(block, (brick.repeated_blocks >> index & 1) != 0, neighbor_motion) &&
           !has_block_color_changed(block, brick.color_noises[index]);
  });
}

}  // namespace voxcast::fusion
