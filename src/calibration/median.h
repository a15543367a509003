#pragma once

#include <algorithm>
#include <vector>

namespace voxcast {

// Reorders values. Returns 0 if there are none.
template <typename Number>
Number select_median(std::vector<Number>& values) {
  if (values.empty()) return 0;
  const auto median = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace voxcast
