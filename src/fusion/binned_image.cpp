#include "fusion/binned_image.h"

#include <algorithm>

namespace voxcast::fusion {

void BinnedImage::assign_samples(const ImageSamples& image) {
  bin_indices_.clear();
  bins_.clear();
  ranges_.clear();
  for (std::size_t index = 0; index < image.range_count; ++index) {
    const std::int32_t begin = image.range_starts[index], end = image.range_starts[index + 1];
    const BrickKey first_brick = image.first_bricks[begin];
    if (first_brick == no_brick) continue;
    // steps has one bit for each axis with a second brick; the loop visits every subset of them.
    const BrickKey steps = image.last_bricks[begin] - first_brick;
    for (BrickKey step = steps;; step = (step - 1) & steps) {
      add_range(first_brick + step, begin, end - begin);
      if (step == 0) break;
    }
  }

  std::uint32_t sample_count = 0;
  for (Bin& bin : bins_) {
    bin.end_index = sample_count;
    sample_count += bin.sample_count;
  }
  grow_arrays(sample_count, samples_);
  for (const SampleRange range : ranges_) {
    Bin& bin = bins_[range.bin_index];
    std::copy_n(&image.samples[range.first_index], range.sample_count, &samples_[bin.end_index]);
    bin.end_index += range.sample_count;
  }
}

inline void BinnedImage::add_range(BrickKey key, std::uint32_t first_index,
                                   std::uint32_t sample_count) {
  const auto [entry, is_new] = bin_indices_.try_emplace(key, bins_.size());
  const std::uint32_t bin_index = entry->second;
  if (is_new) bins_.push_back({key});
  ranges_.emplace_back(first_index, sample_count, bin_index);
  bins_[bin_index].sample_count += sample_count;
}

}  // namespace voxcast::fusion
