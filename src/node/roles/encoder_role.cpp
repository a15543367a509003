#include <atomic>
#include <utility>

#include "control/json_types.h"
#include "encoder/capture_pipeline.h"
#include "encoder/encoder_node.h"
#include "encoder/heap_reserve.h"
#include "formats/point_renderer.h"
#include "node/roles/roles.h"
#include "node/roles/threaded_spool.h"
#include "node/roles/tile_status_json.h"
#include "node/stage_rate_meter.h"
#include "runtime/clock.h"
#include "runtime/platform.h"
#include "runtime/resource_meter.h"
#include "timing/frame_sampling.h"

namespace voxcast {
namespace {

using Json = nlohmann::json;

class ThreadedStagePipeline : public StagePipeline {
 public:
  ThreadedStagePipeline(std::shared_ptr<CapturePipeline> pipeline, int cell_level)
      : pipeline_(std::move(pipeline)), cell_level_(cell_level) {}

  void prepare_image(const RigImage& image) override { pipeline_->prepare_image(image); }
  void submit_frame(CapturedFrame frame, const FrameParameters& parameters) override {
    pipeline_->submit_frame(std::move(frame), parameters);
  }
  std::map<NodeName, RigCorrection> get_proposed_corrections() const override {
    std::map<NodeName, RigCorrection> corrections;
    for (const auto& [name, rig] : pipeline_->get_calibration_worker().get_status().rigs)
      corrections[name] = rig.correction;
    return corrections;
  }
  std::vector<FloorCell> list_cells() override {
    const std::shared_ptr<const FusedFrame> frame = pipeline_->get_preview_frame();
    return frame ? list_floor_cells(frame->voxels, cell_level_) : std::vector<FloorCell>();
  }

