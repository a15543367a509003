#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/membership.h"
#include "codec/frame_encoder.h"
#include "encoder/calibration_worker.h"
#include "fusion/frame_fuser.h"
#include "rig/captured_frame.h"

namespace voxcast {

struct CapturePipelineOptions {
  StageRecord stage;
  StreamId stream_id = 0;
  int thread_count = 8;  // For one step. At most the number of cores is used.
  // Runs as emit_layer does, when the images of a frame have been fused.
  std::function<void(ClusterTime capture_time)> handle_fusion = [](ClusterTime) {};
};

struct CapturePipelineStatus {
  std::uint64_t encoded_frame_count = 0;
  std::uint64_t dropped_frame_count = 0;   // Replaced by a newer frame before encoding started.
  std::uint64_t outside_sample_count = 0;  // Dropped for lying outside the volume, in all frames.
  std::size_t sample_count = 0;            // Of the last frame, as are the next two.
  std::size_t voxel_count = 0;
  Duration encode_duration{};
  std::string error;  // Of the last frame; empty on success.
};

// Runs one stage's CaptureEncoder in three steps that work on different frames at once: fusion, the
// base layer, and the fine layers. The last has threads of its own at a lower priority, and may lag
// by several frames. Only a small subsampled frame is encoded within submit_frame(). Every method
// is thread-safe.
class CapturePipeline {
 public:
  // emit_layer runs on pipeline threads, possibly on two at once, or within
  // submit_frame(). It never runs after the destructor has returned.
  CapturePipeline(CapturePipelineOptions options, LayerCallback emit_layer);
  ~CapturePipeline();

  // Starts to fuse an image whose frame is not complete yet, if the pipeline has time for that.
  void prepare_image(const RigImage& image);
  // With parameters.key_only, a frame for only the base layer replaces any that is waiting. Fine
  // layers that have not started within max_fine_layer_lag are never emitted.
  void submit_frame(CapturedFrame frame, const FrameParameters& parameters);

  CapturePipelineStatus get_status() const;
  CalibrationWorker& get_calibration_worker();
  // Returns the frame fused last, or null before the first. For a picture:
  // encode_png(render_points(get_fused_points(*frame))).
  std::shared_ptr<const FusedFrame> get_preview_frame() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace voxcast
