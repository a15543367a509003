#include "harness/loadtest/viewers/decoders.h"

#include <xxhash.h>

#include <condition_variable>

#include "codec/frame_decoder.h"
#include "harness/loadtest/harness_thread.h"
#include "harness/scenario/quality/codec_cost_model.h"
#include "runtime/clock.h"
#include "runtime/cpu_time.h"
#include "runtime/decode_threads.h"
#include "runtime/thread_heap.h"

namespace voxcast {
namespace {

// A layer's first decodes include the growth of the decoder's buffers.
constexpr int warm_up_frame_count = 5;
constexpr std::size_t decoder_heap_size = 48 << 20;  // The decoder's memory limit.

int get_top_layer(const FrameUnits& frame) {
  int layer_index = frame.units.back().layer_index;
  for (const FrameUnits& tile : frame.tiles)
    layer_index = std::max(layer_index, get_top_layer(tile));
  return layer_index;
}

// Copies the units' payloads to payloads, which must have the capacity for all of them: a
// reallocation would invalidate the spans.
void copy_payloads(FrameUnits& frame, Bytes& payloads) {
  for (FrameUnit& unit : frame.units) {
    payloads.insert(payloads.end(), unit.payload.begin(), unit.payload.end());
    unit.payload = ByteSpan(payloads).last(unit.payload.size());
  }
  for (FrameUnits& tile : frame.tiles) copy_payloads(tile, payloads);
}

class RealDecoder : public ViewerDecoder {
 public:
  RealDecoder(DecodeCalibration& calibration, int thread_count)
      : calibration_(calibration), thread_count_(thread_count) {}

  // Copies the payloads, since the viewer may leave during the decode.
  void start_decode(int, const FrameUnits& frame) override {
    Job job{frame};
    job.payloads.reserve(count_payload_bytes(frame));
    copy_payloads(job.frame, job.payloads);
    const std::lock_guard lock(mutex_);
    job_ = std::move(job);
    job_arrival_.notify_one();
  }

  std::optional<DecodeOutcome> poll_outcome() override {
    const std::lock_guard lock(mutex_);
    return std::exchange(outcome_, std::nullopt);
  }

 private:
  struct Job {
    FrameUnits frame;
    Bytes payloads;
  };

  void run_jobs(const std::stop_token& stop_token) {
    prefault_thread_heap(decoder_heap_size);
    // Several threads are timed by the wall clock, so no node may preempt them. On a small machine,
    // they would starve the nodes instead, which have no real-time priority there.
    constexpr int min_large_core_count = 16;
    configure_current_thread("decoder",
                             thread_count_ > 1 && count_available_cores() >= min_large_core_count
                                 ? ThreadPriority::AboveNodes
                                 : ThreadPriority::High);
    std::unique_lock lock(mutex_);
    while (job_arrival_.wait(lock, stop_token, [&] { return job_.has_value(); })) {
      const Job job = *std::exchange(job_, std::nullopt);
      lock.unlock();
      const DecodeOutcome outcome = decode_frame(job.frame);
      lock.lock();
      outcome_ = outcome;
    }
  }

  DecodeOutcome decode_frame(const FrameUnits& frame) {
    points_.resize(std::max(points_.size(), get_max_point_count(frame)));
    const Duration start_time = read_decode_clock();
    const Result<std::size_t> point_count =
        decoder_.decode(frame, std::span(points_), threads_.get_executor());
    const Duration duration = read_decode_clock() - start_time;
    if (!point_count) return {.has_succeeded = false, .cpu_duration = duration};
    calibration_.add_measurement(frame, duration, thread_count_);
    return {.cpu_duration = duration,
            .checksum = compute_point_checksum(std::span(points_).first(*point_count))};
  }

  // One thread is timed in CPU time, which equals its wall time on an idle core. Several threads
  // are timed in wall time, since they also wait for each other.
  Duration read_decode_clock() const {
    return thread_count_ == 1 ? get_thread_cpu_time() : get_monotonic_time().time_since_epoch();
  }