 private:
  std::shared_ptr<CapturePipeline> pipeline_;
  int cell_level_;
};

std::string_view describe_rig_health(const RigStatus& rig, RigDefect defect) {
  // The calibration gets no new images of a dead or unsynchronized rig.
  if (defect == RigDefect::None || rig.health == RigHealth::Dead ||
      rig.health == RigHealth::Unsynchronized)
    return get_rig_health_name(rig.health);
  return defect == RigDefect::Empty ? "empty" : get_rig_health_name(RigHealth::Misaligned);
}

Json describe_rigs(const std::vector<RigStatus>& statuses, CalibrationStatus calibration) {
  Json rigs = Json::array();
  for (const RigStatus& rig : statuses) {
    const std::string_view health = describe_rig_health(rig, calibration.rigs[rig.name].defect);
    rigs.push_back({{"name", rig.name},
                    {"health", health},
                    {"is_healthy", health == get_rig_health_name(RigHealth::Healthy)},
                    {"latency_seconds", to_seconds(rig.latency)},
                    {"late_images_total", rig.late_image_count},
                    {"correction_version", rig.correction.version}});
    if (const auto distance_m = calibration.rigs[rig.name].surface_distance_m)
      rigs.back()["surface_distance_meters"] = *distance_m;
  }
  return rigs;
}

Json describe_encoder_stage(const EncoderStageStatus& stage, const CapturePipelineStatus& pipeline,
                            const CalibrationStatus& calibration) {
  Json description = {
      {"name", stage.name},
      {"state", stage.state.state},
      {"is_primary", stage.layer_limit > 1},
      {"is_streaming", stage.is_streaming},
      {"is_live", stage.state.state == StageState::Live},
      {"subscriber_count", stage.subscribers.size()},
      {"rigs", describe_rigs(stage.rigs, calibration)},
      {"is_calibrating", calibration.is_converging},
      {"error", pipeline.error},
      {"sample_count", pipeline.sample_count},
      {"sample_limit",
       stage.max_sample_count == unlimited_sample_count ? 0 : stage.max_sample_count},
      {"point_count", pipeline.voxel_count},
      {"frame_age_seconds", to_seconds(stage.frame_age)},
      {"encode_seconds", to_seconds(pipeline.encode_duration)},
      {"frames_total", stage.frame_count},
      {"dropped_frames_total", pipeline.dropped_frame_count},
      {"reduced_frames_total", stage.reduced_frame_count},
      {"outside_samples_total", pipeline.outside_sample_count}};
  if (stage.tiles) description.update(describe_tiled_stage(*stage.tiles));
  return description;
}

HttpResponse render_preview(const FusedFrame& frame) {
  const Result<Bytes> png =
      encode_png(render_points(get_fused_points(frame), {.width = 400, .height = 300}));
  return png ? HttpResponse{.content_type = "image/png", .body = std::string(as_string_view(*png))}
             : make_http_response(png.error());
}

StandbyLayers parse_standby_layers(std::string_view name) {
  if (name == "all") return StandbyLayers::All;
  return name == "base" ? StandbyLayers::Base : StandbyLayers::Auto;
}

// Above this, a stage is large: it needs threads that read its rigs. Idle threads cost a starved
// encoder much, so a small stage has none (journal/rig-reading.md).
constexpr int max_small_stage_rig_count = 12;

// Fusing and encoding these takes a core 50 to 100 ms.
constexpr std::size_t max_fused_samples_per_thread = 500'000;

int count_rigs(const Membership& membership, const StageName& stage) {
  return static_cast<int>(std::ranges::count_if(membership.nodes, [&](const NodeRecord& node) {
    return node.role == Role::Rig && node.stage == stage && node.has_images;
  }));
}

int count_rig_threads(const Membership& membership, const StageName& stage, int max_core_count) {
  constexpr int rigs_per_thread = 6;
  const int rig_count = count_rigs(membership, stage);
  if (rig_count <= max_small_stage_rig_count) return 0;
  return std::min(rig_count / rigs_per_thread,
                  std::min(max_core_count, count_available_cores()) / 2);
}

// Returns the size of the heap that encoding stage may need on this machine.
std::size_t compute_heap_reserve(const Membership& membership, const StageName& stage) {
  constexpr std::size_t mebibyte = 1 << 20;
  constexpr std::size_t min_size = 112 * mebibyte;   // Three performers at 4 mm.
  constexpr std::size_t tile_size = 704 * mebibyte;  // A tile at 2 mm, with a backlog.
  constexpr std::size_t max_size = 1536 * mebibyte;
  constexpr int min_large_core_count = 16;
  const int rig_count = count_rigs(membership, stage);
  const bool is_large_stage = rig_count > max_small_stage_rig_count;
  // A machine with few cores runs only a tile of a large stage.
  if (count_available_cores() < min_large_core_count) return is_large_stage ? tile_size : min_size;
  // The buffers of many threads, for a scene that fills the rigs' images.
  return std::clamp((is_large_stage ? 56 : 32) * mebibyte * rig_count, min_size, max_size);
}

std::size_t compute_heap_reserve(const Membership& membership) {
  std::size_t size = compute_heap_reserve(membership, {});
  for (const StageRecord& stage : membership.stages)
    size = std::max(size, compute_heap_reserve(membership, stage.name));
  return size;
}

// All layers of a stage can take a third of a machine, which may also run the stage's other
// encoder.
bool is_machine_busy(const ResourceUse& period) {
  return 2 * (period.machine_idle_time + period.machine_disk_wait_time) < period.get_machine_time();
}

class EncoderRole {
 public:
  explicit EncoderRole(RoleHost& host)
      : host_(host),
        process_(host.get_process()),
        spool_(process_, {.max_duration = process_.get_node().encoder.spool_duration_s * 1s}),
        node_(
            process_.get_network(),
            {
                .name = process_.get_node().name,
                .spare_stage_count =
                    static_cast<std::size_t>(process_.get_node().encoder.spare_stage_count),
                .timebase = host.get_timebase_options(),
                .spool = &spool_,
                .standby_layers = parse_standby_layers(process_.get_node().encoder.standby_layers),
                .max_fused_sample_count =
                    max_fused_samples_per_thread *
                    std::min(process_.get_node().encoder.thread_count, count_available_cores()),
            },
            [this](const StageRecord& stage) { return make_pipeline(stage); }) {}

  void run_node() {
    background_worker_.post_job(
        [this, reserve = reserve_heap(compute_heap_reserve(host_.get_membership()))] {
          prefault_heap(reserve);
          is_heap_resident_ = true;
        });
    node_.set_busy(true);
    add_machine_times(machine_totals_);
    process_.get_loop().start_periodic_timer(1s, [this](TimePoint) { update_busy_state(); });
    process_.get_network().add_route(
        preview_route, {Role::Operator},
        [this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
          serve_preview(request.body, respond);
        });
    process_.get_network().add_route(
        calibration_route, {Role::Operator},
        [this](TimePoint, const HttpRequest& request, const HttpResponder& respond) {
          if (const auto pipeline = find_pipeline(request.body))
            pipeline->get_calibration_worker().restart_calibration();
          respond({});
        });
    process_.get_timing_route().set_frame_source(node_.get_timing_log(), node_.get_timebase());
    host_.run_role(node_, [this](TimePoint) { return describe_node(); });
  }

