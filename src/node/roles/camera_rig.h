#pragma once

#include <mutex>
#include <optional>

#include "calibration/image_rectifier.h"
#include "node/role_host.h"
#include "node/roles/marker_tracker.h"
#include "rig/camera_sink.h"
#include "rig/capture_time_converter.h"
#include "rig/rig_server.h"

namespace voxcast {

// A rig whose images a camera's driver publishes from a thread of its own. A driver that does not
// know its camera's pose gives a matrix of zeros. A pose from the marker board replaces the
// driver's.
class CameraRig final : public CameraSink {
 public:
  CameraRig(RoleHost& host, std::shared_ptr<AudioSource> audio_source);

  // Returns when the rig has drained. After that, publishing fails with the process's exit status.
  void run_server();
  const RigServer& get_server() const { return *server_; }

  // The following are thread-safe. capture_time is on the clock of ClockReading::system_time. An
  // image that the network thread has not sent yet is replaced, so no queue can grow.
  Status publish_image(TimePoint capture_time, CameraCalibration calibration,
                       const std::uint16_t* depths, const Color* colors);
  Status publish_raw_images(TimePoint capture_time, RawCalibration calibration,
                            const std::uint16_t* depths, const Color* colors) override;
  void set_driver_error(std::string message) override;
  // capture_time may be in the future, and sets cue.capture_time. It waits for the network thread.
  Status publish_cue(TimePoint capture_time, Cue cue);

 private:
  struct PendingImage {
    TimePoint capture_time;
    RigImage image;
    bool has_pose;
  };

  Status queue_image(TimePoint capture_time, Result<RigImage> image, bool has_pose);
  void send_pending_image();
  void restore_pose();
  Status store_pose(const std::string& text);
  nlohmann::json describe_status();

  RoleHost& host_;
  std::unique_ptr<RigServer> server_;
  MarkerTracker marker_tracker_;
  std::optional<MarkerPose> marker_pose_;
  bool has_driver_pose_ = true;  // In the last image.

  std::mutex rectifier_mutex_;
  std::optional<ImageRectifier> rectifier_;

  std::mutex mutex_;  // Guards the rest.
  Status exit_status_;
  std::string driver_error_;
  std::optional<PendingImage> pending_image_;
  TimePoint newest_capture_time_ = TimePoint::min();
  CaptureTimeConverter time_converter_;
};

}  // namespace voxcast
