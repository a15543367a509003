#pragma once

#include <map>

#include "delivery/media_receiver.h"
#include "delivery/media_sender.h"
#include "delivery/playout_buffer.h"
#include "delivery/test_media.h"

namespace voxcast {

// One direction of a link with an unlimited buffer.
struct TestLink {
  void send_message(TimePoint now, Bytes message);

  double rate_mbps = 50;
  Duration delay = 15ms;
  double loss_probability = 0;
  double reorder_probability = 0;
  Duration batch_interval = 1us;  // Packets are handed over at multiples of this time.
  double policer_mbps = 1e6;      // A token bucket of 32 KB.

  Random random{7};
  TimePoint drain_time;
  TimePoint policer_refill_time;
  std::size_t sent_size = 0;
  std::size_t sent_message_count = 0;
  std::multimap<TimePoint, Bytes> messages;
};

struct PlayedFrame {
  FrameId frame_id;
  TimePoint display_time;
  Duration age{};
  int layer_count = 0;
  int key_unit_count = 0;
  DecodedSlices slices{};
};

struct PlaybackSummary {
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
 public:
  explicit TestSession(const MediaSenderOptions& options = {});

  PlaybackSummary run_for(Duration duration);
  void switch_channel(MediaChannel channel);
  // Continues with a new sender at the playout buffer's resume point, as after a failover.
  void replace_sender();
  ClusterTime get_cluster_time() const { return test_start_time + now.time_since_epoch(); }

  TimePoint now;
  TestLink downlink;
  TestLink uplink;
  StreamId stream_id = 1;
  int source_layer_count = test_layer_count;
  bool has_audio = true;
  double decode_nanoseconds_per_point = 40;  // In delta form; a full frame takes 10 ms.
  std::uint32_t bandwidth_limit_kbps = 0;
  std::uint32_t max_point_count = 0;
  std::optional<HeadPose> head_pose;

  FrameStore store;
  CallbackTransport sender_transport;
  std::unique_ptr<MediaSender> sender;
  std::vector<PlayedFrame> played_frames;
  std::vector<SharedLayer> received_layers;
  std::vector<AudioPacket> received_audio;

 private:
  TimePoint get_next_event_time() const;
  void publish_media();
  void deliver_messages();
  void run_decoder();

  SenderMode mode_;
  CallbackTransport receiver_transport_;
  MediaReceiver receiver_;
  PlayoutBuffer playout_;
  int frame_index_ = 0;
  TimePoint frame_time_{50ms};  // Media reaches the store 50 ms after its capture.
  TimePoint audio_time_{50ms};
  TimePoint decode_end_time_ = no_timeout;
  Duration decode_duration_{};
  DecodedUnits reference_;
};

}  // namespace voxcast
