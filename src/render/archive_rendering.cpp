#include "render/archive_rendering.h"

#include <algorithm>
#include <functional>

#include "archive/tiled_frame.h"
#include "codec/frame_decoder.h"
#include "render/video_timeline.h"
#include "replay/segment_audio_decoder.h"
#include "runtime/platform.h"
#include "runtime/thread_pool.h"

namespace voxcast {
namespace {

class SegmentRenderer {
 public:
  SegmentRenderer(ReplayRange range, VideoTimeline& timeline)
      : range_(std::move(range)), timeline_(timeline) {}

  Status add_segment(const Segment& segment) {
    const ClusterTime start_time = get_interval_start(segment.key.interval_index);
    for (int slot = 0; slot < audio_slots_per_segment; ++slot) {
      const ClusterTime time = start_time + slot * audio_packet_duration;
      AudioBlock block;
      if (audio_decoder_.decode_block(segment, time, block) && !segment.is_off_air(time) &&
          time < range_.end_time)
        timeline_.add_sound(time, block);
    }
    const auto is_selected = [&](const TiledFrame& frame) {
      const ClusterTime time = get_capture_time(frame.layers);
      return range_.contains_time(time) && !segment.is_off_air(time);
    };
    const std::vector<TiledFrame> frames = join_tiles(segment);
    // The frames before a selected one are its references.
    const auto end = std::find_if(frames.rbegin(), frames.rend(), is_selected).base();
    for (auto frame = frames.begin(); frame != end; ++frame) {
      const auto cloud = std::make_shared<StageCloud>();
      const FrameUnits units = make_frame_units(*frame, Form::Delta);
      VOXCAST_RETURN_IF_ERROR(decoder_.decode(units, cloud->points, executor_));
      if (!is_selected(*frame)) {
        VOXCAST_RETURN_IF_ERROR(timeline_.end_scene());
        continue;
      }
      const Result<VoxelGrid> grid = read_voxel_grid(units.units.front().payload);
      VOXCAST_RETURN_IF_ERROR(grid);
      cloud->voxel_size_m = static_cast<float>(grid->voxel_size);
      VOXCAST_RETURN_IF_ERROR(timeline_.add_frame(get_capture_time(frame->layers), cloud,
                                                  start_time + segment_duration));
    }
    if (frames.empty() || end == frames.end()) return {};
    return timeline_.end_scene();
  }

 private:
  ReplayRange range_;
  VideoTimeline& timeline_;
  SegmentAudioDecoder audio_decoder_;
  FrameDecoder decoder_;
  const int thread_count_ = std::clamp(count_available_cores() / 2, 1, max_decode_thread_count);
  ThreadPool pool_{thread_count_};
  Executor executor_{thread_count_, std::bind_front(&ThreadPool::run_tasks, &pool_)};
};

}  // namespace

Result<RenderSummary> render_archive(ArchiveReader& reader, const ReplayRange& range,
                                     ExportOptions selection, const RenderOptions& options) {
  const auto writer = VideoWriter::create(options, /*is_live=*/false);
  VOXCAST_RETURN_IF_ERROR(writer);
  VideoTimeline timeline(**writer, options.video.frame_rate_hz);
  SegmentRenderer renderer(range, timeline);
  selection.format = ExportFormat::Segments;
  selection.consume_segment = std::bind_front(&SegmentRenderer::add_segment, &renderer);
  VOXCAST_RETURN_IF_ERROR(export_range(reader, range, selection));
  VOXCAST_RETURN_IF_ERROR(timeline.end_scene());
  return (*writer)->finish_video();
}

}  // namespace voxcast