  DecodeCalibration& calibration_;
  const int thread_count_;  // At most max_decode_thread_count.
  DecodeThreads threads_{thread_count_};
  FrameDecoder decoder_;
  PointCloud points_;
  std::mutex mutex_;
  std::condition_variable_any job_arrival_;
  std::optional<Job> job_;
  std::optional<DecodeOutcome> outcome_;
  std::jthread thread_{std::bind_front(&RealDecoder::run_jobs, this)};
};

class CalibratedDecoder : public ViewerDecoder {
 public:
  CalibratedDecoder(const DecodeCalibration& calibration, std::uint64_t seed, int thread_count)
      : calibration_(calibration),
        thread_count_(thread_count),
        random_(Random(seed).derive_stream("decode time")) {}

  void start_decode(int, const FrameUnits& frame) override {
    outcome_ =
        DecodeOutcome{.cpu_duration = calibration_.draw_decode_time(frame, random_, thread_count_)};
  }
  std::optional<DecodeOutcome> poll_outcome() override {
    return std::exchange(outcome_, std::nullopt);
  }

 private:
  const DecodeCalibration& calibration_;
  const int thread_count_;
  Random random_;
  std::optional<DecodeOutcome> outcome_;
};

}  // namespace

DecodeCalibration::DecodeCalibration() {
  for (std::atomic<double>& scale : scales_) scale = 1;
}

void DecodeCalibration::add_measurement(const FrameUnits& frame, Duration decode_time,
                                        int thread_count) {
  const std::lock_guard lock(mutex_);
  Totals& totals = totals_[get_top_layer(frame)];
  if (++totals.frame_count <= warm_up_frame_count) return;
  const Duration estimated_time = estimate_decode_time(frame, thread_count);
  totals.measured += decode_time;
  totals.estimated += estimated_time;
  for (int layer = 0; layer < max_layer_count; ++layer) {
    int nearest = get_top_layer(frame);
    for (int other = 0; other < max_layer_count; ++other) {
      if (totals_[other].estimated > 0us && std::abs(other - layer) < std::abs(nearest - layer))
        nearest = other;
    }
    scales_[layer] = to_seconds(totals_[nearest].measured) / to_seconds(totals_[nearest].estimated);
  }
  deviations_[deviation_count_ % deviations_.size()] =
      to_seconds(decode_time) / to_seconds(estimated_time) / scales_[get_top_layer(frame)];
  ++deviation_count_;
}

Duration DecodeCalibration::draw_decode_time(const FrameUnits& frame, Random& random,
                                             int thread_count) const {
  const std::size_t count = std::min(deviation_count_.load(), deviations_.size());
  const double deviation = count == 0 ? 1 : deviations_[random.draw_index(count)].load();
  return std::chrono::round<Duration>(estimate_decode_time(frame, thread_count) * deviation *
                                      scales_[get_top_layer(frame)].load());
}

DecodeTimeScales DecodeCalibration::get_scales() const {
  DecodeTimeScales scales;
  std::copy(scales_.begin(), scales_.end(), scales.begin());
  return scales;
}

std::unique_ptr<ViewerDecoder> create_real_decoder(DecodeCalibration& calibration,
                                                   int thread_count) {
  return std::make_unique<RealDecoder>(calibration, count_decode_threads(thread_count));
}

std::unique_ptr<ViewerDecoder> create_calibrated_decoder(const DecodeCalibration& calibration,
                                                         std::uint64_t seed, int thread_count) {
  return std::make_unique<CalibratedDecoder>(calibration, seed, count_decode_threads(thread_count));
}

std::uint64_t compute_point_checksum(std::span<const Point> points) {
  // The page probe computes the same in JavaScript, which lacks fast 64-bit multiplication.
  return XXH32(points.data(), points.size_bytes(), 0);
}

}  // namespace voxcast
