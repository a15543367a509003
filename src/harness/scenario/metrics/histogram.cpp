#include "harness/scenario/metrics/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace voxcast {
namespace {

constexpr int dropped_bit_count = 13;  // Of a float's 23 mantissa bits.
constexpr int page_size = 1 << (23 - dropped_bit_count);
constexpr int page_count = 512;
constexpr int zero_bucket_index = page_count / 2 * page_size;

// Bucket indices increase with the value.
int get_bucket_index(double value) {
  const auto bits = std::bit_cast<std::uint32_t>(static_cast<float>(std::abs(value)));
  const int magnitude = static_cast<int>(bits >> dropped_bit_count);
  return zero_bucket_index + (value < 0 ? -magnitude : magnitude);
}

}  // namespace

template <typename Visitor>
void Histogram::visit_buckets(Visitor visit) const {
  for (const std::vector<Bucket>& page : pages_) {
    for (const Bucket& bucket : page) {
      if (bucket.count > 0) visit(bucket.max_value, bucket.count);
    }
  }
}

void Histogram::add_value(double value, std::uint64_t count) {
  const int bucket_index = get_bucket_index(value);
  if (pages_.empty()) pages_.resize(page_count);
  std::vector<Bucket>& page = pages_[bucket_index / page_size];
  if (page.empty()) page.resize(page_size);
  Bucket& bucket = page[bucket_index % page_size];
  bucket.max_value = bucket.count > 0 ? std::max(bucket.max_value, value) : value;
  bucket.count += count;
  count_ += count;
}

void Histogram::merge_from(const Histogram& other) {
  other.visit_buckets([&](double value, std::uint64_t count) { add_value(value, count); });
}

std::optional<double> Histogram::get_percentile(double percent) const {
  const double rank = std::ceil(percent * count_ / 100);
  std::optional<double> result;
  std::uint64_t cumulative_count = 0;
  visit_buckets([&](double value, std::uint64_t count) {
    cumulative_count += count;
    if (!result && cumulative_count >= rank) result = value;
  });
  return result;
}

std::uint64_t Histogram::count_values_above(double threshold) const {
  std::uint64_t result = 0;
  visit_buckets(
      [&](double value, std::uint64_t count) { result += value > threshold ? count : 0; });
  return result;
}

double compute_median(std::vector<double> values) {
  const auto median = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace voxcast
