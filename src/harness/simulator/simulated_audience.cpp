#include "harness/simulator/simulated_audience.h"

#include "harness/scenario/quality/codec_cost_model.h"
#include "harness/scenario/viewer/emulated_viewer.h"
#include "harness/simulator/network/process.h"
#include "harness/simulator/roles/simulated_node.h"
#include "harness/simulator/roles/unsigned_verifier.h"

namespace voxcast::simulation {
namespace {

// Accepts any units, so a missing reference reaches the display and the harness's checker.
class ModeledDecoder : public ViewerDecoder {
 public:
  explicit ModeledDecoder(int thread_count) : thread_count_(count_decode_threads(thread_count)) {}

  void start_decode(int /*stage_index*/, const FrameUnits& frame) override {
    duration_ = estimate_decode_time(frame, thread_count_);
  }
  std::optional<DecodeOutcome> poll_outcome() override {
    return DecodeOutcome{.cpu_duration = duration_};
  }

 private:
  int thread_count_;
  Duration duration_{};
};

struct ViewerProcess : Process {
  ViewerProcess(Endpoint& endpoint, const Plan& plan, int viewer_index)
      : Process(endpoint),
        decoder(plan.viewers[viewer_index].decoder_thread_count),
        viewer(plan, viewer_index,
               {.relay_addresses =
                    get_node_addresses(plan, plan.viewers[viewer_index].contact_node_indices),
                .ticket = UnsignedVerifier::issue_ticket(endpoint.identity.name),
                .payload_mode = PayloadMode::Discard},
               transport, decoder, endpoint.machine.clock.get_local_time(0us)) {
    set_connection_handler(viewer);
  }

  ModeledDecoder decoder;
  EmulatedViewer viewer;
};

EmulatedViewer& get_viewer(const Endpoint& endpoint) {
  return static_cast<ViewerProcess*>(endpoint.get_process())->viewer;
}

}  // namespace

SimulatedAudience::SimulatedAudience(Kernel& kernel, Fabric& fabric) {
  const Plan& plan = fabric.plan;
  for (const LinkPlan& link : plan.links) {
    machines_.push_back(std::make_unique<Machine>(
        kernel, LocalClock(), std::max(min_host_delay, get_min_one_way_delay(link))));
    machines_.back()->link = std::make_unique<EmulatedLink>(link);
  }
  for (int index = 0; index < std::ssize(plan.viewers); ++index) {
    const ViewerPlan& viewer = plan.viewers[index];
    const EndpointIdentity identity{.name = "viewer-" + std::to_string(index),
                                    .region_index = viewer.region_index};
    endpoints_.push_back(
        std::make_unique<Endpoint>(fabric, *machines_[viewer.link_index], identity));
    endpoints_.back()->start_process(
        std::make_unique<ViewerProcess>(*endpoints_.back(), plan, index));
  }
}

std::vector<ViewerRecord> SimulatedAudience::finish_viewers() {
  std::vector<ViewerRecord> records;
  for (const auto& endpoint : endpoints_) {
    records.push_back(get_viewer(*endpoint).finish(endpoint->machine.get_local_time()));
    endpoint->stop_process();
  }
  return records;
}

std::uint64_t SimulatedAudience::count_sent_packets() const {
  std::uint64_t count = 0;
  for (const auto& endpoint : endpoints_) count += endpoint->counters.sent_packet_count;
  return count;
}

std::size_t SimulatedAudience::get_stored_size() const {
  std::size_t size = 0;
  for (const auto& endpoint : endpoints_) {
    const ViewerRecord& record = get_viewer(*endpoint).get_record();
    size += record.frames.get_memory_size() + record.audio_gaps.capacity() * sizeof(Interval) +
            record.received_sizes.capacity() * sizeof(std::uint32_t) +
            record.sessions.capacity() * sizeof(SessionRecord);
  }
  return size;
}

}  // namespace voxcast::simulation
