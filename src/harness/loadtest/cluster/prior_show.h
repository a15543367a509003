#pragma once

#include <filesystem>
#include <memory>
#include <thread>
#include <vector>

#include "archive/segment.h"
#include "archive/show.h"
#include "config/cluster_config.h"
#include "harness/scenario/plan/plan.h"

namespace voxcast {

// Makes the first stage's show ScaleSpec::prior_show_s long before the run begins, by writing the
// archive nodes' files. See prior_frames.h.
class PriorShow {
 public:
  // No file stays in the page cache for longer, however much memory the machine has.
  static constexpr std::chrono::seconds max_page_cache_age{15};

  // Call it before the nodes start. The show ends at the current wall time.
  static Result<std::unique_ptr<PriorShow>> write(const Plan& plan, const ClusterConfig& config);

  // With both forms.
  const std::vector<ArchivedFrame>& get_sample_frames() const { return sample_frames_; }
  const Show& get_intervals() const { return intervals_; }
  std::uint64_t get_size() const { return size_; }

 private:
  void evict_periodically(const std::stop_token& stop_token) const;

  std::vector<ArchivedFrame> sample_frames_;
  Show intervals_;
  std::vector<std::filesystem::path> segment_paths_;
  std::uint64_t size_ = 0;
  std::jthread eviction_thread_;
};

}  // namespace voxcast
