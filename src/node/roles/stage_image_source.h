#pragma once

#include "cluster/membership.h"
#include "rig/image_source.h"
#include "runtime/worker_pool.h"

namespace voxcast {

// An ImageSource that is opened again whenever its stage's settings change. The previous one serves
// images meanwhile, since opening a recording reads the disk.
class StageImageSource : public ImageSource {
 public:
  using Opener = std::function<Result<std::unique_ptr<ImageSource>>(const StageRecord& stage)>;

  // source must be the result of open_source(stage).
  StageImageSource(Opener open_source, StageRecord stage, std::unique_ptr<ImageSource> source);

  void set_stage(const StageRecord& stage);
  // Fails if the source could not be opened with the latest settings.
  Result<bool> prefetch_images(ClusterTime capture_time, Duration frame_interval) override;
  Result<RigImage> read_image(ClusterTime capture_time) override;

 private:
  Opener open_source_;
  StageRecord stage_;
  Result<std::unique_ptr<ImageSource>> source_;
  std::future<Result<std::unique_ptr<ImageSource>>> next_source_;
  WorkerPool worker_{1};
};

}  // namespace voxcast
