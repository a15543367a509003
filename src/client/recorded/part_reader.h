#pragma once

#include <cstdint>
#include <functional>

#include "timeshift/packed_segment.h"

namespace voxcast {

using ReadId = std::uint32_t;

struct PartRead {
  ReadId id = 0;
  PartId part;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;  // 0: the whole part.
  ClusterTime due_time;    // An earlier one is more urgent.
};

struct PartReadResult {
  ReadId id = 0;
  // NotFound and PermissionDenied are final. After any other error, the player reads again.
  Result<Bytes> bytes;
  TimePoint first_byte_time;
};

// Where a RecordingPlayer gets a recording: a relay, a web server or a file. The driver passes the
// result of each read that was not canceled to RecordingPlayer::handle_read_result(), after
// start_read() has returned.
class PartReader {
 public:
  using ResultHandler = std::function<void(PartReadResult result)>;

  virtual ~PartReader() = default;

  virtual void start_read(TimePoint now, const PartRead& read) = 0;
  virtual void cancel_read(ReadId id) = 0;
  // True if the timeline never changes.
  virtual bool is_static() const { return true; }
  // One read may include this many unneeded bytes between two needed ranges of a part.
  virtual std::uint32_t get_max_gap_size() const { return max_part_size; }
};

}  // namespace voxcast
