#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "codec/encoder/object_pool.h"
#include "fusion/binned_image.h"

namespace voxcast::fusion {

// Bins images while the other images of their frame are still arriving. Thread-safe.
class EarlyBinner {
 public:
  explicit EarlyBinner(const StageGrid& grid) : grid_(grid) {}

  // Keeps the result for take_bins(). The oldest results beyond a limit are dropped.
  void bin_image(RigImage image);
  // Returns the bins of image, and computes them unless bin_image() had an equal image. The result
  // must not outlive this object.
  std::shared_ptr<const BinnedImage> take_bins(const RigImage& image);
  // Drops the results that were already waiting at the previous call. Their images missed a frame.
  void drop_unused_bins();

 private:
  struct Entry {
    RigImage image;
    std::shared_ptr<const BinnedImage> bins;
    bool is_old = false;
  };

  std::shared_ptr<const BinnedImage> compute_bins(const RigImage& image);

  StageGrid grid_;
  codec::ObjectPool<ImageSamples> workspaces_;
  codec::ObjectPool<BinnedImage> binned_images_;
  std::mutex mutex_;  // Guards entries_.
  std::deque<Entry> entries_;
};

}  // namespace voxcast::fusion
