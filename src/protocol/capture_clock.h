#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "protocol/clock_estimator.h"
#include "protocol/message_codec.h"

// Carries an upper bound on the clocks that stamp a stage's images along the media path, from the
// rigs to each relay. A capture offset is such a clock minus a node's monotonic clock.
//
// Each hop adds the one-way delay of its requests, so the bound assumes no symmetry. It depends on
// neither the timebase's reference node nor any link that does not carry the stage.
namespace voxcast {

// A sender reports a higher bound at once, before the media that needs it, if the bound has risen
// by more than this.
inline constexpr Duration capture_offset_tolerance = 1ms;
// Every viewer allows for the bound, so a rig or path whose bound exceeds that of the others by
// more than this is not used.
inline constexpr Duration max_capture_offset_excess = 100ms;
// Without frames for this long, a bound is void. It exceeds the longest frame interval.
inline constexpr Duration capture_offset_lifetime = 3s;

// From an encoder to a rig. On the backbone, each SubscribeRequest of a relay counts as one.
struct CaptureClockRequest {
  static constexpr MessageType type = MessageType::CaptureClockRequest;
  std::uint32_t sequence_number = 0;
  static auto get_fields(auto& self) { return std::tie(self.sequence_number); }
};

// Both times refer to the sender's monotonic clock, which no slew or step affects.
struct CaptureClockResponse {
  static constexpr MessageType type = MessageType::CaptureClockResponse;
  std::uint32_t request_sequence_number = 0;
  TimePoint request_receive_time;
  std::optional<Duration> max_capture_offset;  // Absent until the sender has a source.
  static auto get_fields(auto& self) {
    return std::tie(self.request_sequence_number, self.request_receive_time,
                    self.max_capture_offset);
  }
};

// The rises of one path's bound within capture_offset_lifetime. Another path's bound may lack them.
class RecentRises {
 public:
  // Ignores a change that is not positive.
  void add_change(TimePoint now, Duration change);
  Duration compute_sum(TimePoint now) const;

 private:
  std::deque<std::pair<TimePoint, Duration>> rises_;  // By expiry time.
};

// The sending side of one connection.
class CaptureClockReporter {
 public:
  CaptureClockResponse answer_request(TimePoint now, std::uint32_t sequence_number,
                                      std::optional<Duration> max_capture_offset);
  // Returns a response to send, if the last one understates max_capture_offset.
  std::optional<CaptureClockResponse> update_offset(std::optional<Duration> max_capture_offset);

 private:
  std::optional<CaptureClockResponse> response_;
};

// The receiving side of one connection.
class CaptureClockTracker {
 public:
  void record_request(TimePoint now, std::uint32_t sequence_number);
  // Ignores the answer to an unknown request, or to an earlier one than the last answer.
  void add_response(TimePoint now, const CaptureClockResponse& response);
  std::optional<Duration> get_max_offset(TimePoint now) const;
  // Returns the last CaptureClockResponse::max_capture_offset.
  std::optional<Duration> get_sender_offset() const { return sender_offset_; }
  const RecentRises& get_sender_rises() const { return sender_rises_; }

 private:
  struct SentRequest {
    std::uint32_t sequence_number = 0;
    TimePoint time;
  };

  std::deque<SentRequest> requests_;  // From the last one that was answered on.
  ClockEstimator sender_clock_;       // The sender's monotonic clock.
  std::optional<Duration> sender_offset_;
  RecentRises sender_rises_;
};

// A relay's bound for one stage. It outlasts a change to a longer path, since the rigs' clocks are
// the same on every path.
class CaptureOffsetBound {
 public:
  // Takes each frame that connection, which tracker belongs to, supplies.
  void add_frame(TimePoint now, ClusterTime capture_time, ConnectionId connection,
                 const CaptureClockTracker& tracker);
  // As of the last frame.
  std::optional<Duration> get_max_offset() const { return max_offset_; }

 private:
  std::optional<Duration> max_offset_;
  TimePoint frame_time_;
  ConnectionId connection_ = 0;
  Duration sender_offset_{};
};

}  // namespace voxcast
