#include "encoder/calibration_worker.h"

#include <algorithm>

#include "encoder/thread_priority.h"

namespace voxcast {
namespace {

// Neither is a multiple of a common strobe period.
constexpr Duration converging_interval = 220ms;
constexpr Duration steady_interval = 1020ms;

}  // namespace

void CalibrationWorker::offer_frame(CapturedFrame frame) {
  if (frame.is_subsampled || frame.calibrations.empty()) return;
  if (!frame.crop_times.empty() &&
      std::ranges::none_of(frame.calibrations, &ImageCalibration::is_comparable))
    return;
  std::unique_lock lock(mutex_);
  if (frame.capture_time <
      last_capture_time_ + (status_.is_converging ? converging_interval : steady_interval))
    return;
  last_capture_time_ = frame.capture_time;
  lock.unlock();
  worker_.submit_job(std::move(frame), {});
}

void CalibrationWorker::restart_calibration() {
  const std::lock_guard lock(mutex_);
  calibrator_ = std::make_shared<RigCalibrator>();
  status_ = {};
}

CalibrationStatus CalibrationWorker::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void CalibrationWorker::add_frame(const CapturedFrame& frame) {
  lower_thread_priority();
  std::vector<CalibrationView> views;
  for (std::size_t index = 0; index < frame.images.size(); ++index) {
    const auto& [correction, is_comparable] = frame.calibrations[index];
    if (is_comparable)
      views.push_back(
          {frame.rig_names[index], &frame.images[index], correction, !frame.crop_times.empty()});
  }
  std::unique_lock lock(mutex_);
  const std::shared_ptr<RigCalibrator> calibrator = calibrator_;
  lock.unlock();
  std::map<NodeName, RigCalibration> rigs = calibrator->add_frame(views);
  lock.lock();
  if (calibrator != calibrator_) return;
  rigs.merge(status_.rigs);
  status_ = {std::move(rigs), calibrator->is_converging()};
}

}  // namespace voxcast
