#pragma once

#include <map>
#include <optional>

#include "cluster/topology.h"
#include "delivery/media_receiver.h"
#include "delivery/sample_window.h"
#include "protocol/capture_clock.h"
#include "protocol/node_messages.h"

namespace voxcast {

enum class LinkHealth : std::uint8_t {
  Delivering,  // Fresh frames arrive.
  Idle,        // The publisher reaches an encoder, and no path has frames.
  Pending,     // Too new to judge.
  Draining,    // Fresh frames arrive, but the publisher will exit.
  Failed,
};

struct DetailCounts {
  int layer_count = 0;
  int complete_frame_count = 0;
};

// What a link delivered in the current comparison window.
struct LinkScore {
  int timely_frame_count = 0;  // Base layers that were not overdue against another link's.
  DetailCounts received;
  DetailCounts encoded;      // By the source, as its base layers announce.
  int full_layer_count = 0;  // What layer_count would be with every frame at full detail.
};

// A subscription to one upstream node. It repeats its request, and reconnects while the node is
// silent.
class UpstreamLink {
 public:
  UpstreamLink(TimePoint now, Transport& transport, UpstreamCandidate candidate);
  UpstreamLink(const UpstreamLink&) = delete;
  ~UpstreamLink() { transport_.close_connection(connection_); }

  // Call every 100 ms and at get_request_time(). Sends request if it has changed or is due again.
  void maintain_subscription(TimePoint now, SubscribeRequest request);
  TimePoint get_request_time() const;
  // level is what the node needs from its links as a whole.
  void update_health(TimePoint now, SubscriptionLevel level, bool is_any_link_delivering);
  // While this node has CPU for only the base layer, frames and answers wait in its own socket.
  void set_cpu_starved(bool is_cpu_starved) { is_cpu_starved_ = is_cpu_starved; }
  void set_fallback_priority(std::uint32_t priority) { candidate_.fallback_priority = priority; }

  void handle_connected(TimePoint now);
  void handle_closed(TimePoint now);
  // Returns true if status changes what is known about the publisher.
  bool handle_status(TimePoint now, const PublisherStatus& status);
  // Requires a connection. The result is valid until the next call.
  const ReceivedMedia& handle_media(TimePoint now, ByteSpan message);
  void record_fresh_frame(TimePoint now, Duration frame_interval);
  // Call for each new frame from any link: a link is probed only once all have stopped.
  void postpone_probes(TimePoint now, Duration frame_interval);
  void record_notice(TimePoint now) { notice_time_ = now; }
  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const {
    return receiver_ ? std::min(receiver_->get_next_timeout(), tile_timeout_) : no_timeout;
  }

  const UpstreamCandidate& get_candidate() const { return candidate_; }
  bool is_encoder() const { return candidate_.role == Role::Encoder; }
  ConnectionId get_connection() const { return connection_; }
  SubscriptionLevel get_level() const { return request_.level; }
  // As of the last update_health().
  LinkHealth get_health() const { return health_; }
  bool is_delivering(TimePoint now) const;
  // True for an encoder whose audio still arrives. If its frames are late it is only slow, and
  // would be replaced by one that starts cold on the same scene.
  bool is_live_encoder(TimePoint now) const {
    return is_encoder() && now < get_media_expiry_time();
  }
  TimePoint get_media_expiry_time() const { return media_time_ + 2 * audio_packet_duration; }
  TimePoint get_fresh_frame_time() const { return fresh_frame_time_; }
  TimePoint get_notice_time() const { return notice_time_; }  // Of the last FrameNotice.
  // Of the last few requests, so that a stall at either end does not count.
  Duration get_min_round_trip_time() const {
    return round_trip_times_.size() > 0 ? round_trip_times_.get_quantile(0) : handshake_duration_;
  }
  bool has_answered() const { return status_.has_value(); }  // On the current connection.
  bool is_responsive(TimePoint now) const { return status_ && now < get_receive_deadline(); }
  // True while a publisher without frames may still be starting the stage.
  bool is_starting(TimePoint now) const { return now < startup_expiry_time_; }
  bool is_overloaded() const { return status_ && status_->is_overloaded; }
  bool is_busy() const { return status_ && status_->is_busy; }
  bool is_draining() const { return status_ && status_->is_draining; }
  // Missing unless the publisher answers and accepts the request.
  RigContact get_rig_contact(TimePoint now) const;
  // True for an encoder that this link makes read the rigs' images, and that will keep running.
  bool is_reading_rigs(TimePoint now) const;
  bool is_source_streaming() const {
    return status_ && status_->source_state == SourceState::Streaming;
  }
  void handle_missing_rigs(TimePoint now, const MissingRigReport& report);
  MissingRigReport get_missing_rigs(TimePoint now) const {
    return now < missing_rig_expiry_time_ ? missing_rigs_ : MissingRigReport{};
  }
  CaptureClockTracker& get_capture_clock() { return capture_clock_; }
  // EncodedLayer::get_max_capture_offset() of the last base layer.
  std::optional<Duration> get_capture_offset() const { return capture_offset_; }
  void set_capture_offset(std::optional<Duration> offset) { capture_offset_ = offset; }
  LinkScore& get_score() { return score_; }

 private:
  struct SentRequest {
    std::uint32_t sequence_number = 0;
    TimePoint time;
  };

  void maintain_connection(TimePoint now);
  TimePoint get_receive_deadline() const;
  void reset_connection();

  Transport& transport_;
  UpstreamCandidate candidate_;
  ConnectionId connection_ = 0;
  std::optional<MediaReceiver> receiver_;  // Present while connected.
  std::map<TileId, MediaReceiver> tile_receivers_;
  TimePoint tile_timeout_ = no_timeout;  // At or before that of each of tile_receivers_.
  unsigned connect_attempt_count_ = 0;
  TimePoint open_time_;
  TimePoint reconnect_time_;  // Applies while not connected.
  Duration handshake_duration_{};
  Duration round_trip_time_{};
  SampleWindow<Duration, 8> round_trip_times_;
  SubscribeRequest request_;
  TimePoint request_time_;
  std::optional<SentRequest> first_unanswered_request_;
  std::optional<PublisherStatus> status_;
  MissingRigReport missing_rigs_;
  TimePoint missing_rig_expiry_time_ = TimePoint::min();
  TimePoint pending_expiry_time_;
  TimePoint startup_expiry_time_;
  TimePoint media_time_ = TimePoint::min();
  TimePoint fresh_frame_time_ = TimePoint::min();
  TimePoint notice_time_ = TimePoint::min();
  TimePoint probe_start_time_ = no_timeout;
  TimePoint delivery_expiry_time_ = TimePoint::min();
  LinkHealth health_ = LinkHealth::Pending;
  bool is_cpu_starved_ = false;
  LinkScore score_;
  CaptureClockTracker capture_clock_;
  std::optional<Duration> capture_offset_;
};

}  // namespace voxcast
