#include <deque>

#include "archive/spool/spool.h"
#include "codec/bitstream/frame_header.h"
#include "codec/bitstream/unit_checksum.h"
#include "encoder/capture_encoder.h"
#include "encoder/encoder_node.h"
#include "harness/scenario/quality/codec_cost_model.h"
#include "harness/simulator/roles/encoder_cores.h"
#include "harness/simulator/roles/frame_tag.h"
#include "harness/simulator/roles/role_process.h"
#include "harness/simulator/roles/sample_tiler.h"

namespace voxcast::simulation {
namespace {

// CPU time divided by elapsed time, for a CapturePipeline with its eight threads.
constexpr double pipeline_parallelism = 4;
// How many times less CPU time a frame takes without fusion.
constexpr int subsampling_speedup = 6;
// The fixed cost of a subsampled frame, in samples. On real processes, a frame of 6,000 samples
// costs a standby about a sixth of one of 300,000.
constexpr std::size_t overhead_sample_count = 45'000;

// Under cpu_limit a job runs in slices, so that it speeds up when the limit is reverted.
constexpr Duration throttled_slice_duration = 10ms;
// Under cpu_stall, a job stops at the end of the slice in which a stall begins.
constexpr Duration stalled_slice_duration = 500us;

// Stands in for CapturePipeline: emits zero-filled layers with the sizes of the real codec, after
// the time that fusion and the codec would take.
class CatalogPipeline : public StagePipeline {
 public:
  CatalogPipeline(SimulatedNode& node, EncoderCores* cores, EncoderNode& encoder,
                  const StageRecord& stage, StreamId stream_id)
      : node_(node),
        cores_(cores),
        encoder_(encoder),
        stage_name_(stage.name),
        stream_id_(stream_id),
        tiler_(stage) {
    const std::vector<StagePlan>& stages = node.environment.plan.stages;
    stage_index_ =
        static_cast<int>(std::ranges::find(stages, stage.name, &StagePlan::name) - stages.begin());
  }

  void submit_frame(CapturedFrame frame, const FrameParameters& parameters) override {
    const int frame_index = get_tagged_frame_index(frame.images.front());
    const ContentSample& sample = node_.environment.catalog.get_frame(stage_index_, frame_index);
    Job job{frame.capture_time, &sample,
            std::min<int>(parameters.layer_limit, sample.layers.size()), parameters.key_only,
            sample.rig_sample_count};
    newest_sample_ = &sample;
    if (parameters.tile) {
      job.tile = tiler_.cut_tile(sample, *parameters.tile);
      job.sample_count *= job.tile->load_fraction;
      node_.published_tiles.emplace_back(
          stage_index_, frame_index,
          SimulatedTile{{stream_id_, frame.capture_time}, job.tile->slices});
    }
    const std::size_t max_sample_count =
        job.layer_count == 1 ? get_max_sample_count() : unlimited_sample_count;
    const std::size_t received_count = cores_ ? std::min(job.sample_count, max_sample_count) : 0;
    node_.machine.charge_operation(CpuOperation::SampleReceived, received_count);
    job.sample_count = std::min(job.sample_count, max_sample_count + overhead_sample_count);
    if (parameters.key_only && job.layer_count == 1 && !base_jobs_.empty()) base_jobs_.resize(1);
    newest_capture_time_ = frame.capture_time;
    base_jobs_.push_back(job);
    if (base_jobs_.size() == 1) start_base_job();
  }

  std::vector<FloorCell> list_cells() override {
    return newest_sample_ ? tiler_.list_cells(*newest_sample_) : std::vector<FloorCell>();
  }

 private:
  struct Job {
    ClusterTime capture_time;
    const ContentSample* sample = nullptr;
    int layer_count = 0;
    bool key_only = false;
    std::size_t sample_count = 0;
    ClusterTime reference_time;
    std::shared_ptr<const SampleTile> tile;  // Null for a whole stage.

