#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "audio/audio_delay_line.h"
#include "audio/audio_source.h"
#include "audio/opus_codec.h"
#include "cluster/timebase.h"
#include "codec/cues/cue_set.h"
#include "protocol/capture_clock.h"
#include "protocol/node_messages.h"
#include "rig/image_corrector.h"
#include "rig/image_cropping.h"
#include "rig/image_source.h"
#include "rig/image_subsampling.h"

namespace voxcast {

struct RigServerOptions {
  NodeName node_name;
  TimebaseOptions timebase;
  // Read at each frame time of the rig's stage. Without one, the host calls publish_image().
  std::shared_ptr<ImageSource> image_source;
  // Read and encoded every 20 ms. Without one, the host may call publish_audio().
  std::shared_ptr<AudioSource> audio_source;
  Duration audio_delay{};  // Of audio_source against the images. It may be negative.
  std::uint64_t seed = 0;  // Determines the audio source_id; must differ between runs.
};

struct RigServerStatus {
  bool is_synchronized = false;
  std::size_t subscriber_count = 0;
  std::uint64_t image_count = 0;
  std::uint64_t audio_packet_count = 0;
  std::uint64_t skipped_message_count = 0;  // Not sent to a subscriber whose socket was full.
  std::size_t sample_count = 0;             // Of the last image.
  std::string source_error;                 // Of a recent failed read of either source.
};

// The rig role: stamps images and audio on the cluster timebase and sends them to the encoders
// that subscribe.
class RigServer : public ConnectionHandler {
 public:
  RigServer(Transport& transport, RigServerOptions options);

  // Sends an image that was captured at the local time captured_at, and returns its timestamp.
  // Sends and returns nothing while the timebase is not synchronized, or if captured_at is after
  // now or does not increase.
  std::optional<ClusterTime> publish_image(TimePoint now, TimePoint captured_at, RigImage image);
  // The same, after removing the background and cropping to the volume.
  std::optional<ClusterTime> publish_camera_image(TimePoint now, TimePoint captured_at,
                                                  const RigImage& image);
  // The same for the output of serialize_rig_image().
  std::optional<ClusterTime> publish_serialized_image(TimePoint now, TimePoint captured_at,
                                                      ByteSpan image);
  // packet.capture_time must be a multiple of audio_packet_duration.
  void publish_audio(const AudioPacket& packet);
  // Sends cue to the subscribers, and to those that subscribe before it expires. It is idempotent.
  Status publish_cue(TimePoint now, const Cue& cue);

  void set_membership(TimePoint now, const Membership& membership);
  // Closes every subscription, so that encoders stop waiting for this rig at once.
  void start_drain(TimePoint now);
  bool is_drained() const { return is_draining_; }
  RigServerStatus get_status() const;
  ImageCorrector& get_corrector() { return corrector_; }
  Timebase& get_timebase() { return timebase_; }
  const Timebase& get_timebase() const { return timebase_; }

  void handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) override;
  void handle_message(TimePoint now, ConnectionId connection, ByteSpan message) override;
  void handle_closed(TimePoint now, ConnectionId connection, const Error& reason) override;
  void handle_timeout(TimePoint now) override;
  TimePoint get_next_timeout() const override;

 private:
  struct Subscriber {
    ImageLimits limits;
    TimePoint request_time;
    std::vector<ImageCrop> crops;

    std::uint32_t get_max_sample_count(TimePoint now) const {
      return now - request_time < limits.lease_duration ? limits.max_sample_count
                                                        : limits.fallback_sample_count;
    }
  };

  std::optional<Duration> get_capture_offset(TimePoint now) const;
  std::optional<ClusterTime> publish_corrected_image(TimePoint now, TimePoint captured_at,
                                                     ByteSpan image);
  void read_sources(TimePoint now);
  // Both publish what is due and return the time of the next read.
  ClusterTime read_image_source(TimePoint now, ClusterTime cluster_time);
  ClusterTime read_audio_source(ClusterTime cluster_time);
  void record_source_error(ClusterTime capture_time, const Error& error);
  RigImage correct_image(RigImage image) const;
  ByteSpan serialize_image(const RigImage& image);
  void send_image(TimePoint now, ClusterTime capture_time, ByteSpan image);
  void send_image_message(TimePoint now, ConnectionId connection, ClusterTime capture_time,
                          ByteSpan image, bool is_subsampled, std::optional<ClusterTime> crop_time);
  void send_to_subscribers(ByteSpan header, ByteSpan body);
  // Returns false, and counts a skipped message, if the connection's socket is full.
  bool admit_message(ConnectionId connection, std::size_t body_size, std::size_t queue_limit);

  Transport& transport_;
  RigServerOptions options_;
  Timebase timebase_;
  double frame_rate_hz_ = StageRecord{}.frame_rate_hz;
  std::map<ConnectionId, CaptureClockReporter> encoder_connections_;
  std::map<ConnectionId, Subscriber> subscribers_;
  ImageCorrector corrector_;
  CueSet cues_;
  std::optional<AudioEncoder> audio_encoder_;
  AudioDelayLine audio_delay_line_{options_.audio_delay};
  ClusterTime last_image_time_ = ClusterTime::min();
  ClusterTime source_error_time_;
  std::optional<ClusterTime> next_audio_time_;
  TimePoint next_read_time_ = no_timeout;
  TimePoint next_heartbeat_time_ = no_timeout;
  ImageCropper cropper_;
  Bytes image_buffer_, part_buffer_;
  std::size_t image_queue_limit_ = 0;  // For the last image.
  bool is_draining_ = false;
  RigServerStatus status_;
};

}  // namespace voxcast
