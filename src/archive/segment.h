#pragma once

#include <algorithm>
#include <vector>

#include "archive/segment_record.h"
#include "codec/encoded_frame.h"
#include "core/audio_packet.h"
#include "core/stage_state.h"

namespace voxcast {

// A prefix of a frame's layers, at least the base. Each slice has exactly one of its two payloads,
// except in a spool.
using ArchivedFrame = std::vector<SharedLayer>;

inline ClusterTime get_capture_time(const ArchivedFrame& frame) {
  return frame[0]->frame_id.capture_time;
}

inline constexpr int audio_slots_per_segment = segment_duration / audio_packet_duration;

// One interval of one stage. Its frames decode in order without any other segment.
struct Segment {
  SegmentKey key;
  std::vector<ArchivedFrame> frames;  // In increasing capture time.
  std::vector<AudioPacket> audio_packets;
  // The capture times, in order, of the frames and audio packets that the audience did not get.
  std::vector<ClusterTime> off_air_times;
  // The first capture under each command that was in force, in ascending order of command_id. Empty
  // in the initial state, and in the recordings of earlier releases.
  std::vector<StageStamp> stamps{};
  // The frames of all tile streams, with at least two layers, by capture time and then stream id.
  // Read them with join_tiles(). A spool may hold tiles without any frame.
  std::vector<ArchivedFrame> tiles{};

  // Tiles alone cannot be displayed.
  bool has_base_media() const { return !frames.empty() || !audio_packets.empty(); }
  bool is_off_air(ClusterTime capture_time) const {
    return std::ranges::binary_search(off_air_times, capture_time);
  }
  // Of the frames and audio packets, in order.
  std::vector<ClusterTime> list_capture_times() const;
  // See SegmentSummary::audio_slots.
  std::uint64_t compute_audio_slots() const;
};

// Counts every form, and each audio packet at its largest size.
std::size_t count_payload_bytes(const Segment& segment);

// Keeps the earliest time of each command. Ignores a stamp whose command_id is 0.
void add_stamp(std::vector<StageStamp>& stamps, const StageStamp& stamp);

// XXH3 of the frame's bytes in a segment file.
std::uint64_t compute_frame_hash(const ArchivedFrame& frame);
// Returns the records of segment.frames, as a report of segment has them.
std::vector<FrameRecord> make_frame_records(const Segment& segment);
std::vector<TileRecord> make_tile_records(const Segment& segment);

struct SerializedSegment {
  SegmentRecord record;
  std::string contents;
  std::uint64_t audio_slots = 0;
  std::vector<StageStamp> stamps{};
  std::vector<TileRecord> tiles{};
};

SerializedSegment serialize_segment(const Segment& segment);
Result<Segment> parse_segment(std::string_view contents);

}  // namespace voxcast
