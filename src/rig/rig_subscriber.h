#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "cluster/timebase.h"
#include "codec/cues/cue.h"
#include "core/audio_packet.h"
#include "protocol/capture_clock.h"
#include "protocol/node_messages.h"
#include "rig/camera_timing.h"
#include "rig/frame_matcher.h"
#include "rig/rig_messages.h"
#include "rig/socket_delay_estimator.h"

namespace voxcast {

enum class RigHealth : std::uint8_t {
  Healthy,
  Dead,
  Late,
  Misaligned,
  ClockAhead,
  Slow,
  Unsynchronized
};

// Returns the enumerator's name in snake case.
std::string_view get_rig_health_name(RigHealth health);

struct RigStatus {
  NodeName name;
  RigHealth health = RigHealth::Dead;
  Duration latency{};            // From capture to arrival, of the last image or audio packet.
  std::size_t sample_count = 0;  // Of the last image.
  std::uint64_t image_count = 0;
  std::uint64_t late_image_count = 0;
  std::uint64_t rejected_message_count = 0;  // Malformed, or stamped in the future.
  RigCorrection correction;
};

struct RigSubscriberOptions {
  StageName stage;
  double frame_rate_hz = 30;
  // How long a frame waits for other rigs after its first image: the spread of sensor latencies
  // (about 20 ms) plus network and scheduling jitter.
  Duration max_rig_wait = 50ms;
  // No callback may destroy the RigSubscriber.
  std::function<void(TimePoint now, CapturedFrame frame)> handle_frame;
  std::function<void(TimePoint now, AudioPacket packet)> handle_audio;
  // Called for each image on its arrival, before its frame is known.
  std::function<void(const RigImage& image)> handle_image = [](const RigImage&) {};
  // Several rigs may send the same cue.
  std::function<void(const Cue& cue)> handle_cue = [](const Cue&) {};
};

// An encoder's subscriptions to the rigs and audio sources of one stage. It reconnects to silent
// rigs, rejects timestamps from the future and matches images into frames.
//
// The encoder forwards its connection events; each method returns true if the connection is one of
// this object's. Destruction closes them, so transport must still be alive.
class RigSubscriber : public StateMachine {
 public:
  RigSubscriber(Transport& transport, const Timebase& timebase, RigSubscriberOptions options);
  RigSubscriber(const RigSubscriber&) = delete;
  ~RigSubscriber() override;

  void set_membership(TimePoint now, const Membership& membership);
  // Sends each rig its entry, if that has a higher version than the rig's correction.
  void propose_corrections(TimePoint now, const std::map<NodeName, RigCorrection>& corrections);
  // The sample counts of limits are those of all rigs together, and its times are ignored. Call
  // this at least every 50 ms, since it also renews the lease on full images.
  void limit_images(TimePoint now, ImageLimits limits);
  // Asks for only the samples of a tile, and no audio. Call this before set_membership() too.
  void set_crops(TimePoint now, std::vector<ImageCrop> crops);
  // Returns how long the latest image waited to be read, beyond the network's delay: the median
  // over the rigs, or more while images are limited. Unlike the age of an image, it does not depend
  // on the camera.
  Duration get_socket_delay() const { return socket_delay_; }
  // Returns CaptureBound::earliest_capture_time for a frame that may still be forwarded.
  TimePoint get_earliest_capture_time(TimePoint now, ClusterTime frame_time) const;
  RigContact get_rig_contact() const;
  // Sorted by name.
  std::vector<RigStatus> get_status() const;

  bool handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer);
  bool handle_message(TimePoint now, ConnectionId connection, ByteSpan message);
  bool handle_closed(TimePoint now, ConnectionId connection);
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Subscription {
    NodeRecord rig;
    ConnectionId connection = 0;         // 0 until an attempt succeeds.
    std::vector<ConnectionId> attempts;  // Connections that are being opened, oldest first.
    TimePoint reconnect_time;
    TimePoint data_expiry_time = no_timeout;  // Without an image or audio by then, the rig is dead.
    TimePoint fault_expiry_time;  // Until then, status.health keeps a Late or ClockAhead value.
    SocketDelayEstimator delay_estimator;  // Of heartbeats.
    bool is_next_image_subsampled = false;
    std::optional<ClusterTime> next_image_crop_time;
    TimePoint next_image_send_time;                         // On the local clock.
    ClusterTime last_subsampled_time = ClusterTime::min();  // The capture time of such an image.
    CameraTiming timing;
    CaptureClockTracker capture_clock;
    std::uint32_t clock_request_count = 0;
    TimePoint next_clock_request_time;
    TimePoint contribution_expiry_time = TimePoint::min();  // Advances with each accepted image.
    RigCorrection
        proposed_correction;  // The newest one known, which a rig with an empty disk gets back.
    ClusterTime last_capture_time = ClusterTime::min();
    ClusterTime correction_change_time =
        ClusterTime::min();  // Later captures have status.correction.
    RigStatus status;
  };

  struct AcceptedImage {
    ClusterTime capture_time;
    TimePoint earliest_capture_time;
  };

  bool is_overloaded() const {
    return image_limits_.max_sample_count != unlimited_sample_count && !image_limits_.is_voluntary;
  }
  Duration get_backlog_allowance() const;
  Duration get_extra_rig_wait() const;
  Subscription* find_subscription(ConnectionId connection);
  void open_connection(TimePoint now, Subscription& subscription);
  void close_connections(Subscription& subscription);
  void mark_dead(Subscription& subscription);
  void send_subscribe_message(TimePoint now, const Subscription& subscription);
  void send_clock_request(TimePoint now, Subscription& subscription);
  bool has_uncertain_clock(TimePoint now, const Subscription& subscription) const;
  void record_capture_bound(TimePoint now, const Subscription& subscription,
                            ClusterTime capture_time);
  void handle_heartbeat(TimePoint now, Subscription& subscription, ByteSpan message);
  void update_socket_delay();
  void handle_image(TimePoint now, Subscription& subscription, ByteSpan message);
  void handle_audio(TimePoint now, Subscription& subscription, ByteSpan message);
  bool check_capture_time(TimePoint now, Subscription& subscription, ClusterTime capture_time);
  static void record_fault(TimePoint now, Subscription& subscription, RigHealth health);
  bool is_omitted_for_frame_rate(const Subscription& subscription) const;
  void add_calibrations(CapturedFrame& frame) const;
  void emit_frames(TimePoint now);

  Transport& transport_;
  const Timebase& timebase_;
  RigSubscriberOptions options_;
  FrameMatcher matcher_;
  std::vector<Subscription> subscriptions_;  // Sorted by rig name.
  ImageLimits image_limits_;                 // Of each rig.
  std::vector<ImageCrop> crops_;
  std::deque<AcceptedImage> accepted_images_;  // By arrival.
  TimePoint lease_renewal_time_ = TimePoint::min();
  Duration socket_delay_{};
  // Of the last frame without a backlog, which would make healthy rigs miss frames.
  std::uint32_t frame_image_count_ = 1;
};

}  // namespace voxcast
