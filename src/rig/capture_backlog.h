#pragma once

#include <map>

#include "rig/backlog_messages.h"
#include "transport/transport.h"

namespace voxcast {

// Keeps in memory what a rig captures while it hears from no encoder, until one has fetched it for
// the archive.
class CaptureBacklog {
 public:
  // Beyond max_size bytes, the oldest captures are dropped.
  explicit CaptureBacklog(Transport& transport, std::size_t max_size = 256 << 20)
      : transport_(transport), max_size_(max_size) {}

  // header and body form a RigImage or RigAudio message.
  void add_capture(TimePoint now, ClusterTime capture_time, ByteSpan header, ByteSpan body);
  // For each clock request, which an encoder sends every 250 ms while it reads from the rig.
  void record_contact(TimePoint now, ConnectionId connection);
  void add_encoder(ConnectionId connection, const NodeName& name) {
    encoders_[connection] = {name};
  }
  void remove_encoder(ConnectionId connection) { encoders_.erase(connection); }
  // Until the next contact, no capture is kept. For a stage that has ended.
  void suspend_recording() { contact_time_.reset(); }
  void handle_request(TimePoint now, ConnectionId connection, const RigBacklogRequest& request);

 private:
  using CaptureMap = std::multimap<ClusterTime, Bytes>;  // RigBacklogMedia messages.

  struct Encoder {
    NodeName name;
    TimePoint contact_time = TimePoint::min();
  };

  // Every rig selects the first by name of the encoders that it hears from.
  bool is_selected(TimePoint now, ConnectionId connection) const;
  void discard_oldest_capture();
  void send_status(ConnectionId connection, std::optional<ClusterTime> end_time);

  Transport& transport_;
  std::size_t max_size_;
  std::map<ConnectionId, Encoder> encoders_;
  std::optional<TimePoint> contact_time_;                   // With any encoder.
  ClusterTime newest_capture_time_, contact_capture_time_;  // Now, and at contact_time_.
  CaptureMap recent_captures_;  // An encoder that fails now may not have spooled these.
  CaptureMap captures_;
  std::size_t size_ = 0;  // Of captures_.
  TimePoint outage_end_time_ = TimePoint::min();
};

}  // namespace voxcast