    const EncodedLayer& get_layer(int index) const {
      return *(tile ? tile->layers : sample->layers)[index];
    }
  };

  // Simulated images have no samples that the rigs could omit.
  std::size_t get_max_sample_count() const {
    const EncoderNodeStatus status = encoder_.get_status();
    if (status.tile) return status.tile->max_sample_count;
    return std::ranges::find(status.stages, stage_name_, &EncoderStageStatus::name)
        ->max_sample_count;
  }

  // Returns the CPU time of one layer, which for the base layer includes fusion.
  Duration count_layer_time(const Job& job, int layer_index) {
    const EncodedLayer& layer = *job.sample->layers[layer_index];
    const bool is_fused = job.layer_count > max_unfused_layer_count;
    const double fraction = job.tile ? job.tile->load_fraction : 1;
    if (!cores_) {
      return std::chrono::round<Duration>(fraction * estimate_encode_time(layer, job.key_only)) +
             (layer_index == 0
                  ? estimate_fusion_time(job.sample_count) / (is_fused ? 1 : subsampling_speedup)
                  : 0us);
    }
    using enum CpuOperation;
    Machine& machine = node_.machine;
    std::chrono::nanoseconds time{};
    if (layer_index == 0)
      time = machine.count_operation(is_fused ? SampleFused : SampleSubsampled, job.sample_count);
    for (const EncodedSlice& slice : layer.slices) {
      time += machine.count_operation(layer_index == 0 ? BasePointEncoded : KeyPointEncoded,
                                      fraction * slice.point_count);
      if (!job.key_only && !slice.delta_payload.empty())
        time += machine.count_operation(DeltaPointEncoded, fraction * slice.point_count);
    }
    return std::chrono::ceil<Duration>(time);
  }

  // Runs task when the layer is encoded.
  void start_layer(const Job& job, int layer_index, std::function<void()> task) {
    const Duration cpu_time = count_layer_time(job, layer_index);
    if (!cores_) return spend_cpu_time(cpu_time, std::move(task));
    cores_->start_step(cpu_time, layer_index > 0,
                       [task = std::move(task), lifetime = std::weak_ptr(lifetime_)] {
                         if (!lifetime.expired()) task();
                       });
  }

  // For an encoder without a core count: runs task when cpu_time has been spent.
  void spend_cpu_time(Duration cpu_time, std::function<void()> task) {
    double core_count = pipeline_parallelism;
    Duration slice = cpu_time;
    if (node_.core_limit) {
      core_count = std::min(core_count,
                            *node_.core_limit / (base_jobs_.empty() || fine_jobs_.empty() ? 1 : 2));
      slice =
          std::min(slice, from_seconds(core_count * to_seconds(throttled_slice_duration)) + 1us);
    }
    if (node_.machine.has_stalls())
      slice = std::min(slice, from_seconds(core_count * to_seconds(stalled_slice_duration)) + 1us);
    node_.encode_cpu_time += slice;
    node_.endpoint.schedule_task(
        from_seconds(to_seconds(slice) / core_count),
        [=, this, task = std::move(task), lifetime = std::weak_ptr(lifetime_)] {
          if (lifetime.expired()) return;
          if (slice < cpu_time) return spend_cpu_time(cpu_time - slice, task);
          task();
        });
  }

  void start_base_job() {
    if (base_jobs_.empty()) return;
    Job& job = base_jobs_.front();
    job.reference_time = std::exchange(last_base_time_, job.capture_time);
    start_layer(job, 0, [this, job] {
      base_jobs_.pop_front();
      if (job.layer_count > 1) {
        fine_jobs_.push_back(job);
        if (fine_jobs_.size() == 1) start_fine_job();
      }
      start_base_job();
      encoder_.record_fusion(node_.machine.get_local_time(), stage_name_, job.capture_time);
      publish_layer(job, 0);
    });
  }

