#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/viewer_client.h"
#include "cluster/virtual_network.h"
#include "delivery/media_sender.h"

namespace voxcast {

// A scripted relay: it answers control messages from these fields, and uses a real MediaSender.
struct FakeRelay {
  RelayContact contact;
  Duration extra_delay{};  // One way, beyond the access link.
  JoinResult join_result = JoinResult::Admitted;
  std::optional<RelayContact> redirect;
  SessionStatus status;
  std::optional<RelayLoad> trial_load;  // Replaces status.load at a trial, as when a crowd arrives.
  bool is_silent = false;               // Crashed, paused or cut off from the viewer.
  bool is_saturated = false;            // Refuses each handshake without an urgent claim.
  bool has_source = true;
  Duration source_delay{};
  Duration clock_lead{};  // Of the time in its pongs.
  std::map<StageName, FrameStore> stores;
};

// A FIFO in each direction, which all relays share.
struct FakeAccessLink {
  Duration one_way_delay = 17ms;
  Duration uplink_queue_delay{};  // Adds to one_way_delay.
  Duration max_jitter{};
  double loss_probability = 0;
  TimePoint stall_end_time = TimePoint::min();  // Of the downlink.
  bool blocks_udp = false;
  bool blocks_tcp = false;
  std::optional<std::uint16_t> only_open_port;
  std::size_t max_udp_message_size = SIZE_MAX;
  int udp_handshake_round_trip_count = 1;
};

struct DisplayEvent {
  TimePoint time;
  Duration age;
  ScheduledFrame frame;
};

// Runs one ViewerClient against scripted relays in virtual time, and checks P2 at every tick. It is
// the Transport of both ends, so that it can script the handshakes and drop messages by session.
class FakeCluster : public Transport {
 public:
  FakeCluster(int near_relay_count, int far_relay_count, std::uint64_t seed = 1);

  // The viewer knows only the first contact_count relays.
  void start_viewer(StageName stage = "", std::size_t contact_count = 1);
  void run_for(Duration duration);
  // Returns the longest interval without a new frame in the run, including an open one.
  Duration measure_freeze(Duration duration);
  // The relay forgets its sessions without telling the viewer.
  void restart_relay(FakeRelay& relay);
  void reset_connections(FakeRelay& relay);
  void broadcast_status(FakeRelay& relay);
  void publish_frame(FakeRelay& relay, ClusterTime capture_time);
  ClusterTime get_cluster_time() const;
  FakeRelay& get_primary_relay();
  int count_open_connections() const;
  int count_active_sessions() const;
  int count_pending_handshakes(TransportKind kind) const;

  ConnectionId open_connection(TimePoint, const Address& address, TransportKind kind,
                               Role) override;
  ConnectionId open_relay_connection(TimePoint, const Address& address, TransportKind kind,
                                     const HandshakeClaim& claim) override;
  void send_message(ConnectionId id, std::span<const ByteSpan> parts) override;
  void close_connection(ConnectionId id) override;
  std::size_t get_queued_size(ConnectionId) const override { return 0; }
  int get_handshake_round_trip_count(TransportKind kind) const override {
    return kind == TransportKind::Datagram ? link.udp_handshake_round_trip_count : 3;
  }

  TimePoint now{1h};
  std::deque<FakeRelay> relays;
  FakeAccessLink link;
  static constexpr std::size_t layer_size = 2000;
  std::size_t base_layer_size = layer_size;
  bool has_audio = false;
  int audio_request_count = 0;
  TimePoint census_time = no_timeout;  // From then on, relays answer a SourceHintRequest.
  bool is_browser = false;
  bool serializes_websockets = false;  // One handshake at a time, as Firefox does for one address.
  bool is_viewer_suspended = false;
  bool is_ticket_expired = false;
  bool is_resume_token_expired = false;
  StageName full_stage;  // Every relay refuses its media as Full.
  int handshake_count = 0;
  int websocket_count = 0;               // Of those handshakes.
  std::vector<TimePoint> refusal_times;  // Of those handshakes.
  bool ignores_join_requests = false;
  int join_request_count = 0;
  int proof_request_count = 0;
  int activation_count = 0;
  int trial_count = 0;  // The activations that asked for only the base layer.
  std::optional<ViewerClient> client;
  std::vector<DisplayEvent> displayed;

 private:
  // Connection N of network_ has the ConnectionId 2N - 1 at the viewer, and 2N at the relay.
  struct Session {
    FakeRelay* relay = nullptr;
    TransportKind kind = TransportKind::Datagram;
    bool is_established = false;
    std::uint32_t request_id = 0;
    std::unique_ptr<MediaSender> sender;
  };

  void run_step();
  void run_viewer();
  void run_after(Duration delay, std::function<void()> action);
  void attempt_handshake(ConnectionId id);
  FakeRelay& get_relay(const NodeName& name);
  Session* find_reachable_session(ConnectionId id);
  void handle_viewer_message(ConnectionId id, ByteSpan message);
  void handle_join(ConnectionId id, Session& session, const JoinRequest& request);
  void send_directory(ConnectionId id, const FakeRelay& relay);

  Random random_;
  DisplayGate gate_;
  MessageHandler viewer_handler_;
  MessageHandler relay_handler_;
  VirtualLink downlink_;
  VirtualNetwork network_;
  VirtualNetwork::Host& viewer_host_ = network_.add_host({.name = "viewer"}, &viewer_handler_);
  std::map<ConnectionId, Session> sessions_;
  TimePoint next_frame_time_ = now;
  TimePoint next_tick_time_ = now;
};

}  // namespace voxcast
