#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace voxcast {

// Counts values in buckets at most 0.1% wide, each represented by the largest value added to it.
// The result of merging does not depend on the order.
class Histogram {
 public:
  void add_value(double value, std::uint64_t count = 1);
  void merge_from(const Histogram& other);

  // The nearest-rank percentile; nothing if the histogram is empty.
  std::optional<double> get_percentile(double percent) const;
  std::uint64_t count_values_above(double threshold) const;
  std::uint64_t get_count() const { return count_; }

 private:
  struct Bucket {
    std::uint64_t count = 0;
    double max_value = 0;
  };

  template <typename Visitor>
  void visit_buckets(Visitor visit) const;

  std::vector<std::vector<Bucket>> pages_;  // One per sign and exponent; empty until used.
  std::uint64_t count_ = 0;
};

// The nearest-rank median. values must not be empty.
double compute_median(std::vector<double> values);

}  // namespace voxcast
