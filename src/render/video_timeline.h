#pragma once

#include <deque>
#include <map>

#include "audio/playout/audio_decoder.h"
#include "render/video_writer.h"

namespace voxcast {

// Resamples recorded frames to a video's constant rate, each with the sound of its time. Omitted
// time is cut out of both.
class VideoTimeline {
 public:
  VideoTimeline(VideoWriter& writer, int frame_rate_hz)
      : writer_(writer), frame_rate_hz_(frame_rate_hz) {}

  // capture_time is a multiple of audio_packet_duration. Time without a block is silent.
  void add_sound(ClusterTime capture_time, const AudioBlock& block);
  // Capture times must increase. All sound before sound_end_time must have been added.
  Status add_frame(ClusterTime capture_time, std::shared_ptr<const StageCloud> cloud,
                   ClusterTime sound_end_time);
  // Ends the current scene after its last frame, and writes the rest of it. Call it before omitted
  // time, and at the end.
  Status end_scene();

 private:
  struct Frame {
    ClusterTime capture_time;
    std::shared_ptr<const StageCloud> cloud;
  };

  // Writes the video's frames that start before end_time, and whose sound ends by sound_end_time.
  Status write_frames(ClusterTime end_time, ClusterTime sound_end_time);
  std::vector<float> take_samples();  // Of the next frame.

  VideoWriter& writer_;
  int frame_rate_hz_;
  std::int64_t frame_index_ = 0;
  ClusterTime origin_;  // The capture time that the current scene would have at the video's start.
  Duration capture_interval_{};
  std::deque<Frame> frames_;  // Of the current scene, from the one that is shown.
  std::map<ClusterTime, AudioBlock> blocks_;
};

}  // namespace voxcast