  void start_fine_job() {
    std::erase_if(fine_jobs_, [&](const Job& job) {
      return newest_capture_time_ > job.capture_time + max_fine_layer_lag;
    });
    if (!fine_jobs_.empty()) encode_fine_layer(fine_jobs_.front(), 1);
  }

  void encode_fine_layer(const Job& job, int layer_index) {
    start_layer(job, layer_index, [=, this] {
      publish_layer(job, layer_index);
      if (layer_index + 1 < job.layer_count) return encode_fine_layer(job, layer_index + 1);
      reference_job_ = job;
      fine_jobs_.pop_front();
      start_fine_job();
    });
  }

  void publish_layer(const Job& job, int layer_index) {
    auto layer = std::make_shared<EncodedLayer>(job.get_layer(layer_index));
    layer->frame_id = {stream_id_, job.capture_time};
    layer->reference_time = job.reference_time;
    layer->layer_count = job.layer_count;
    const bool has_reference = !job.key_only && job.reference_time == reference_job_.capture_time &&
                               layer_index < reference_job_.layer_count;
    const std::size_t reference_slice_count =
        has_reference ? reference_job_.get_layer(layer_index).slices.size() : 0;
    SliceMask available_slices = get_first_slices(reference_slice_count);
    if (reference_job_.tile && reference_slice_count > 1)
      available_slices &= reference_job_.tile->slices;
    for (EncodedSlice& slice : layer->slices) {
      slice.reference_slices &= available_slices;
      if (slice.reference_slices == 0) slice.delta_payload.clear();
      if (layer_index > 0) {
        std::ranges::fill(slice.key_payload, 0);
      } else if (!job.tile) {
        // The archive reads the bitstream version, which tells whether a stream can have tiles.
        std::ranges::fill(slice.key_payload, 0);
        slice.key_payload.at(sizeof(codec::Checksum)) = codec::bitstream_version;
      }
      std::ranges::fill(slice.delta_payload, 0);
    }
    encoder_.publish_layer(node_.machine.get_local_time(), stage_name_, std::move(layer));
  }

  SimulatedNode& node_;
  EncoderCores* cores_;  // Null without a core count.
  EncoderNode& encoder_;
  StageName stage_name_;
  int stage_index_;
  StreamId stream_id_;
  SampleTiler tiler_;
  const ContentSample* newest_sample_ = nullptr;
  ClusterTime newest_capture_time_, last_base_time_;
  Job reference_job_;
  std::deque<Job> base_jobs_, fine_jobs_;  // The first of each is running.
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

class EncoderProcess : public RoleProcess {
 public:
  explicit EncoderProcess(SimulatedNode& node)
      : RoleProcess(node),
        random_(node.get_run_random()),
        spool_(node.disk, {}),
        encoder_(transport,
                 {.name = node.plan.name, .timebase = get_timebase_options(), .spool = &spool_},
                 [this](const StageRecord& stage) {
                   return std::make_unique<CatalogPipeline>(node_, cores_.get(), encoder_, stage,
                                                            random_.draw_bits());
                 }) {
    if (const std::optional<int> core_count = node.environment.plan.scale.encoder_core_count)
      cores_ = std::make_unique<EncoderCores>(node, *core_count);
    add_state_machine(spool_);
    http.set_handler(std::bind_front(&Spool::handle_request, &spool_));
    start_role(encoder_);
  }

  std::optional<StageState> find_stage_state(const StageName& name) const override {
    return find_state_in_status(encoder_.get_status(), name);
  }
  const FrameTimingLog* find_timing_log() const override { return &encoder_.get_timing_log(); }

 private:
  Random random_;
  std::unique_ptr<EncoderCores> cores_;
  Spool spool_;
  EncoderNode encoder_;
};

}  // namespace

std::unique_ptr<Process> make_encoder_process(SimulatedNode& node) {
  return std::make_unique<EncoderProcess>(node);
}

}  // namespace voxcast::simulation
