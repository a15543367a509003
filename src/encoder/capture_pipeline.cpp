#include "encoder/capture_pipeline.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "codec/encoder/object_pool.h"
#include "encoder/bounded_queue_worker.h"
#include "encoder/capture_encoder.h"
#include "encoder/thread_priority.h"
#include "runtime/clock.h"
#include "runtime/media_priority.h"
#include "runtime/platform.h"
#include "runtime/thread_pool.h"

namespace voxcast {
namespace {

// The base layer of this many samples takes about half a millisecond, so that waking two threads
// would be much of its cost.
constexpr std::size_t max_inline_sample_count = 20'000;
constexpr std::size_t max_queued_frame_count = 8;
constexpr std::size_t max_queued_image_count = 16;

JobOptions choose_job_options(const CapturedFrame& frame, const FrameParameters& parameters) {
  std::size_t sample_count = 0;
  for (const RigImage& image : frame.images) sample_count += image.depths.size();
  // The frames behind a slow one are kept, so that the archive has no gap, unless overload has left
  // nothing else to omit.
  const bool is_starved = parameters.key_only && parameters.layer_limit == 1;
  return {.queue_capacity = is_starved ? 1 : max_queued_frame_count,
          .prefers_calling_thread = frame.is_subsampled && sample_count <= max_inline_sample_count};
}

// Moves the images of misaligned rigs to the end, and returns the others. If those are no majority,
// it returns all.
std::span<const RigImage> partition_aligned_images(CapturedFrame& frame) {
  std::size_t aligned_count = 0;
  for (std::size_t index = 0; index < frame.calibrations.size(); ++index) {
    if (frame.calibrations[index].correction.is_misaligned) continue;
    std::swap(frame.images[index], frame.images[aligned_count]);
    std::swap(frame.rig_names[index], frame.rig_names[aligned_count]);
    std::swap(frame.calibrations[index], frame.calibrations[aligned_count++]);
  }
  return std::span(frame.images)
      .first(2 * aligned_count > frame.images.size() ? aligned_count : frame.images.size());
}

ParallelFor make_parallel_for(ThreadPool& pool, MediaPriority priority) {
  return [&pool, priority](int task_count, const std::function<void(int)>& task) {
    pool.run_tasks(task_count, [&](int index) {
      apply_media_priority(priority);
      task(index);
    });
  };
}

}  // namespace

class CapturePipeline::Implementation {
 public:
  Implementation(const CapturePipelineOptions& options, LayerCallback emit_layer)
      : emit_layer_(std::move(emit_layer)),
        handle_fusion_(options.handle_fusion),
        base_threads_(std::min(options.thread_count, count_available_cores())),
        fine_threads_(std::min(options.thread_count, count_available_cores())),
        encoder_(options.stage, options.stream_id,
                 make_parallel_for(base_threads_, MediaPriority::BaseLayer)),
        fine_worker_(std::bind_front(&Implementation::encode_fine_layers, this)),
        base_worker_(std::bind_front(&Implementation::encode_base_layer, this)),
        fusion_worker_(std::bind_front(&Implementation::fuse_frame, this)),
        image_worker_(std::bind_front(&Implementation::bin_image, this)) {}

  void prepare_image(const RigImage& image) {
    if (is_fusing_) image_worker_.submit_job(image, {.queue_capacity = max_queued_image_count});
  }

  void submit_frame(CapturedFrame frame, const FrameParameters& parameters) {
    is_fusing_ = parameters.layer_limit > max_unfused_layer_count;
    image_worker_.drop_waiting_jobs();
    newest_capture_time_ = parameters.capture_time;
    const JobOptions options = choose_job_options(frame, parameters);
    const std::size_t dropped_count =
        fusion_worker_.submit_job({std::move(frame), parameters}, options);
    const std::lock_guard lock(mutex_);
    status_.dropped_frame_count += dropped_count;
  }

  CapturePipelineStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  CalibrationWorker& get_calibration_worker() { return calibration_worker_; }

  std::shared_ptr<const FusedFrame> get_preview_frame() const {
    const std::lock_guard lock(mutex_);
    if (!preview_frame_) return nullptr;
    // The result may outlive this object, so it shares the pool, which it releases last.
    struct Owner {
      std::shared_ptr<FramePool> pool;
      std::shared_ptr<const FusedFrame> frame;
    };
    return {std::make_shared<Owner>(frames_, preview_frame_), preview_frame_.get()};
  }

 private:
  using FramePool = codec::ObjectPool<FusedFrame>;

  struct FusionJob {
    CapturedFrame frame;
    FrameParameters parameters;
  };

  struct BaseJob {
    std::shared_ptr<const FusedFrame> frame;
    FrameParameters parameters;
    Duration prior_duration;  // Of the earlier steps.
  };

