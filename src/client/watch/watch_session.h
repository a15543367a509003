#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "client/viewer_types.h"
#include "delivery/viewer_report.h"

namespace voxcast {

struct WatchOptions {
  ViewerOptions viewer;
  std::string ca_certificate_pem;
  std::string recording_path;             // If set, it is played instead of a relay's show.
  double bandwidth_limit_mbps = 0;        // 0: none.
  std::uint32_t max_point_count = 0;      // 0: no limit.
  std::uint32_t decode_thread_count = 0;  // 0: the default.
  std::optional<HeadPose> head_pose;
  double duration_s = 0;  // 0: until the show ends.
  bool prints_json = false;
  // Where to save the last displayed frame; each may be empty.
  std::string png_path;
  std::string ply_path;
};

// Plays a show on a virtual 100 Hz display, and prints one line a second and a summary to standard
// output. Fails if the viewer is denied, lacks the recording or displays no frame.
Status run_watch_session(const WatchOptions& options, const std::atomic<bool>& is_stop_requested);

}  // namespace voxcast
