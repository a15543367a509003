#include "fusion/early_binner.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace voxcast::fusion {
namespace {

constexpr std::size_t max_entry_count = 128;

// Compares with memcmp(), which a vector of structs does not.
template <typename Element>
std::string_view as_chars(const std::vector<Element>& elements) {
  return {reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(Element)};
}

}  // namespace

void EarlyBinner::bin_image(RigImage image) {
  std::shared_ptr<const BinnedImage> bins = compute_bins(image);
  const std::lock_guard lock(mutex_);
  entries_.push_back({std::move(image), std::move(bins)});
  if (entries_.size() > max_entry_count) entries_.pop_front();
}

std::shared_ptr<const BinnedImage> EarlyBinner::take_bins(const RigImage& image) {
  Entry entry;
  {
    const std::lock_guard lock(mutex_);
    const auto match = std::ranges::find_if(entries_, [&](const Entry& candidate) {
      return candidate.image.calibration == image.calibration &&
             candidate.image.depths == image.depths;
    });
    if (match != entries_.end()) {
      entry = std::move(*match);
      entries_.erase(match);
    }
  }
  const bool is_equal = entry.bins && as_chars(entry.image.runs) == as_chars(image.runs) &&
                        as_chars(entry.image.colors) == as_chars(image.colors);
  return is_equal ? entry.bins : compute_bins(image);
}

void EarlyBinner::drop_unused_bins() {
  const std::lock_guard lock(mutex_);
  std::erase_if(entries_, [](Entry& entry) { return std::exchange(entry.is_old, true); });
}

std::shared_ptr<const BinnedImage> EarlyBinner::compute_bins(const RigImage& image) {
  const std::shared_ptr<ImageSamples> samples = workspaces_.acquire_object();
  std::shared_ptr<BinnedImage> bins = binned_images_.acquire_object();
  samples->assign_image(image, grid_);
  bins->assign_samples(*samples);
  return bins;
}

}  // namespace voxcast::fusion
