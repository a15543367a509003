#pragma once

#include <mutex>

#include "calibration/rig_calibrator.h"
#include "encoder/bounded_queue_worker.h"
#include "rig/captured_frame.h"

namespace voxcast {

struct CalibrationStatus {
  std::map<NodeName, RigCalibration> rigs;
  bool is_converging = true;
};

// Runs a RigCalibrator on a thread of its own, on about one frame a second. Thread-safe.
class CalibrationWorker {
 public:
  void offer_frame(CapturedFrame frame);
  // Discards what earlier frames showed, and converges anew from the rigs' current corrections.
  void restart_calibration();
  CalibrationStatus get_status() const;

 private:
  void add_frame(const CapturedFrame& frame);

  mutable std::mutex mutex_;  // Guards the following three.
  std::shared_ptr<RigCalibrator> calibrator_ = std::make_shared<RigCalibrator>();
  CalibrationStatus status_;
  ClusterTime last_capture_time_ = ClusterTime::min();
  BoundedQueueWorker<CapturedFrame> worker_{
      [this](const CapturedFrame& frame) { add_frame(frame); }};
};

}  // namespace voxcast
