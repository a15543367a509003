#include "harness/loadtest/rig/rig_player.h"

#include <cmath>

#include "config/config_file.h"
#include "node/roles/rig_hosting.h"
#include "rig/rig_server.h"
#include "runtime/clock.h"

namespace voxcast {
namespace {

// How soon the player notices time zero or the end of a rig_delay.
constexpr Duration control_poll_interval = 50ms;
// In frame intervals. Near 0.5, images with different frame indices would be simultaneous although
// they were rendered an interval apart, and a fused frame would match no single capture.
constexpr double max_camera_phase = 0.375;

// Publishes a feed's images through a RigServer, as a camera driver would. The server runs on the
// rig's drifting clock.
class RigPlayer : public ConnectionHandler {
 public:
  RigPlayer(Transport& transport, RigServerOptions options, RigFeed& feed)
      : server_(transport, std::move(options)),
        feed_(feed),
        settings_(feed.get_settings()),
        clock_rate_(1 + settings_.clock_drift_ppm * 1e-6) {}

  ImageCorrector& get_corrector() { return server_.get_corrector(); }
  Timebase& get_timebase() { return server_.get_timebase(); }
  void set_membership(TimePoint now, const Membership& membership) {
    server_.set_membership(to_rig_time(now), membership);
  }
  void start_drain(TimePoint now) { server_.start_drain(to_rig_time(now)); }
  bool is_drained() const { return server_.is_drained(); }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override {
    server_.handle_connected(to_rig_time(now), connection, peer);
  }
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override {
    server_.handle_message(to_rig_time(now), connection, message);
  }
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override {
    server_.handle_closed(to_rig_time(now), connection, reason);
  }

  void handle_timeout(TimePoint now) override {
    next_output_time_ = std::min(publish_due_images(now), now + control_poll_interval);
    server_.handle_timeout(to_rig_time(now));
  }

  TimePoint get_next_timeout() const override {
    const TimePoint rig_timeout = server_.get_next_timeout();
    if (rig_timeout > to_rig_time(next_output_time_)) return next_output_time_;
    return start_time_ + std::chrono::ceil<Duration>((rig_timeout - start_time_) / clock_rate_);
  }

 private:
  // Equals the machine's clock at the start, since RoleHost reads the timebase with that one.
  TimePoint to_rig_time(TimePoint time) const {
    return start_time_ + std::chrono::round<Duration>((time - start_time_) * clock_rate_);
  }

  TimePoint get_capture_time(TimePoint time_zero, std::int64_t frame_index) const {
    const double phase = get_camera_phase(settings_, frame_index);
    return time_zero + from_seconds((frame_index + phase) / settings_.frame_rate_hz);
  }

  // Returns when the next image is due.
  TimePoint publish_due_images(TimePoint now) {
    const RigFeedControl& control = feed_.get_control();
    const TimePoint time_zero = control.time_zero;
    if (time_zero == no_timeout) return no_timeout;
    for (; next_frame_index_ < settings_.frame_count; ++next_frame_index_) {
      const TimePoint capture_time = get_capture_time(time_zero, next_frame_index_);
      const TimePoint due_time =
          capture_time + settings_.sensor_latency + control.extra_delay.load();
      if (due_time > now) return due_time;
      // A camera keeps only its newest image, so nothing is replayed after a pause or a restart.
      const bool is_overwritten = to_seconds(now - due_time) * settings_.frame_rate_hz > 1;
      if (!control.is_stopped && !is_overwritten) publish_image(now, capture_time);
    }
    return no_timeout;
  }

  void publish_image(TimePoint now, TimePoint capture_time) {
    RigFeedFrame& frame = feed_.get_frames()[next_frame_index_];
    if (!feed_.read_image(frame.image_index, image_)) return;
    const std::optional<ClusterTime> timestamp =
        server_.publish_serialized_image(to_rig_time(now), to_rig_time(capture_time), image_);
    if (!timestamp) return;
    frame.timestamp = *timestamp;
    frame.capture_time = capture_time;
    frame.output_delay = now - capture_time - settings_.sensor_latency;
    frame.is_published = true;
  }

  RigServer server_;
  RigFeed& feed_;
  RigFeedSettings settings_;
  double clock_rate_;
  TimePoint start_time_ = get_monotonic_time();
  TimePoint next_output_time_ = start_time_;
  std::int64_t next_frame_index_ = 0;
  Bytes image_;
};

}  // namespace

double get_camera_phase(const RigFeedSettings& settings, std::int64_t frame_index) {
  if (settings.max_clock_drift_ppm == 0) return 0;
  const double period = 2 * max_camera_phase / (settings.max_clock_drift_ppm * 1e-6);
  return std::abs(std::remainder(frame_index, period)) *
         (1 / (1 + settings.clock_drift_ppm * 1e-6) - 1);
}

Status run_rig_player(const std::filesystem::path& config_path, const NodeName& name,
                      const std::string& feed_path) {
  const Result<ClusterConfig> config = load_config(config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const Result<std::unique_ptr<RigFeed>> feed = RigFeed::open(feed_path);
  VOXCAST_RETURN_IF_ERROR(feed);
  const auto process = NodeProcess::create(*config, name, Role::Rig);
  VOXCAST_RETURN_IF_ERROR(process);

  RoleHost host(**process);
  RigServerOptions options{
      .node_name = name, .timebase = host.get_timebase_options(), .seed = generate_run_seed()};
  options.timebase.persisted_time =
      std::max(options.timebase.persisted_time, (*feed)->get_settings().min_timebase_start);
  if (make_node_record((*process)->get_node()).has_audio)
    options.audio_source = make_music_source();
  RigPlayer player((*process)->get_network(), std::move(options), **feed);
  persist_calibration(host, player.get_corrector());
  host.run_role(player);
  return {};
}

}  // namespace voxcast
