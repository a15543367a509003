#include "harness/loadtest/rig/capture_source.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include <fmt/core.h>
#include <tbb/parallel_for.h>
#include <tbb/parallel_for_each.h>

#include "harness/loadtest/harness_thread.h"
#include "harness/scenario/quality/content_catalog.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// Precomputing takes every frame with one remainder modulo phase_count at a time, in steps of the
// coprime phase_step, so the frames that are left for the run are evenly spread.
constexpr int phase_count = 32;
constexpr int phase_step = 13;
constexpr Duration render_lead_time = 500ms;
// An image rendered during the run is kept for this long after its capture, for a rig_delay.
constexpr Duration image_retention = 5s;

}  // namespace

Result<std::unique_ptr<CaptureSource>> CaptureSource::create(const Plan& plan,
                                                             ClusterTime min_timebase_start,
                                                             RigShare share) {
  if (share.count > plan.scale.rigs_per_stage) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("--rig-part-count {} exceeds rigs_per_stage {}", share.count,
                                  plan.scale.rigs_per_stage));
  }
  auto source = std::make_unique<CaptureSource>(plan);
  std::vector<SceneGenerator> scenes;
  for (const StagePlan& stage : plan.stages) scenes.emplace_back(stage.scene);
  source->rig_node_indices_ = plan.get_node_indices(Role::Rig);
  std::erase_if(source->rig_node_indices_, [&](int node_index) {
    return plan.nodes[node_index].role_index % share.count != share.index;
  });
  source->cameras_.resize(plan.nodes.size());
  tbb::parallel_for_each(source->rig_node_indices_, [&](int node_index) {
    const NodePlan& rig = plan.nodes[node_index];
    source->cameras_[node_index].emplace(scenes[rig.stage_index], rig.role_index,
                                         rig.camera_errors);
  });
  source->feeds_.resize(plan.nodes.size());
  source->is_precomputed_.resize(count_scene_frames(plan));

  const double frame_rate_hz = plan.scenario.capture.frame_rate_hz;
  double max_clock_drift_ppm = 0;
  for (const NodePlan& node : plan.nodes)
    max_clock_drift_ppm = std::max(max_clock_drift_ppm, std::abs(node.clock_drift_ppm));
  for (const int node_index : source->rig_node_indices_) {
    auto feed =
        RigFeed::create({.frame_rate_hz = frame_rate_hz,
                         .frame_count = std::llround(to_seconds(plan.duration) * frame_rate_hz),
                         .sensor_latency = plan.nodes[node_index].sensor_latency,
                         .clock_drift_ppm = plan.nodes[node_index].clock_drift_ppm,
                         .max_clock_drift_ppm = max_clock_drift_ppm,
                         .min_timebase_start = min_timebase_start});
    VOXCAST_RETURN_IF_ERROR(feed);
    for (std::int64_t frame_index = 0; RigFeedFrame & frame : (*feed)->get_frames()) {
      frame.image_index = get_scene_frame_index(plan, frame_index++);
    }
    source->feeds_[node_index] = std::move(*feed);
  }
  return source;
}

Status CaptureSource::precompute_images(std::uint64_t max_size, Duration timeout) {
  const TimePoint deadline = get_monotonic_time() + timeout;
  std::vector<int> order;
  for (int step = 0; step < phase_count; ++step) {
    for (int index = step * phase_step % phase_count; index < std::ssize(is_precomputed_);
         index += phase_count) {
      order.push_back(index);
    }
  }
  constexpr std::size_t batch_frame_count = 32;
  std::uint64_t total_size = 0;
  for (std::span<const int> remaining = order;
       !remaining.empty() && total_size < max_size && get_monotonic_time() < deadline;) {
    const std::span<const int> batch =
        remaining.first(std::min(batch_frame_count, remaining.size()));
    const Result<std::uint64_t> size = render_frames(batch);
    VOXCAST_RETURN_IF_ERROR(size);
    total_size += *size;
    for (const int index : batch) is_precomputed_[index] = true;
    remaining = remaining.subspan(batch.size());
  }
  return {};
}

void CaptureSource::start_capture(TimePoint time_zero) {
  for (const int node_index : rig_node_indices_)
    get_feed(node_index).get_control().time_zero = time_zero;
  render_thread_ = std::jthread(
      [=, this](const std::stop_token& stop_token) { render_during_run(stop_token, time_zero); });
}

double CaptureSource::get_precomputed_fraction() const {
  return static_cast<double>(std::ranges::count(is_precomputed_, true)) / is_precomputed_.size();
}

Result<std::uint64_t> CaptureSource::render_frames(std::span<const int> scene_frame_indices) {
  const std::size_t rig_count = rig_node_indices_.size();
  std::vector<Status> statuses(scene_frame_indices.size() * rig_count);
  std::atomic<std::uint64_t> total_size = 0;
  tbb::parallel_for(std::size_t{0}, statuses.size(), [&](std::size_t task_index) {
    const int frame_index = scene_frame_indices[task_index / rig_count];
    const int node_index = rig_node_indices_[task_index % rig_count];
    const double time_s = frame_index / plan_.scenario.capture.frame_rate_hz;
    Bytes image;
    serialize_rig_image(cameras_[node_index]->capture_image(time_s), image);
    total_size += image.size();
    statuses[task_index] = get_feed(node_index).write_image(frame_index, image);
  });
  for (const Status& status : statuses) VOXCAST_RETURN_IF_ERROR(status);
  return total_size.load();
}

void CaptureSource::render_during_run(const std::stop_token& stop_token, TimePoint time_zero) {
  const std::span<const RigFeedFrame> frames = get_feed(rig_node_indices_.front()).get_frames();
  std::deque<std::pair<TimePoint, int>> retained_images;
  for (std::size_t index = 0; index < frames.size() && !stop_token.stop_requested(); ++index) {
    const int image_index = frames[index].image_index;
    if (is_precomputed_[image_index]) continue;
    const TimePoint capture_time =
        time_zero + from_seconds(index / plan_.scenario.capture.frame_rate_hz);
    sleep_until(capture_time - render_lead_time);
    for (; !retained_images.empty() && retained_images.front().first < get_monotonic_time();
         retained_images.pop_front()) {
      for (const int node_index : rig_node_indices_)
        get_feed(node_index).remove_image(retained_images.front().second);
    }
    if (!render_frames({&image_index, 1}) || get_monotonic_time() > capture_time) ++underrun_count_;
    std::erase_if(retained_images, [&](const auto& image) { return image.second == image_index; });
    retained_images.emplace_back(capture_time + image_retention, image_index);
  }
}

}  // namespace voxcast
