#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <vector>

#include "codec/cues/cue.h"
#include "core/recording_placement.h"
#include "core/rig_image.h"
#include "core/time.h"
#include "scene/scene_description.h"

namespace voxcast {

// What a rig without a camera serves. The content depends only on the capture time, so the rigs of
// a stage agree without coordination, also after a restart.
class ImageSource {
 public:
  virtual ~ImageSource() = default;
  // Starts loading the images of the next frames, without blocking. Returns whether read_image()
  // would return at once, or an error if the image is missing because loading is too slow.
  virtual Result<bool> prefetch_images(ClusterTime /*capture_time*/, Duration /*frame_interval*/) {
    return true;
  }
  virtual Result<RigImage> read_image(ClusterTime capture_time) = 0;
  // Returns the cues of the last image, which may repeat.
  virtual std::vector<Cue> take_cues() { return {}; }
  // Returns lines that tell the operator how the source was interpreted.
  virtual std::vector<std::string> get_notes() const { return {}; }
};

// The view of one rig of a synthetic show, whose scene time is the capture time.
Result<std::unique_ptr<ImageSource>> make_scene_source(SceneDescription scene, int rig_index);

struct RecordingOptions {
  // One directory in the TUM RGB-D layout (rgb.txt, depth.txt), or PLY files and directories.
  std::vector<std::filesystem::path> inputs;
  double frame_rate_hz = 30;                   // PLY only: RGB-D frames have timestamps.
  std::array<double, 3> volume_m = {4, 4, 3};  // Of the stage: width, depth and height.
  double voxel_size_m = 0.004;                 // Of the stage.
  RecordingPlacement placement;
};

// Loops a recording in real time. One rig serves all of it.
Result<std::unique_ptr<ImageSource>> open_recording_source(const RecordingOptions& options);

}  // namespace voxcast
