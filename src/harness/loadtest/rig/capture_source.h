#pragma once

#include <thread>
#include <vector>

#include "harness/loadtest/rig/rig_feed.h"
#include "harness/scenario/plan/plan.h"
#include "rig/sources/scene_camera.h"

namespace voxcast {

// The rigs whose index within their stage is index, modulo count.
struct RigShare {
  int index = 0;
  int count = 1;
};

// Renders the scenes of a plan into one RigFeed for each rig of a share. It renders as much of a
// cycle before the run as its limits allow, and the rest shortly before each image is due.
class CaptureSource {
 public:
  static Result<std::unique_ptr<CaptureSource>> create(const Plan& plan,
                                                       ClusterTime min_timebase_start,
                                                       RigShare share = {});
  explicit CaptureSource(const Plan& plan) : plan_(plan) {}

  const std::vector<int>& get_rig_node_indices() const { return rig_node_indices_; }
  // node_index must be one of those.
  RigFeed& get_feed(int node_index) const { return *feeds_[node_index]; }

  Status precompute_images(std::uint64_t max_size, Duration timeout);
  void start_capture(TimePoint time_zero);

  double get_precomputed_fraction() const;
  // Frames whose images were not rendered in time, so that the rigs could not publish them.
  int get_underrun_count() const { return underrun_count_; }

 private:
  // Returns the size of the images.
  Result<std::uint64_t> render_frames(std::span<const int> scene_frame_indices);
  void render_during_run(const std::stop_token& stop_token, TimePoint time_zero);

  const Plan& plan_;
  std::vector<int> rig_node_indices_;
  std::vector<std::optional<SceneCamera>> cameras_;  // By node.
  std::vector<std::unique_ptr<RigFeed>> feeds_;      // By node index.
  std::vector<bool> is_precomputed_;                 // By scene frame.
  std::atomic<int> underrun_count_ = 0;
  std::jthread render_thread_;
};

}  // namespace voxcast
