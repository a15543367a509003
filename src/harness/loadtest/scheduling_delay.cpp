#include "harness/loadtest/scheduling_delay.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace voxcast {

void DelayHistogram::add_sample(Duration delay) {
  ++counts_[std::min<std::size_t>(std::max(delay, 0us) / bucket_width, bucket_count - 1)];
}

void DelayHistogram::add_histogram(const DelayHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
}

Duration DelayHistogram::get_percentile(double fraction) const {
  const double rank = std::ceil(fraction * std::reduce(counts_.begin(), counts_.end()));
  int bucket_index = 0;
  for (std::uint64_t sample_count = 0; sample_count < rank; ++bucket_index) {
    sample_count += counts_[bucket_index];
  }
  return bucket_index * bucket_width;
}

}  // namespace voxcast