 private:
  void update_busy_state() {
    ResourceUse totals;
    add_machine_times(totals);
    const ResourceUse period = totals - std::exchange(machine_totals_, totals);
    // One idle second may lie between two busy ones.
    const bool was_machine_busy = std::exchange(was_machine_busy_, is_machine_busy(period));
    node_.set_busy(!is_heap_resident_ || was_machine_busy || was_machine_busy_);
  }

  std::unique_ptr<StagePipeline> make_pipeline(const StageRecord& stage) {
    process_.get_network().reserve_rig_threads(count_rig_threads(
        host_.get_membership(), stage.name, process_.get_node().encoder.thread_count));
    const auto emit_layer = [this, name = stage.name](const SharedLayer& layer) {
      process_.get_loop().post([this, name, layer](TimePoint now) {
        node_.publish_layer(now, name, layer);
        rate_meter_.add_layer(now, name, layer);
      });
    };
    const auto handle_fusion = [this, name = stage.name](ClusterTime capture_time) {
      if (!is_frame_timed(capture_time)) return;
      process_.get_loop().post([this, name, capture_time, time = get_monotonic_time()](TimePoint) {
        node_.record_fusion(time, name, capture_time);
      });
    };
    const auto pipeline = std::make_shared<CapturePipeline>(
        CapturePipelineOptions{stage, generate_run_seed(), process_.get_node().encoder.thread_count,
                               handle_fusion},
        emit_layer);
    pipelines_[stage.name] = pipeline;
    return std::make_unique<ThreadedStagePipeline>(pipeline, compute_cell_level(stage));
  }

  std::shared_ptr<CapturePipeline> find_pipeline(const StageName& name) const {
    return pipelines_.contains(name) ? pipelines_.at(name).lock() : nullptr;
  }

  Json describe_node() const {
    const EncoderNodeStatus status = node_.get_status();
    Json stages = Json::array();
    for (const EncoderStageStatus& stage : status.stages) {
      const auto pipeline = find_pipeline(stage.name);
      stages.push_back(describe_encoder_stage(
          stage, pipeline ? pipeline->get_status() : CapturePipelineStatus(),
          pipeline ? pipeline->get_calibration_worker().get_status() : CalibrationStatus()));
    }
    const SpoolStatus& spool = spool_.get_status();
    Json spools = Json::array();
    for (const auto& [name, segment_count] : spool.stage_segment_counts)
      spools.push_back({{"name", name}, {"segment_count", segment_count}});
    Json tiles = Json::array();
    if (status.tile) {
      const auto pipeline = find_pipeline(status.tile->report.stage);
      tiles.push_back(
          describe_tile(*status.tile, pipeline ? pipeline->get_status() : CapturePipelineStatus()));
      if (pipeline && !status.tile->rigs.empty()) {
        const CalibrationStatus calibration = pipeline->get_calibration_worker().get_status();
        tiles.back()["rigs"] = describe_rigs(status.tile->rigs, calibration);
        tiles.back()["is_calibrating"] = calibration.is_converging;
      }
    }
    return {{"stages", stages},
            {"tiles", tiles},
            {"error", spool.write_status ? "" : "spool: " + spool.write_status.error().message},
            {"spools", spools},
            {"stage_rates", rate_meter_.describe_rates(get_monotonic_time())},
            {"spool_usage_ratio", spool.usage_ratio},
            {"spooled_segment_count", spool.segment_count},
            {"dropped_spool_segments_total", spool.dropped_segment_count},
            {"rejected_timestamps_total", status.rejected_timestamp_count},
            {"unexpected_requests_total", status.unexpected_request_count}};
  }

  void serve_preview(const StageName& name, const HttpResponder& respond) {
    const auto pipeline = find_pipeline(name);
    const std::shared_ptr<const FusedFrame> frame =
        pipeline ? pipeline->get_preview_frame() : nullptr;
    if (!frame)
      return respond(make_http_response(
          make_error(ErrorCode::NotFound, "stage \"" + name + "\" has no frame")));
    background_worker_.post_job([this, frame, respond = respond]() mutable {
      process_.get_loop().post([respond = std::move(respond), response = render_preview(*frame)](
                                   TimePoint) { respond(response); });
    });
  }

  RoleHost& host_;
  NodeProcess& process_;
  std::map<StageName, std::weak_ptr<CapturePipeline>> pipelines_;
  ResourceUse machine_totals_;
  bool was_machine_busy_ = false;  // In the last second.
  std::atomic<bool> is_heap_resident_ = false;
  WorkerPool background_worker_{1};
  ThreadedSpool spool_;
  StageRateMeter rate_meter_;
  EncoderNode node_;
};

}  // namespace

Status run_encoder_role(RoleHost& host) {
  if (!is_tcmalloc_active()) configure_heap();
  EncoderRole(host).run_node();
  return {};
}

}  // namespace voxcast
