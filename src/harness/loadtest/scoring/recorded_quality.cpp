#include "harness/loadtest/scoring/recorded_quality.h"

#include <cmath>

#include <tbb/concurrent_vector.h>
#include <tbb/parallel_for_each.h>

#include "harness/scenario/metrics/histogram.h"
#include "harness/scenario/quality/capture_reference.h"
#include "harness/scenario/quality/view/view_samples.h"
#include "harness/scenario/record/prior_frames.h"

namespace voxcast {
namespace {

using MatchedFrame = RecordedQuality::MatchedFrame;
using FrameSet = std::vector<MatchedFrame*>;

// Screening compares a frame's base layer with a capture of this many samples.
constexpr int screening_sample_count = 12'000;
// Frames whose values differ by these ratios, in either direction, are measured apart.
constexpr double point_count_class_ratio = 1.5;
constexpr double screening_error_class_ratio = 1.15;

long get_ratio_class(double value, double reference, double class_ratio) {
  return std::lround(std::log((value + 1) / (reference + 1)) / std::log(class_ratio));
}

Status run_in_parallel(auto& items, const auto& run_item) {
  tbb::concurrent_vector<Status> statuses;
  tbb::parallel_for_each(items, [&](auto& item) { statuses.push_back(run_item(item)); });
  for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
  return {};
}

class FrameSetMeasurer {
 public:
  FrameSetMeasurer(const Plan& plan, const StreamRecording& recording,
                   const RigDeliveries& deliveries)
      : plan_(plan), recording_(recording), deliveries_(deliveries) {
    for (const StagePlan& stage : plan.stages) {
      scenes_.emplace_back(stage.scene);
      SceneDescription sparse_scene = stage.scene;
      sparse_scene.points_per_frame =
          std::min(sparse_scene.points_per_frame, screening_sample_count);
      sparse_scenes_.emplace_back(sparse_scene);
    }
  }

  // frames belong to group, and to one stream and cycle. Either all of them have tiles, or none.
  Status measure_frames(const ContentCatalog::FrameGroup& group, const FrameSet& frames) const {
    VOXCAST_RETURN_IF_ERROR(
        run_in_parallel(frames, [&](MatchedFrame* frame) { return screen_frame(*frame); }));
    std::vector<double> errors_mm;
    for (const MatchedFrame* frame : frames) errors_mm.push_back(frame->screening_error_mm);
    const double median_error_mm = compute_median(std::move(errors_mm));

    std::map<std::tuple<int, int, float, long, long, long>, FrameSet> similar_frames;
    const FrameLayers& expected = group.sample->layers;
    for (MatchedFrame* frame : frames) {
      const RecordedFrame& recorded = *frame->recorded;
      const int top_layer = std::min<int>(recorded.layer_count, expected.size()) - 1;
      similar_frames[{recorded.layer_count, recorded.full_layer_count, recorded.base_voxel_size,
                      get_ratio_class(recorded.base_point_count, count_layer_points(*expected[0]),
                                      point_count_class_ratio),
                      get_ratio_class(recorded.top_point_count,
                                      count_layer_points(*expected[top_layer]),
                                      point_count_class_ratio),
                      get_ratio_class(frame->screening_error_mm, median_error_mm,
                                      screening_error_class_ratio)}]
          .push_back(frame);
    }
    return run_in_parallel(similar_frames, [&](const auto& entry) {
      return share_measurement(group.key.frame_index, entry.second);
    });
  }

 private:
  int get_scene_index(const MatchedFrame& frame) const {
    return get_scene_frame_index(plan_, frame.capture->frame_index);
  }

  template <auto measure = measure_frame>
  auto measure_layers(const MatchedFrame& frame, int layer_count, const SceneGenerator& scene) const
      -> decltype(measure({}, scene, 0, {})) {
    const Result<FrameLayers> layers = recording_.read_layers(*frame.recorded);
    VOXCAST_RETURN_IF_ERROR(layers);
    return measure(
        std::span(*layers).first(layer_count), scene,
        get_scene_index(frame) / plan_.scenario.capture.frame_rate_hz,
        deliveries_.list_on_time_rigs(plan_, frame.stage_index, frame.capture->frame_index));
  }

  Result<TiledCapture> read_capture(const MatchedFrame& frame,
                                    std::span<const RecordedFrame* const> tiles) const {
    Result<FrameLayers> layers = recording_.read_layers(*frame.recorded);
    VOXCAST_RETURN_IF_ERROR(layers);
    TiledCapture capture{
        .base_layers = std::move(*layers),
        .scene_time_s = get_scene_index(frame) / plan_.scenario.capture.frame_rate_hz,
        .rig_indices =
            deliveries_.list_on_time_rigs(plan_, frame.stage_index, frame.capture->frame_index)};
    for (const RecordedFrame* tile : tiles) {
      layers = recording_.read_layers(*tile);
      VOXCAST_RETURN_IF_ERROR(layers);
      capture.tiles.push_back(std::move(*layers));
    }
    return capture;
  }

