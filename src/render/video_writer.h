#pragma once

#include <memory>
#include <vector>

#include "core/time.h"
#include "render/camera_path.h"
#include "render/ffmpeg_process.h"
#include "render/stage_renderer.h"

namespace voxcast {

struct RenderOptions {
  VideoOptions video;
  PictureOptions picture;
  CameraPath camera_path;
};

struct RenderSummary {
  std::int64_t frame_count = 0;
  std::int64_t repeated_frame_count = 0;  // Of a live stage, for lack of time to draw them.
  int reconnection_count = 0;
};

// Draws frames and passes them to ffmpeg, on threads of its own. A file replaces an earlier one
// only in finish_video(). A stream is sent in real time, and reconnects once it has worked.
class VideoWriter {
 public:
  // With is_live, the previous picture is repeated instead of drawing a frame that has waited.
  static Result<std::unique_ptr<VideoWriter>> create(const RenderOptions& options, bool is_live);
  virtual ~VideoWriter() = default;

  // Blocks while the queue is full. cloud is null for an empty stage. Returns the frame's view.
  virtual Result<CameraView> add_frame(std::shared_ptr<const StageCloud> cloud,
                                       std::vector<float> samples) = 0;
  virtual Result<RenderSummary> finish_video() = 0;
};

// These return the start of a video's frame, and the index of its first sample in each channel.
inline Duration get_video_frame_time(std::int64_t frame_index, int frame_rate_hz) {
  return frame_index * Duration(1s) / frame_rate_hz;
}
std::int64_t get_video_sample_index(std::int64_t frame_index, int frame_rate_hz);

}  // namespace voxcast
