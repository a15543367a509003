#pragma once

#include <cstdint>
#include <memory>

#include "delivery/frame_store.h"
#include "delivery/wire/media_packet.h"
#include "protocol/viewer_messages.h"
#include "transport/transport.h"

namespace voxcast {

// Audio reaches a relay well before the frame captured with it, so toward a viewer it can wait for
// the next base layer and needs no packet of its own.
inline constexpr Duration max_viewer_audio_wait = 40ms;
// As MediaSender::get_awaited_layer_count(): a change of FrameStore::get_tile_completion_count()
// needs a call too, and no layer of the base stream does.
inline constexpr int all_tiles_layer_count = max_layer_count + 1;

enum class SenderMode : std::uint8_t {
  Viewer,    // One form of the units that the viewer's link and decoder can take in time.
  Backbone,  // Both forms of every slice.
};

struct MediaSenderOptions {
  SenderMode mode = SenderMode::Viewer;
  TransportKind transport_kind = TransportKind::Datagram;
  MediaChannel channel = 0;
  int layer_limit = max_layer_count;                       // 1 sends only the base layer and audio.
  ClusterTime earliest_capture_time = ClusterTime::min();  // Nothing older is ever sent.
  std::optional<ResumePoint> resume_point;                 // Viewer mode.
  bool sends_capture_bounds = true;                        // An archive node needs none.
};

// Counters run from construction.
struct MediaSenderStatus {
  std::uint64_t sent_size = 0;       // Bytes on the wire, with SRTP, UDP and IPv4 headers.
  std::uint64_t parity_size = 0;     // The part that is parity.
  std::uint64_t delivered_size = 0;  // The part that feedback has confirmed.
  std::uint64_t sent_packet_count = 0;
  std::uint64_t repair_packet_count = 0;
  std::uint64_t reported_packet_count = 0;  // As received or as lost.
  std::uint64_t lost_packet_count = 0;
  std::uint64_t sent_frame_count = 0;
  std::uint64_t skipped_frame_count = 0;  // For lack of budget.
  std::uint64_t cut_frame_count = 0;      // Sent below the level, because of a backlog.
  int layer_count = 0;                    // Of the last frame.
  // The wire rate that the sender would use without set_rate_limit(); for a max-min fair share.
  double demand_mbps = 0;
  double base_layer_mbps = 0;      // The part of demand_mbps for the base layer and audio.
  double budget_mbps = 0;          // What rate control allows, whatever the content needs.
  double congestion = 0;           // See ByteBudget.
  bool is_link_saturated = false;  // See ByteBudget.
  double capacity_mbps = 0;        // Estimate for the link.
  Duration round_trip_time{};
  Duration queue_delay{};  // The standing queue toward the receiver.
};

// The sending end of one subscription: chooses, paces and repairs what a FrameStore holds. It
// starts at its resume point, or with the newest stored frame. See docs/delivery.md.
class MediaSender {
 public:
  virtual ~MediaSender() = default;

  // Sends what is due. Call it after additions to the store, and at get_next_timeout().
  virtual void send_pending(TimePoint now) = 0;
  // Viewer mode: the first part of send_pending(), which must follow. With it, a relay serves every
  // viewer's base layer before any viewer's detail.
  virtual void send_base_layers(TimePoint now) = 0;
  // Takes a MessageType::MediaFeedback message, and may send. Returns false, with no effect, for a
  // malformed message or one of another channel.
  virtual bool handle_feedback(TimePoint now, ByteSpan message) = 0;
  // Changes only in send_pending() and handle_feedback(), and then exceeds their now.
  virtual TimePoint get_next_timeout() const = 0;
  // After send_pending(): a detail layer needs no further call unless it completes this many layers
  // of its frame. In viewer mode, audio needs one within max_viewer_audio_wait.
  virtual int get_awaited_layer_count() const = 0;
  // After send_pending(): a new base layer needs a further call only after this time.
  virtual Duration get_base_layer_wait() const { return {}; }
  // Viewer mode: starts loading the sender's state into the cache. On a thread with hundreds of
  // senders, the calls above would otherwise miss the cache for one line after another.
  virtual void prefetch_state() const {}
  // The same for the queues that this state points to. It waits until the state has been loaded.
  virtual void prefetch_queues() const {}

  // Drops all that is unsent, keeps the link's estimates, and continues from store on channel.
  virtual void switch_stage(const FrameStore& store, MediaChannel channel) = 0;
  // ClusterTime::max() suspends all media, repairs included.
  virtual void set_earliest_capture_time(ClusterTime capture_time) = 0;
  virtual void set_layer_limit(int layer_limit) = 0;
  // Viewer mode: caps the mean wire rate of all media and repairs, at first infinite. Below
  // base_layer_mbps, up to two frames in three are skipped, evenly; audio continues.
  virtual void set_rate_limit(double /*rate_limit_mbps*/) {}
  // Viewer mode: limits the rate as the viewer's bandwidth_limit_kbps does, so the base layer and
  // audio are exempt. It also limits demand_mbps. 0 removes it.
  virtual void set_rate_cap(double /*rate_cap_mbps*/) {}
  // Viewer mode: while set, the base layer of an uncongested stream waits for its detail, for up to
  // a frame interval, so that a frame takes one send instead of two.
  virtual void set_frame_batching(bool /*is_enabled*/) {}
  // Viewer mode: while set, only congestion postpones that, and not the stream's start or a small
  // frame.
  virtual void set_cpu_bound(bool /*is_cpu_bound*/) {}

  virtual MediaSenderStatus get_status() const = 0;
  // For a recent timed frame, returns its age when the last byte of its first layer_count layers
  // was first sent, and forgets the frame.
  virtual std::optional<Duration> take_send_age(ClusterTime capture_time, int layer_count) = 0;
};

// transport and store must outlive the sender.
std::unique_ptr<MediaSender> make_media_sender(Transport& transport, ConnectionId connection,
                                               const FrameStore& store,
                                               const MediaSenderOptions& options);

}  // namespace voxcast
