#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/virtual_network.h"
#include "delivery/media_receiver.h"
#include "delivery/media_sender.h"
#include "delivery/playout_buffer.h"
#include "delivery/test_media.h"

namespace voxcast {

struct PlayedFrame {
  FrameId frame_id;
  TimePoint display_time;
  Duration age{};
  int layer_count = 0;
  int key_unit_count = 0;
  DecodedSlices slices{};
};

struct DelayedLayer {
  SharedLayer layer;
  Duration delay{};  // From the usual arrival of its frame.
};

struct SessionSummary {
  double frame_rate_hz = 0;
  Duration max_interval{};
  Duration max_age{};
  int min_layer_count = max_layer_count;
  double mean_layer_count = 0;
  double downlink_mbps = 0;
};

// A source, a sender, a link and a receiver in virtual time. In viewer mode a modeled decoder
// checks the payload and the references of every unit; in backbone mode the layers are collected.
class TestSession {
  // These precede sender_transport, whose initializer uses them.
  VirtualNetwork network_;
  MessageHandler sender_handler_{
      [this](ConnectionId, ByteSpan message) { sender->handle_feedback(now, message); }};
  MessageHandler receiver_handler_{
      [this](ConnectionId, ByteSpan message) { receive_message(message); }};

 public:
  explicit TestSession(const MediaSenderOptions& options = {});

  SessionSummary run_for(Duration duration);
  void switch_channel(MediaChannel channel);
  // Continues with a new sender at the playout buffer's resume point, as after a failover.
  void replace_sender();
  ClusterTime get_cluster_time() const { return test_start_time + now.time_since_epoch(); }

  TimePoint now;
  VirtualLink downlink{
      .rate_mbps = 50, .delay = 15ms, .batch_interval = 1us, .overhead_size = wire_overhead_size};
  VirtualLink uplink = downlink;
  StreamId stream_id = 1;
  int source_layer_count = test_layer_count;
  int frame_stride = 1;  // Divides the frame rate.
  bool has_audio = true;
  double decode_nanoseconds_per_point = 40;  // In delta form; a full frame takes 10 ms.
  std::uint32_t bandwidth_limit_kbps = 0;
  std::uint32_t max_point_count = 0;
  std::optional<HeadPose> head_pose;
  // If set, these replace the test layers and the check of their units.
  std::function<std::vector<DelayedLayer>(int frame_index)> make_layers;
  std::function<void(const FrameUnits&)> decode_frame;

  FrameStore store;
  VirtualNetwork::Host& sender_transport = network_.add_host({.name = "sender"}, &sender_handler_);
  std::unique_ptr<MediaSender> sender;
  std::vector<PlayedFrame> played_frames;
  std::vector<SharedLayer> received_layers;
  std::vector<AudioPacket> received_audio;

 private:
  TimePoint get_next_event_time() const;
  void publish_media();
  void receive_message(ByteSpan message);
  void run_decoder();

  SenderMode mode_;
  VirtualNetwork::Host& receiver_transport_ =
      network_.add_host({.name = "receiver"}, &receiver_handler_);
  ConnectionId connection_ = network_.connect_hosts(sender_transport, receiver_transport_);
  MediaReceiver receiver_;
  PlayoutBuffer playout_;
  int frame_index_ = 0;
  TimePoint frame_time_{50ms};  // Media reaches the store 50 ms after its capture.
  TimePoint audio_time_{50ms};
  TimePoint decode_end_time_ = no_timeout;
  Duration decode_duration_{};
  DecodedUnits reference_;
  std::multimap<TimePoint, SharedLayer> delayed_layers_;
};

}  // namespace voxcast