  Result<TileMeasurement> measure_tiles(const MatchedFrame& frame,
                                        std::span<const RecordedFrame* const> tiles) const {
    const Result<TiledCapture> capture = read_capture(frame, tiles);
    VOXCAST_RETURN_IF_ERROR(capture);
    return TileMeasurement::create(*capture, scenes_[frame.stage_index]);
  }

  // Measures the first of frames, and from the others the largest tile of each kind that it lacks.
  Status share_tile_measurement(const FrameSet& frames) const {
    Result<TileMeasurement> measurement =
        measure_tiles(*frames.front(), frames.front()->recorded->tiles);
    VOXCAST_RETURN_IF_ERROR(measurement);
    std::map<TileKind, std::pair<const MatchedFrame*, const RecordedFrame*>> largest_tiles;
    for (const MatchedFrame* frame : frames) {
      for (const RecordedFrame* tile : frame->recorded->tiles) {
        if (measurement->has_kind(tile->tile->kind) || measurement->is_vacant(*tile->tile))
          continue;
        auto& largest = largest_tiles.try_emplace(tile->tile->kind, frame, tile).first->second;
        if (tile->tile->area_m2 > largest.second->tile->area_m2) largest = {frame, tile};
      }
    }
    for (const auto& [kind, largest] : largest_tiles) {
      const Result<TileMeasurement> other = measure_tiles(*largest.first, {&largest.second, 1});
      VOXCAST_RETURN_IF_ERROR(other);
      measurement->add_kinds(*other);
    }
    const auto shared = std::make_shared<const TileMeasurement>(std::move(*measurement));
    for (MatchedFrame* frame : frames) {
      frame->tile_measurement = shared;
      std::vector<const TileLayout*> layouts;
      for (const RecordedFrame* tile : frame->recorded->tiles) layouts.push_back(&*tile->tile);
      frame->tile_patches = shared->assign_patches(layouts);
    }
    return {};
  }

  Status screen_frame(MatchedFrame& frame) const {
    if (frame.recorded->is_tiled()) {
      const Result<TiledCapture> capture = read_capture(frame, frame.recorded->tiles);
      VOXCAST_RETURN_IF_ERROR(capture);
      const Result<double> error_mm =
          screen_tiled_frame(*capture, sparse_scenes_[frame.stage_index]);
      VOXCAST_RETURN_IF_ERROR(error_mm);
      frame.screening_error_mm = *error_mm;
      return {};
    }
    const Result<FrameMeasurement> measurement =
        measure_layers(frame, 1, sparse_scenes_[frame.stage_index]);
    VOXCAST_RETURN_IF_ERROR(measurement);
    frame.screening_error_mm = measurement->prefix_qualities.front().geometry_error_mm;
    return {};
  }

  // Measures the frame nearest to preferred_scene_index. If that is the catalog's sample, the
  // deficit compares two encodings of the same capture.
  Status share_measurement(int preferred_scene_index, FrameSet frames) const {
    std::ranges::stable_sort(frames, {}, [&](const MatchedFrame* candidate) {
      return std::abs(get_scene_index(*candidate) - preferred_scene_index);
    });
    const MatchedFrame& frame = *frames.front();
    if (frame.recorded->is_tiled()) return share_tile_measurement(frames);
    Result<FrameMeasurement> measurement =
        measure_layers(frame, frame.recorded->layer_count, scenes_[frame.stage_index]);
    VOXCAST_RETURN_IF_ERROR(measurement);
    const auto shared_measurement =
        std::make_shared<const FrameMeasurement>(std::move(*measurement));
    for (MatchedFrame* member : frames) member->measurement = shared_measurement;
    if (!plan_.scenario.has_views()) return {};

    Result<ViewMeasurement> view_measurement = measure_layers<measure_view_errors>(
        frame, frame.recorded->layer_count, scenes_[frame.stage_index]);
    VOXCAST_RETURN_IF_ERROR(view_measurement);
    const auto shared_view = std::make_shared<const ViewMeasurement>(std::move(*view_measurement));
    for (MatchedFrame* member : frames) {
      member->view_measurement = shared_view;
      member->patch_slices = shared_view->assign_slices(member->recorded->slice_layout);
    }
    return {};
  }

