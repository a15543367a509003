#pragma once

#include <span>
#include <vector>

#include <boost/unordered/unordered_flat_map.hpp>

#include "fusion/image_samples.h"

namespace voxcast::fusion {

// The samples of one image, grouped by the bricks that read them, so that a brick reads memory
// sequentially.
class BinnedImage {
 public:
  struct Bin {
    BrickKey key = 0;
    std::uint32_t sample_count = 0;
    std::uint32_t end_index = 0;  // In samples_.
  };

  // Replaces the contents. Drops the samples outside the grid.
  void assign_samples(const ImageSamples& image);

  const std::vector<Bin>& get_bins() const { return bins_; }
  std::size_t get_outside_count() const { return outside_count_; }
  // The result is followed by at least simd_padding readable elements.
  std::span<const PackedSample> get_samples(const Bin& bin) const {
    return std::span(samples_).subspan(bin.end_index - bin.sample_count, bin.sample_count);
  }

 private:
  // Consecutive samples of the image that belong to one bin.
  struct SampleRange {
    BrickKey key, last_key;
    std::uint32_t first_index, sample_count;
  };

  // Returns one range for each brick that reads it.
  std::span<SampleRange> list_ranges(const ImageSamples& image);
  std::uint32_t find_bin(BrickKey key);

  boost::unordered_flat_map<BrickKey, std::uint32_t> bin_indices_;
  std::vector<Bin> bins_;
  std::vector<SampleRange> ranges_;
  std::vector<std::uint32_t> range_bin_indices_;
  std::vector<PackedSample> samples_;
  std::size_t outside_count_ = 0;
};

}  // namespace voxcast::fusion
