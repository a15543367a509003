#pragma once

#include "delivery/receiver/arrival_log.h"
#include "delivery/receiver/block_assembler.h"
#include "delivery/receiver/packet_size_monitor.h"
#include "delivery/viewer_report.h"
#include "transport/transport.h"

namespace voxcast {

// The receiving end of one subscription: reassembles media and sends feedback to the MediaSender.
// A relay or archive passes each layer to make_shared_layer(), a viewer to its PlayoutBuffer.
// Make a new receiver for each channel, that is, for each new sender or stage switch.
class MediaReceiver {
 public:
  MediaReceiver(Transport& transport, ConnectionId connection, MediaChannel channel,
                PayloadMode payload_mode = PayloadMode::Keep);

  // Takes a MessageType::Media message; ignores a malformed one or one of another channel. The
  // result is valid until the next call. The caller rejects capture times from the future.
  const ReceivedMedia& handle_message(TimePoint now, ByteSpan message);
  // Viewers only. Call after each decode, and when the bandwidth limit or head pose changes.
  void set_viewer_report(TimePoint now, const ViewerReport& report);

  void handle_timeout(TimePoint now);
  TimePoint get_next_timeout() const { return feedback_time_; }
  const PacketSizeMonitor& get_size_monitor() const { return size_monitor_; }

 private:
  void send_feedback(TimePoint now);
  Duration measure_read_delay(TimePoint now);

  Transport* transport_;
  ConnectionId connection_;
  TimePoint feedback_time_ = no_timeout;
  TimePoint earliest_feedback_time_ = TimePoint::min();  // By a viewer's rate limit.
  TimePoint last_feedback_time_ = TimePoint::min();
  // Transport::get_busy_time() at the last feedback, and at the last one that idle time followed.
  std::optional<Duration> last_busy_time_;
  Duration busy_time_before_idle_{};
  ArrivalLog arrival_log_;
  PacketSizeMonitor size_monitor_;
  BlockAssembler assembler_;
  MediaFeedback feedback_;
  Bytes feedback_message_;
};

}  // namespace voxcast