  struct FineJob {
    FineLayerJob encode_layers;
    ClusterTime capture_time;
    Duration prior_duration;
    bool is_tile = false;
  };

  void bin_image(RigImage image) {
    apply_media_priority(MediaPriority::BaseLayer);
    encoder_.prepare_image(std::move(image));
  }

  void fuse_frame(FusionJob job) {
    apply_media_priority(MediaPriority::BaseLayer);
    const TimePoint start_time = get_monotonic_time();
    const std::shared_ptr<FusedFrame> frame = frames_->acquire_object();
    *frame = encoder_.fuse_images(partition_aligned_images(job.frame), job.parameters,
                                  std::move(frame->voxels));
    handle_fusion_(job.parameters.capture_time);
    const std::size_t dropped_count =
        base_worker_.submit_job({frame, job.parameters, get_monotonic_time() - start_time},
                                choose_job_options(job.frame, job.parameters));
    calibration_worker_.offer_frame(std::move(job.frame));

    const std::lock_guard lock(mutex_);
    preview_frame_ = frame;
    status_.dropped_frame_count += dropped_count;
    status_.outside_sample_count += frame->outside_sample_count;
    status_.sample_count = frame->sample_count;
    status_.voxel_count = frame->voxels.size();
  }

  void encode_base_layer(const BaseJob& job) {
    apply_media_priority(MediaPriority::BaseLayer);
    const TimePoint start_time = get_monotonic_time();
    Result<FineLayerJob> result =
        encoder_.encode_base_layer(*job.frame, job.parameters, emit_layer_);
    const Duration duration = job.prior_duration + (get_monotonic_time() - start_time);
    const bool has_fine_layers = result && *result;
    if (has_fine_layers) {
      fine_worker_.submit_job({std::move(*result), job.parameters.capture_time, duration,
                               job.parameters.tile.has_value()},
                              {.queue_capacity = max_queued_frame_count});
    }
    const std::lock_guard lock(mutex_);
    status_.error = result ? "" : result.error().message;
    if (result && !has_fine_layers) count_encoded_frame(duration);
  }

  void encode_fine_layers(const FineJob& job) {
    // A tile's layer 0 is useless alone, so the next frame must not delay these layers.
    if (!job.is_tile) lower_thread_priority();
    apply_media_priority(MediaPriority::FineLayers);
    const TimePoint start_time = get_monotonic_time();
    if (newest_capture_time_.load() <= job.capture_time + max_fine_layer_lag)
      job.encode_layers(make_parallel_for(fine_threads_, MediaPriority::FineLayers), emit_layer_);
    const std::lock_guard lock(mutex_);
    count_encoded_frame(job.prior_duration + (get_monotonic_time() - start_time));
  }

  // Requires mutex_.
  void count_encoded_frame(Duration duration) {
    ++status_.encoded_frame_count;
    status_.encode_duration = duration;
  }

  LayerCallback emit_layer_;
  std::function<void(ClusterTime)> handle_fusion_;
  ThreadPool base_threads_, fine_threads_;
  CaptureEncoder encoder_;
  CalibrationWorker calibration_worker_;
  std::atomic<ClusterTime> newest_capture_time_;
  std::atomic<bool> is_fusing_ = false;  // The last frame had more than the unfused layers.
  std::shared_ptr<FramePool> frames_ = std::make_shared<FramePool>();

  mutable std::mutex mutex_;  // Guards the following two.
  CapturePipelineStatus status_;
  std::shared_ptr<const FusedFrame> preview_frame_;

  // Last, and in this order, so that each stops before what it uses is destroyed.
  BoundedQueueWorker<FineJob> fine_worker_;
  BoundedQueueWorker<BaseJob> base_worker_;
  BoundedQueueWorker<FusionJob> fusion_worker_;
  BoundedQueueWorker<RigImage> image_worker_;
};

CapturePipeline::CapturePipeline(CapturePipelineOptions options, LayerCallback emit_layer)
    : implementation_(std::make_unique<Implementation>(options, std::move(emit_layer))) {}
CapturePipeline::~CapturePipeline() = default;

void CapturePipeline::prepare_image(const RigImage& image) {
  implementation_->prepare_image(image);
}

void CapturePipeline::submit_frame(CapturedFrame frame, const FrameParameters& parameters) {
  implementation_->submit_frame(std::move(frame), parameters);
}

CapturePipelineStatus CapturePipeline::get_status() const { return implementation_->get_status(); }

CalibrationWorker& CapturePipeline::get_calibration_worker() {
  return implementation_->get_calibration_worker();
}

std::shared_ptr<const FusedFrame> CapturePipeline::get_preview_frame() const {
  return implementation_->get_preview_frame();
}

}  // namespace voxcast
