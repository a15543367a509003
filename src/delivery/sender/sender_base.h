#pragma once

#include "delivery/media_sender.h"
#include "delivery/sender/block_transmitter.h"

namespace voxcast {

// What viewer and backbone senders share: audio, feedback and the assembly of blocks. A subclass
// chooses the units.
class SenderBase : public MediaSender {
 public:
  SenderBase(Transport& transport, ConnectionId connection, const FrameStore& store,
             const MediaSenderOptions& options);

  void send_pending(TimePoint now) final;
  void send_base_layers(TimePoint now) final;
  bool handle_feedback(TimePoint now, ByteSpan message) final;
  TimePoint get_next_timeout() const final { return next_timeout_; }
  void switch_stage(const FrameStore& store, MediaChannel channel) final;
  void set_earliest_capture_time(ClusterTime capture_time) final;
  void set_layer_limit(int layer_limit) final;
  MediaSenderStatus get_status() const override;
  std::optional<Duration> take_send_age(ClusterTime capture_time, int layer_count) final {
    return transmitter_.get_send_ages().take_age(capture_time, layer_count);
  }

 protected:
  // Discards all state that refers to frames. resumed_layer_count is 0 without a resume point,
  // which options_ holds until this returns.
  virtual void reset_frames(int resumed_layer_count) = 0;
  // Passes the units that are due to queue_block(). Returns when to call it again.
  virtual TimePoint queue_frames(TimePoint now) = 0;
  virtual void queue_base_layers(TimePoint /*now*/) {}
  virtual void apply_feedback(TimePoint /*now*/, const MediaFeedback& /*feedback*/) {}
  virtual void handle_abandoned_layer(const AbandonedLayer& /*layer*/) {}
  // Returns how long audio may wait for a base layer to travel with.
  virtual Duration get_max_audio_wait() const { return {}; }
  virtual Pacing get_pacing() const = 0;
  // Returns the age after which a receiver has no use for a repair.
  virtual Duration get_repair_age(bool is_urgent) const = 0;

  // Adds the pending audio to a base layer.
  void queue_block(BlockContent content);

  bool is_frame_sendable(TimePoint now, const StoredFrame& frame) const;
  // Returns each stored layer once, in arrival order; null if there is none left.
  const LayerArrival* poll_layer_arrival();

  const FrameStore* store_;
  MediaSenderOptions options_;
  BlockTransmitter transmitter_;
  bool repeats_audio_ = false;  // Each audio packet is then also sent in the next block.
  int last_layer_count_ = 0;    // Of the last frame.

 private:
  // Returns false while all media is suspended.
  bool prepare_to_send(TimePoint now);
  Duration get_max_age() const;
  bool is_receiver_unresponsive() const;
  void restart_stream();
  void process_abandoned_layers();
  TimePoint queue_overdue_audio(TimePoint now);
  ClusterTime add_pending_audio(BlockContent& content);
  void schedule_block(BlockContent content, ClusterTime capture_time, TimePoint local_capture_time);

  Transport* transport_;
  ConnectionId connection_;
  bool needs_restart_ = true;
  TimePoint next_timeout_ = no_timeout;
  std::uint64_t first_frame_index_ = 0;
  std::uint64_t arrival_index_ = 0;
  std::uint64_t audio_index_ = 0;  // Of the first packet not yet queued.
  std::uint64_t sent_frame_count_ = 0;

  MediaFeedback feedback_;  // Reused, to avoid allocations.
};

}  // namespace voxcast
