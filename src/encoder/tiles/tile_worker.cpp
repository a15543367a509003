#include "encoder/tiles/tile_worker.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "cluster/topology.h"
#include "encoder/capture_encoder.h"
#include "encoder/tiles/tiling_trigger.h"
#include "fusion/stage_grid.h"

namespace voxcast {
namespace {

static_assert(unbounded_tile_end == max_grid_extent && max_tile_id + 1 == max_tile_count);

constexpr int fusion_margin = 6;  // In voxels.
// A frame with fewer of the recent frames' images, as after a stall, would hide the base layer with
// an incomplete surface.
constexpr double min_image_fraction = 0.7;
// A longer interval between frames is an interruption.
constexpr Duration max_frame_gap = 250ms;
// A pipeline that just keeps up finishes a frame in each interval, however long its queue is. A
// part of a frame's wait therefore counts as work.
constexpr int wait_divisor = 4;
// In frame intervals: the age of the oldest unfinished frame above which the next one has the
// effort of reduced_level, which omits the finest voxels.
constexpr double max_pending_frame_count = 1.5;
constexpr int reduced_level = 2, last_fused_level = max_common_effort_level - 1;
// With this fraction of the cells that overloaded it, the encoder returns to its full effort.
constexpr double relieved_cell_fraction = 0.75;

}  // namespace

FloorArea compute_crop_area(const StageRecord& stage, const TileBox& box) {
  constexpr float infinity = std::numeric_limits<float>::infinity();
  const VoxelGrid grid = fusion::StageGrid(stage.volume_m, stage.voxel_size_m).grid;
  const double margin = (1 << compute_cell_level(stage)) + fusion_margin;
  FloorArea area;
  for (std::size_t axis = 0; axis < 2; ++axis) {
    const auto to_meters = [&](double voxels) {
      return static_cast<float>(grid.origin[2 * axis] + (voxels - 0.5) * grid.voxel_size);
    };
    area.min_m[axis] = box.min[axis] == 0 ? -infinity : to_meters(box.min[axis] - margin);
    area.max_m[axis] =
        box.end[axis] == unbounded_tile_end ? infinity : to_meters(box.end[axis] + margin);
  }
  return area;
}

TileWorker::TileWorker(TimePoint now, Transport& transport, const Timebase& timebase,
                       const Membership& membership, const NodeName& encoder, const TilePlan& plan,
                       const StagePipelineFactory& make_pipeline)
    : timebase_(timebase),
      encoder_(encoder),
      stage_(*find_stage(membership, plan.stage)),
      cell_level_(compute_cell_level(stage_)),
      tile_id_(plan.find_tile(encoder)->tile_id),
      pipeline_(make_pipeline(stage_)),
      rigs_(transport, timebase,
            {.stage = stage_.name,
             .frame_rate_hz = stage_.frame_rate_hz,
             .handle_frame = std::bind_front(&TileWorker::submit_frame, this),
             .handle_image = [this](const RigImage& image) {
               if (!image.depths.empty()) pipeline_->prepare_image(image);
             }}) {
  apply_plan(now, plan);
  rigs_.set_membership(now, membership);
}

void TileWorker::apply_plan(TimePoint now, const TilePlan& plan) {
  const TileAssignment* assignment = plan.find_tile(encoder_);
  PlannedTile& planned = planned_tiles_.emplace_back(plan.first_capture_time);
  if (assignment != nullptr && assignment->box) {
    // The planner may still have the cells of earlier settings.
    planned.box = assignment->box;
    for (auto* corner : {&planned.box->min, &planned.box->end}) {
      for (std::uint32_t& coordinate : *corner)
        coordinate = coordinate >> cell_level_ << cell_level_;
    }
  }
  if (assignment != nullptr) planned_level_ = assignment->min_effort_level;
  // The controller only ends fusion. Its backoffs would let a few stalls cost seconds of top
  // layers.
  effort_controller_.set_min_level(std::max(planned_level_, last_fused_level));
  // The plan that ends a failed trial is no trial itself.
  const bool is_on_trial = plan.is_trial || (is_on_trial_ && !plan.has_boxes());
  if (std::exchange(is_on_trial_, is_on_trial) && !is_on_trial) publishing_start_time_ = now;
  is_calibrating_ = !is_on_trial_ && assignment != nullptr && assignment == plan.find_first_box();
  if (planned_tiles_.size() > max_image_crop_count) planned_tiles_.pop_front();
  std::vector<ImageCrop> crops;
  for (const auto& [start_time, box] : planned_tiles_)
    crops.push_back({start_time, box ? compute_crop_area(stage_, *box) : FloorArea()});
  rigs_.set_crops(now, std::move(crops));
}

// A tile claims every voxel in its box. If a plan has reached only some rigs in time, the box is
// therefore the part that all images cover.
std::optional<Tile> TileWorker::find_tile(const CapturedFrame& frame) const {
  if (frame.crop_times.size() != frame.images.size()) return std::nullopt;
  Tile tile{.id = tile_id_, .plan_number = UINT64_MAX};
  for (const ClusterTime crop_time : frame.crop_times) {
    const auto planned = std::ranges::find(planned_tiles_, crop_time, &PlannedTile::start_time);
    if (planned == planned_tiles_.end() || !planned->box) return std::nullopt;
    tile.plan_number =
        std::min(tile.plan_number, TilePlan{.first_capture_time = crop_time}.get_number());
    for (int axis = 0; axis < 2; ++axis) {
      tile.min[axis] = std::max(tile.min[axis], static_cast<int>(planned->box->min[axis]));
      tile.end[axis] = std::min(tile.end[axis], static_cast<int>(planned->box->end[axis]));
      if (tile.min[axis] >= tile.end[axis]) return std::nullopt;
    }
  }
  return tile;
}

void TileWorker::submit_frame(TimePoint now, CapturedFrame frame) {
  image_count_ = frame.images.size();
  image_counts_.add_sample(image_count_);
  match_time_ = now;
  if (image_count_ < min_image_fraction * image_counts_.get_quantile(1)) return;
  const std::optional<Tile> tile = find_tile(frame);
  if (!tile) return;
  FrameParameters parameters =
      effort_controller_.start_frame(now, frame, max_layer_count, rigs_.get_socket_delay());
  parameters.tile = tile;
  int level = parameters.layer_limit == 1 ? no_detail_level : effort_controller_.get_level();
  if (level == last_fused_level) {
    // A queue would delay the whole frame for every viewer, so the frames behind it are cheaper.
    const bool is_late =
        to_seconds(effort_controller_.get_pipeline_delay(now)) * stage_.frame_rate_hz >
        max_pending_frame_count;
    level = std::clamp(planned_level_, is_late ? reduced_level : 0, last_fused_level);
    if (level < reduced_level) parameters.layer_limit = max_layer_count;
    if (level == reduced_level)
      parameters.layer_limit = max_coarse_layer_count - (cell_level_ > 4 ? 0 : 2);
    // Coarse fusion saves enough to afford the delta forms.
    parameters.key_only = level != 0 && (level != reduced_level || cell_level_ == 4);
  }
  std::erase_if(started_frames_, [&](const auto& entry) {
    return now - entry.second.start_time > 2 * max_frame_age;
  });
  TileBox& box = (started_frames_[frame.capture_time] = {now, level}).box;
  std::ranges::copy(tile->min, box.min.begin());
  std::ranges::copy(tile->end, box.end.begin());
  // Several encoders that correct the rigs from different parts of the stage would compete.
  for (ImageCalibration& calibration : frame.calibrations)
    calibration.is_comparable &= is_calibrating_;
  pipeline_->submit_frame(std::move(frame), parameters);
}

bool TileWorker::should_publish(const EncodedLayer& layer) const {
  if (layer.layer_index == 0) return !is_on_trial_;
  const auto entry = started_frames_.find(layer.frame_id.capture_time);
  return entry != started_frames_.end() && entry->second.is_published;
}

bool TileWorker::record_layer(TimePoint now, const EncodedLayer& layer) {
  effort_controller_.record_layer(now, layer, rigs_.get_socket_delay());
  rigs_.limit_images(now, effort_controller_.get_image_limits());
  const ClusterTime capture_time = layer.frame_id.capture_time;
  const auto entry = started_frames_.find(capture_time);
  if (entry == started_frames_.end()) return false;
  StartedFrame& frame = entry->second;
  if (layer.layer_index == 0) {
    frame.is_published = !is_on_trial_;
    frame.cell_count = layer.slices[0].point_count
                       << 2 * std::clamp(layer.role.node_level - cell_level_, 0, 4);
  }
  if (layer.layer_index + 1 < layer.layer_count) return false;

  // A frame without fusion passes the others.
  const TimePoint work_start_time = std::max(frame.start_time, fused_finish_time_);
  const Duration work_duration =
      now - work_start_time + (work_start_time - frame.start_time) / wait_divisor;
  const bool is_fused = frame.effort_level < max_common_effort_level;
  if (is_fused) fused_finish_time_ = now;
  if (!get_publishing_start_time(now)) publishing_start_time_ = now;
  finish_time_ = now;
  std::uint32_t point_count = 0;
  for (const EncodedSlice& slice : layer.slices) point_count += slice.point_count;
  last_frame_ = {.capture_time = capture_time,
                 .age = timebase_.get_cluster_time(now) - capture_time,
                 .duration = now - frame.start_time,
                 .full_work_duration =
                     is_fused ? from_seconds(to_seconds(work_duration) /
                                             get_relative_cost(frame.effort_level, cell_level_))
                              : 0us,
                 .cell_count = frame.cell_count,
                 .point_count = point_count,
                 .effort_level = static_cast<std::uint8_t>(frame.effort_level),
                 .is_complete = layer.layer_count == layer.full_layer_count,
                 .box = frame.box};
  restore_effort(frame.cell_count);
  started_frames_.erase(entry);
  return true;
}

// The controller's backoff assumes that the load stays the same, but the planner changes it.
void TileWorker::restore_effort(std::uint32_t cell_count) {
  if (cell_count < relieved_cell_fraction * overload_cell_count_)
    effort_controller_.restore_effort();
  overload_cell_count_ =
      effort_controller_.is_overloaded() ? std::max(overload_cell_count_, cell_count) : 0;
}

void TileWorker::update_rigs(TimePoint now) {
  if (is_calibrating_) rigs_.propose_corrections(now, pipeline_->get_proposed_corrections());
  effort_controller_.check_backlog(now, rigs_.get_socket_delay());
  rigs_.limit_images(now, effort_controller_.get_image_limits());
}

std::optional<TimePoint> TileWorker::get_publishing_start_time(TimePoint now) const {
  return now < finish_time_ + max_frame_gap ? std::optional(publishing_start_time_) : std::nullopt;
}

void TileWorker::describe_tile(TimePoint now, TileReport& report) const {
  report.tile_id = tile_id_;
  report.image_count = now < match_time_ + max_frame_gap ? image_count_ : 0;
  report.frame = last_frame_;
}

}  // namespace voxcast
