#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "archive/segment.h"
#include "audio/audio_source.h"
#include "replay/segment_audio_decoder.h"
#include "rig/image_source.h"

namespace voxcast {

// Plays archived segments as a rig's sources, one in each second of the cluster timebase. One
// thread adds segments and the rig's thread reads them. Each segment is decoded ahead on a
// thread of its own, since a large frame takes longer than a frame interval.
class SegmentPlayer : public ImageSource, public AudioSource {
 public:
  explicit SegmentPlayer(double voxel_size_m);

  // True if all media of segment is off air, so that add_segment() omits it.
  static bool is_skipped(const Segment& segment);

  // Blocks while a few seconds are queued. Returns false once close_queue() was called.
  bool add_segment(Segment segment);
  void close_queue();
  // Excludes segments that were skipped for being off air. For the adding thread only.
  std::size_t get_added_count() const { return added_count_; }
  // True once the queue is closed and everything in it was played.
  bool is_finished();

  Result<RigImage> read_image(ClusterTime capture_time) override;
  std::vector<Cue> take_cues() override { return std::exchange(cues_, {}); }
  // Gives silence where no sound plays, since frames without sound count as a loss in a recording.
  bool read_block(ClusterTime capture_time, AudioBlock& output) override;
  // The same, but returns false instead of silence.
  bool read_recorded_block(ClusterTime capture_time, AudioBlock& output);

 private:
  struct DecodedSegment {
    Segment segment;                                 // Without frames.
    std::map<ClusterTime, Result<RigImage>> images;  // Those not played yet.
    std::map<ClusterTime, std::vector<Cue>> cues;    // By frame.
  };
  struct Position {
    DecodedSegment* decoded = nullptr;
    ClusterTime recorded_time;
  };

  static DecodedSegment decode_segment(Segment segment, double voxel_size_m);
  Position find_position(ClusterTime capture_time);

  std::mutex mutex_;
  std::condition_variable queue_has_space_;
  std::deque<std::future<DecodedSegment>> queue_;
  bool is_closed_ = false;
  std::size_t added_count_ = 0;

  // For the rig's thread only.
  double voxel_size_m_;
  std::optional<IntervalIndex> next_index_;
  std::map<IntervalIndex, DecodedSegment> playing_segments_;  // By the interval in which they play.
  Result<RigImage> image_;                                    // Repeated until the next one is due.
  std::vector<Cue> cues_;
  SegmentAudioDecoder audio_decoder_;
};

}  // namespace voxcast
