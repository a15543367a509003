#pragma once

#include <array>
#include <cstdint>

#include <boost/lockfree/spsc_queue.hpp>

#include "client/cue_tracker.h"
#include "client/native/viewer.h"

namespace voxcast {

// Holds cues from the decoding of their frame until its display. One thread adds them, and one
// polls, which never blocks or allocates. Further cues are lost while it is full.
class CueExchange {
 public:
  void add_cue(const ScheduledFrame& frame, const ReceivedCue& received) {
    Entry entry{get_playback_epoch(frame),
                frame.frame_id.capture_time,
                {received.cue.capture_time, received.end_time, received.is_replaced}};
    copy_text(received.cue.channel, entry.cue.channel);
    copy_text(received.cue.text, entry.cue.text);
    queue_.push(entry);
  }

  // Returns the next cue of the frames up to the displayed one, which has these values.
  std::optional<DisplayedCue> poll_cue(std::uint32_t playback_epoch, ClusterTime capture_time) {
    while (queue_.read_available() > 0 && queue_.front().playback_epoch < playback_epoch)
      queue_.pop();
    if (queue_.read_available() == 0 || queue_.front().playback_epoch > playback_epoch ||
        queue_.front().frame_time > capture_time) {
      return std::nullopt;
    }
    Entry entry;
    queue_.pop(entry);
    return entry.cue;
  }

 private:
  static constexpr std::size_t capacity = 256;

  struct Entry {
    std::uint32_t playback_epoch = 0;
    ClusterTime frame_time;
    DisplayedCue cue;
  };

  boost::lockfree::spsc_queue<Entry, boost::lockfree::capacity<capacity>> queue_;
};

}  // namespace voxcast
