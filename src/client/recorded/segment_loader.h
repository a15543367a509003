#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/recorded/part_reader.h"
#include "client/recorded/sequence_selector.h"

namespace voxcast {

// What a viewer can use, besides what its link carries.
struct PlaybackLimits {
  double bandwidth_mbps = 0;          // 0: no limit.
  std::uint32_t max_point_count = 0;  // 0: no limit.
  std::optional<HeadPose> head_pose = {};
  double decode_rate = std::numeric_limits<double>::infinity();  // Decode cost a second.
};

// Keeps the segments ahead of a player in memory. Heads are small, and are read far ahead, so that
// picture and sound outlast an outage. Detail is read shortly ahead, so that it follows the link
// and the view.
class SegmentLoader {
 public:
  static constexpr std::size_t min_detail_segment_count = 3;  // With the one that plays next.
  static constexpr std::size_t min_head_count = 8, max_head_count = 32;

  explicit SegmentLoader(PartReader& reader) : reader_(reader) {}

  // Drops the segments before first_index, and reads those from it on.
  void load_segments(TimePoint now, const ShowTimeline& timeline, SegmentIndex first_index,
                     const PlaybackLimits& limits);
  // When load_segments() has work without further input.
  TimePoint get_next_timeout() const { return next_timeout_; }
  // Returns the error of a head that is damaged, or that the reader may not read.
  Status handle_read_result(TimePoint now, PartReadResult result);
  // Also cancels all reads.
  void clear_segments();
  // Call after a stall: more heads are then read ahead.
  void grow_buffer() { head_count_ = std::min(2 * head_count_, max_head_count); }
  ReadId allocate_read_id() { return ++last_read_id_; }

  // Returns null until the head has arrived. A segment that does not exist has no frames.
  std::shared_ptr<const BufferedSegment> find_segment(SegmentIndex index) const;
  bool has_detail(SegmentIndex index) const;
  // Ends the segment's download, and selects among what has arrived. Requires its head.
  void start_segment(TimePoint now, SegmentIndex index);

 private:
  // One attempt to read the detail of a segment.
  struct Download {
    TimePoint start_time;
    TimePoint first_byte_time = no_timeout;
    double size = 0, received_size = 0;
    int read_count = 0;
  };
  struct Entry {
    std::vector<TimeRange> on_air_ranges;
    std::shared_ptr<BufferedSegment> segment;
    bool is_head_requested = false;
    TimePoint retry_time = TimePoint::min();
    bool is_detail_chosen = false;
    double chosen_link_rate = 0, chosen_decode_rate = 0;  // The estimates behind that choice.
    bool is_started = false;
    std::optional<Download> download;
  };
  struct Read {
    SegmentIndex segment_index = 0;
    std::optional<std::size_t> run_index;  // Absent for a head.
    int layer_index = 0;
    SliceMask slices = 0;
    std::uint32_t needed_size = 0;
    TimePoint start_time = {};  // Of a head.
  };

  void start_download(TimePoint now, SegmentIndex index, Entry& entry,
                      const PlaybackLimits& limits);
  void read_sequences(TimePoint now, Read read, Entry& entry);
  void abandon_download(TimePoint now, SegmentIndex index, Entry& entry);
  void cancel_reads(SegmentIndex index);
  void add_rate_sample(double size, Duration duration);

  PartReader& reader_;
  SequenceSelector selector_;
  std::map<SegmentIndex, Entry> entries_;
  std::map<ReadId, Read> reads_;
  ReadId last_read_id_ = 0;
  std::size_t head_count_ = min_head_count;
  Duration latency_{};               // From a request to its first byte, without a queue.
  std::optional<double> link_rate_;  // Bytes a second.
  TimePoint download_end_time_ = TimePoint::min();
  TimePoint next_timeout_ = no_timeout;
};

}  // namespace voxcast
