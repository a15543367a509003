#pragma once

#include "rig/image_source.h"

namespace voxcast {

// A sequence of frames on disk, placed on the stage.
class Recording {
 public:
  virtual ~Recording() = default;
  // Returns the start of each frame, from 0, followed by the end of the last one.
  virtual std::vector<double> get_frame_times_s() const = 0;
  // Thread-safe.
  virtual Result<RigImage> load_frame(std::size_t frame_index) const = 0;
  virtual std::vector<std::string> get_notes() const = 0;
};

// Loops recording in real time.
std::unique_ptr<ImageSource> make_recording_source(std::unique_ptr<Recording> recording);

Result<std::unique_ptr<Recording>> open_ply_recording(const RecordingOptions& options);
Result<std::unique_ptr<Recording>> open_rgbd_recording(const RecordingOptions& options);
// Plays the frames of a .vxc file, without its sound.
Result<std::unique_ptr<Recording>> open_vxc_recording(const RecordingOptions& options);

}  // namespace voxcast
