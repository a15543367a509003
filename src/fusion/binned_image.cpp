#include "fusion/binned_image.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace voxcast::fusion {

// Ranges have a few samples each, so a branch that depends on a range would cost more than its
// copy.
std::span<BinnedImage::SampleRange> BinnedImage::list_ranges(const ImageSamples& image) {
  grow_arrays(image.range_count, ranges_);
  std::size_t count = 0;
  for (std::size_t index = 0; index < image.range_count; ++index) {
    const std::uint32_t begin = image.range_starts[index], end = image.range_starts[index + 1];
    const BrickKey key = image.first_bricks[begin];
    ranges_[count] = {key, image.last_bricks[begin], begin, end - begin};
    count += key != no_brick;
  }
  for (int axis = 0; axis < 3; ++axis) {
    const BrickKey step = 1 << axis * field_bit_count;
    grow_arrays(2 * count, ranges_);
    SampleRange* ranges = ranges_.data();
    for (const SampleRange& range : std::span(ranges, count)) {
      const bool has_second_brick = ((range.key ^ range.last_key) & step) != 0;
      const BrickKey second_key = range.key + step;
      (ranges[count] = range).key = second_key;
      count += has_second_brick;
    }
  }
  return {ranges_.data(), count};
}

std::uint32_t BinnedImage::find_bin(BrickKey key) {
  const auto [entry, is_new] = bin_indices_.try_emplace(key, bins_.size());
  if (is_new) bins_.push_back({key});
  return entry->second;
}

void BinnedImage::assign_samples(const ImageSamples& image) {
  outside_count_ = image.outside_count;
  bin_indices_.clear();
  bins_.clear();
  const std::span<const SampleRange> ranges = list_ranges(image);
  grow_arrays(ranges.size(), range_bin_indices_);
  struct CachedBin {
    BrickKey key = no_brick;
    std::uint32_t index = 0;
  };
  std::array<CachedBin, 256> cache;
  for (std::uint32_t* bin_index = range_bin_indices_.data(); const SampleRange& range : ranges) {
    CachedBin& cached = cache[range.key * 0x9e3779b1U >> 24];
    if (cached.key != range.key) [[unlikely]]
      cached = {range.key, find_bin(range.key)};
    bins_[*bin_index++ = cached.index].sample_count += range.sample_count;
  }

  // Each bin is followed by padding, so that all short ranges take the same copy.
  std::uint32_t size = 0;
  for (Bin& bin : bins_) {
    bin.end_index = size;
    size += bin.sample_count + simd_padding;
  }
  grow_arrays(size, samples_);
  for (const std::uint32_t* bin_index = range_bin_indices_.data();
       const SampleRange range : ranges) {
    std::uint32_t& end_index = bins_[*bin_index++].end_index;
    const PackedSample* source = &image.samples[range.first_index];
    PackedSample* destination = &samples_[end_index];
    end_index += range.sample_count;
    constexpr std::size_t chunk_size = simd_padding / 2;
    std::memcpy(destination, source, chunk_size * sizeof(PackedSample));
    if (range.sample_count > chunk_size) std::copy_n(source, range.sample_count, destination);
  }
}

}  // namespace voxcast::fusion
