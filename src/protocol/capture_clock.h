#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "core/capture_bound.h"
#include "protocol/clock_estimator.h"
#include "protocol/message_codec.h"

// Translates a frame's CaptureBound from one monotonic clock to the next, from the rigs to the
// viewer. An offset is a remote clock minus the local monotonic clock.
//
// A hop adds the one-way delay of its requests, so the bound assumes no symmetry. If both ends have
// a confirmed UTC offset (cluster/time_service.h), it adds at most their errors instead. The bound
// does not depend on the timebase.
namespace voxcast {

// A rig reports a higher offset before the image that has it, if it has risen by more than this.
inline constexpr Duration capture_offset_tolerance = 1ms;
// Every viewer allows for the bound, so a rig or path whose bound exceeds that of the others by
// more than this is not used.
inline constexpr Duration max_capture_offset_excess = 100ms;

// From an encoder to a rig. On the backbone, each SubscribeRequest of a relay counts as one.
struct CaptureClockRequest {
  static constexpr MessageType type = MessageType::CaptureClockRequest;
  std::uint32_t sequence_number = 0;
  static auto get_fields(auto& self) { return std::tie(self.sequence_number); }
};

// Both times refer to the sender's monotonic clock.
struct CaptureClockResponse {
  static constexpr MessageType type = MessageType::CaptureClockResponse;
  std::uint32_t request_sequence_number = 0;
  TimePoint request_receive_time;
  // From a synchronized rig: of the clock that stamps the images that follow on the connection.
  std::optional<Duration> max_capture_offset;
  std::optional<OffsetRange> utc_offset;  // Confirmed.
  // From a publisher: the age that it can prove for the stage's frames when it has them, even if it
  // has no subscription now. Zero if unknown.
  Duration provable_frame_age{};
  static auto get_fields(auto& self) {
    return std::tie(self.request_sequence_number, self.request_receive_time,
                    self.max_capture_offset, self.utc_offset, self.provable_frame_age);
  }
};

// Returns the offset of a remote monotonic clock. Round trips need no assumption, so they prevail
// if by_utc contradicts them.
OffsetRange narrow_offset(const OffsetRange& by_round_trips,
                          const std::optional<OffsetRange>& by_utc);

// A rig's side of one connection.
class CaptureClockReporter {
 public:
  void record_response(const CaptureClockResponse& response) { response_ = response; }
  // Returns a response to send, if the last one understates max_capture_offset.
  std::optional<CaptureClockResponse> update_offset(std::optional<Duration> max_capture_offset);

 private:
  std::optional<CaptureClockResponse> response_;
};

// A node's receiving side of one connection.
class CaptureClockTracker {
 public:
  void record_request(TimePoint now, std::uint32_t sequence_number);
  // Takes no round trip from the answer to an unknown request, or to an earlier one than the last
  // answer. Returns the result of ClockEstimator::add_sample(). utc_offset is the local one.
  bool add_response(TimePoint now, const CaptureClockResponse& response,
                    const std::optional<OffsetRange>& utc_offset);
  // Of the sender's monotonic clock.
  std::optional<OffsetRange> get_sender_offset(TimePoint now) const;
  // Of the clock with which the sender, a rig, stamps its images.
  std::optional<Duration> get_max_offset(TimePoint now) const;
  // As in CaptureClockResponse, with this hop. It changes only with a response.
  std::optional<Duration> get_provable_frame_age() const { return provable_frame_age_; }

 private:
  struct SentRequest {
    std::uint32_t sequence_number = 0;
    TimePoint time;
  };

  std::deque<SentRequest> requests_;           // From the last one that was answered on.
  ClockEstimator sender_clock_;                // The sender's monotonic clock.
  std::optional<OffsetSample> offset_by_utc_;  // The same clock, by the two UTC offsets.
  std::optional<Duration> capture_offset_;
  std::optional<Duration> provable_frame_age_;
};

// A relay's or viewer's upper bounds on the offset of each stream's encoder. A stream has one
// monotonic clock, so the lowest bound from any path holds for its frames from every path.
//
// Together with a sender's lower bound on the encoder's clock, it also bounds that sender's clock.
// The sender's next stream inherits this, so its bound does not depend on a slower round trip.
class EncoderOffsetTable {
 public:
  // Takes a frame's bound as the sender on connection states it, and the offset of that sender.
  void add_bound(TimePoint now, std::uint64_t stream_id, ConnectionId connection,
                 const CaptureBound& bound, OffsetRange sender_offset);
  std::optional<Duration> find_max_offset(TimePoint now, std::uint64_t stream_id) const;
  // Returns bound as the local node states it to its own receivers. Call after add_bound().
  std::optional<CaptureBound> translate_bound(TimePoint now, std::uint64_t stream_id,
                                              const CaptureBound& bound,
                                              std::optional<OffsetRange> sender_offset) const;
  // Call when round trips contradict each other: a monotonic clock has stopped, as in a paused VM.
  void clear_bounds() { *this = {}; }

 private:
  struct Entry {
    std::uint64_t stream_id = 0;
    ConnectionId connection = 0;
    TimePoint time;
    Duration max_offset{};

    Duration get_max_offset(TimePoint now) const {
      return max_offset + compute_max_drift(now - time);
    }
  };

  struct Sender {
    Entry current;                   // Bounds the sender's clock by its last frame.
    std::optional<Entry> inherited;  // The lowest such bound at a change of its stream.
  };

  // Removes the Sender of connection, and returns the bound that its frames of stream_id inherit.
  std::optional<Entry> take_inherited_bound(TimePoint now, std::uint64_t stream_id,
                                            ConnectionId connection);

  std::vector<Sender> senders_;  // By the time of their last frame.
  std::vector<Entry> entries_;   // By time. Those of one stream are also sorted by their bound.
};

}  // namespace voxcast
