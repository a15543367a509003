#include "node/roles/stage_image_source.h"

namespace voxcast {
namespace {

auto get_capture_settings(const StageRecord& stage) {
  return std::tuple(stage.frame_rate_hz, stage.volume_m, stage.voxel_size_m);
}

}  // namespace

StageImageSource::StageImageSource(Opener open_source, StageRecord stage,
                                   std::unique_ptr<ImageSource> source)
    : open_source_(std::move(open_source)), stage_(std::move(stage)), source_(std::move(source)) {}

void StageImageSource::set_stage(const StageRecord& stage) {
  if (source_ && get_capture_settings(stage) == get_capture_settings(stage_)) return;
  stage_ = stage;
  const auto promise = std::make_shared<std::promise<Result<std::unique_ptr<ImageSource>>>>();
  next_source_ = promise->get_future();
  worker_.post_job([this, promise, stage] { promise->set_value(open_source_(stage)); });
}

Result<bool> StageImageSource::prefetch_images(ClusterTime capture_time, Duration frame_interval) {
  if (next_source_.valid() && next_source_.wait_for(0s) == std::future_status::ready)
    source_ = next_source_.get();
  VOXCAST_RETURN_IF_ERROR(source_);
  return (*source_)->prefetch_images(capture_time, frame_interval);
}

Result<RigImage> StageImageSource::read_image(ClusterTime capture_time) {
  VOXCAST_RETURN_IF_ERROR(source_);
  return (*source_)->read_image(capture_time);
}

}  // namespace voxcast
