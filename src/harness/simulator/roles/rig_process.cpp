#include "harness/simulator/roles/frame_tag.h"
#include "harness/simulator/roles/role_process.h"
#include "rig/rig_server.h"

namespace voxcast::simulation {
namespace {

constexpr std::size_t audio_payload_size = 240;  // 96 kbit/s.

// A RigServer with a sensor that captures frame N at run time N / frame_rate_hz.
class RigProcess : public RoleProcess {
 public:
  explicit RigProcess(SimulatedNode& node)
      : RoleProcess(node),
        plan_(node.environment.plan),
        seed_(node.get_run_random().draw_bits()),
        server_(transport,
                {.node_name = node.plan.name, .timebase = get_timebase_options(), .seed = seed_}) {
    start_role(server_);
    const double start_s = to_seconds(std::max(0us, node.machine.get_time()));
    schedule_capture(std::ceil(start_s * plan_.scenario.capture.frame_rate_hz));
    if (node.plan.has_audio) publish_audio();
  }

 private:
  void schedule_capture(std::int64_t frame_index) {
    const RunTime capture_time = from_seconds(frame_index / plan_.scenario.capture.frame_rate_hz);
    if (capture_time >= plan_.duration) return;
    endpoint.schedule_task(capture_time - node_.machine.get_time(), [=, this] {
      schedule_capture(frame_index + 1);
      // A sensor's driver drops the images that a paused process did not read.
      const Duration delay = capture_time + node_.plan.sensor_latency - node_.machine.get_time();
      if (node_.conditions.is_rig_stopped || delay < -max_frame_age) return;
      endpoint.schedule_task(delay + node_.conditions.rig_delay,
                             [=, this] { publish_image(frame_index, capture_time); });
    });
  }

  void publish_image(std::int64_t frame_index, RunTime capture_time) {
    const std::optional<ClusterTime> timestamp = server_.publish_image(
        node_.machine.get_local_time(), node_.machine.clock.get_local_time(capture_time),
        make_tagged_image(static_cast<int>(frame_index)));
    if (timestamp) node_.captures.push_back({*timestamp, capture_time, frame_index});
  }

  // Publishes the packet that has just ended.
  void publish_audio() {
    Duration delay = audio_packet_duration;
    if (const Timebase& timebase = server_.get_timebase(); timebase.is_synchronized()) {
      const ClusterTime now = timebase.get_cluster_time(node_.machine.get_local_time());
      const Duration phase = now.time_since_epoch() % audio_packet_duration;
      const ClusterTime capture_time = now - phase - audio_packet_duration;
      if (std::exchange(last_audio_time_, capture_time) != capture_time &&
          !node_.conditions.is_rig_stopped && node_.machine.get_time() >= 0us) {
        server_.publish_audio(
            {static_cast<std::uint32_t>(seed_), capture_time, Bytes(audio_payload_size)});
      }
      delay -= phase;
    }
    endpoint.schedule_task(delay, [this] { publish_audio(); });
  }

  const Plan& plan_;
  std::uint64_t seed_;
  RigServer server_;
  ClusterTime last_audio_time_;
};

}  // namespace

std::unique_ptr<Process> make_rig_process(SimulatedNode& node) {
  return std::make_unique<RigProcess>(node);
}

}  // namespace voxcast::simulation