  const Plan& plan_;
  const StreamRecording& recording_;
  const RigDeliveries& deliveries_;
  std::vector<SceneGenerator> scenes_;
  std::vector<SceneGenerator> sparse_scenes_;
};

}  // namespace

Result<RecordedQuality> RecordedQuality::create(const Plan& plan, const RunRecord& record,
                                                const ContentCatalog& catalog,
                                                const StreamRecording& recording,
                                                const RigDeliveries& deliveries) {
  RecordedQuality quality(catalog, recording, ChecksumVerifier(recording, record.viewers));
  quality.match_displayed_frames(plan, record, recording);
  std::map<std::tuple<const ContentCatalog::FrameGroup*, std::int64_t, StreamId, bool>, FrameSet>
      sets;
  for (auto& [frame_id, frame] : quality.frames_) {
    const std::int64_t frame_index = frame.capture->frame_index;
    sets[{&catalog.get_group(frame.stage_index, frame_index),
          frame_index / count_scene_frames(plan), frame_id.stream_id, frame.recorded->is_tiled()}]
        .push_back(&frame);
  }
  const FrameSetMeasurer measurer(plan, recording, deliveries);
  VOXCAST_RETURN_IF_ERROR(run_in_parallel(sets, [&](const auto& entry) {
    return measurer.measure_frames(*std::get<0>(entry.first), entry.second);
  }));
  return quality;
}

void RecordedQuality::match_displayed_frames(const Plan& plan, const RunRecord& record,
                                             const StreamRecording& recording) {
  const Duration frame_interval = from_seconds(1 / plan.scenario.capture.frame_rate_hz);
  double displayed_count = 0, unrecorded_count = 0;
  for (const ViewerRecord& viewer : record.viewers) {
    for (const DisplayRecord& frame : viewer.frames.decode_records()) {
      const RecordedFrame* recorded = recording.find_frame(frame.frame_id);
      const FrameId frame_id = get_original_frame_id(frame.frame_id);
      ++displayed_count;
      unrecorded_count += !recording.has_layers_of(frame);
      if (!recorded || frame.stage_index >= std::ssize(record.captures) ||
          frames_.contains(frame_id) || recorded->stage != plan.stages[frame.stage_index].name)
        continue;
      if (const CaptureRecord* capture = find_frame_capture(
              record.captures[frame.stage_index], frame_id, frame_interval, frame_interval)) {
        frames_[frame_id] = {recorded, capture, frame.stage_index};
      }
    }
  }
  unrecorded_fraction_ = unrecorded_count / std::max(displayed_count, 1.0);
}

const MatchedFrame* RecordedQuality::find_match(const DisplayRecord& frame) const {
  const auto match = frames_.find(get_original_frame_id(frame.frame_id));
  if (match == frames_.end() || match->second.stage_index != frame.stage_index) return nullptr;
  // Points whose checksum cannot be verified may be any points.
  if (frame.checksum && !recording_.has_layers_of(frame)) return nullptr;
  return &match->second;
}

std::vector<DisplayedTile> RecordedQuality::match_tiles(const MatchedFrame& match,
                                                        const DisplayRecord& frame) const {
  std::vector<DisplayedTile> tiles;
  const std::vector<const RecordedFrame*>& recorded = match.recorded->tiles;
  for (const DecodedTile& tile : frame.tiles) {
    const auto entry = std::ranges::find(recorded, recording_.find_frame(tile.frame_id));
    if (entry != recorded.end())
      tiles.push_back({&match.tile_patches[entry - recorded.begin()], &tile});
  }
  return tiles;
}

FrameQuality RecordedQuality::score_frame(const CaptureRecord& /*capture*/,
                                          const DisplayRecord& frame) const {
  const MatchedFrame* match = find_match(frame);
  if (!match) return unmatched_frame_quality;
  if (match->tile_measurement)
    return match->tile_measurement->get_quality(match_tiles(*match, frame),
                                                frame.upsampling_depths[0]);
  return match->measurement->get_quality(frame.slices, match->recorded->slice_layout,
                                         frame.upsampled_percent);
}

DisplayedErrors RecordedQuality::get_displayed_errors(const CaptureRecord& capture,
                                                      const DisplayRecord& frame) const {
  const MatchedFrame* match = find_match(frame);
  if (!match)
    return DisplayedErrors(get_view_reference(frame.stage_index, capture).get_measurement());
  if (match->tile_measurement)
    return match->tile_measurement->get_displayed_errors(match_tiles(*match, frame),
                                                         frame.upsampling_depths[0]);
  DisplayedErrors errors(*match->view_measurement, match->patch_slices);
  errors.set_slices(frame, match->recorded->slice_layout);
  return errors;
}

std::optional<double> RecordedQuality::get_particle_recall(
    std::span<const Interval> intervals) const {
  ParticleRecall recall;
  for (const auto& [frame_id, frame] : frames_) {
    for (const Interval& interval : intervals) {
      if (interval.contains(frame.capture->time))
        recall.add_frame(frame.tile_measurement ? frame.tile_measurement->get_particles()
                                                : *frame.measurement);
    }
  }
  return recall.get_fraction();
}

}  // namespace voxcast
