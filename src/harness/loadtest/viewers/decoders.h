#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "core/random.h"
#include "harness/scenario/quality/content_catalog.h"
#include "harness/scenario/viewer/viewer_environment.h"

namespace voxcast {

// Relates the decode times that decoding viewers measure to estimate_decode_time(), separately for
// each highest layer. A layer without measurements uses the nearest one that has some. Thread-safe.
class DecodeCalibration {
 public:
  DecodeCalibration();

  void add_measurement(const FrameUnits& frame, Duration decode_time, int thread_count = 1);
  // Returns the mean time for frame, times the relative deviation of a random recent measurement.
  Duration draw_decode_time(const FrameUnits& frame, Random& random, int thread_count = 1) const;
  DecodeTimeScales get_scales() const;

 private:
  struct Totals {
    Duration measured{}, estimated{};
    int frame_count = 0;
  };

  std::mutex mutex_;
  std::array<Totals, max_layer_count> totals_;
  std::array<std::atomic<double>, max_layer_count> scales_;
  std::array<std::atomic<double>, 1024> deviations_;  // Measured time over mean time.
  std::atomic<std::size_t> deviation_count_ = 0;
};

// Decodes on a thread of its own, reports checksums and adds to calibration.
std::unique_ptr<ViewerDecoder> create_real_decoder(DecodeCalibration& calibration,
                                                   int thread_count);

// Decodes nothing, and reports times drawn from calibration.
std::unique_ptr<ViewerDecoder> create_calibrated_decoder(const DecodeCalibration& calibration,
                                                         std::uint64_t seed, int thread_count = 1);

// The checksum that a decoding viewer reports.
std::uint64_t compute_point_checksum(std::span<const Point> points);

}  // namespace voxcast
