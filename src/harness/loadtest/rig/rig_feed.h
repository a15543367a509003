#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "core/bytes.h"
#include "core/time.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

struct RigFeedSettings {
  double frame_rate_hz = 30;
  std::int64_t frame_count = 0;  // Of the whole run.
  Duration sensor_latency{};
  double clock_drift_ppm = 0;
  double max_clock_drift_ppm = 0;  // The largest magnitude among all rigs.
  ClusterTime min_timebase_start;
};

// Written by the harness while the rig runs.
struct RigFeedControl {
  std::atomic<TimePoint> time_zero = no_timeout;
  std::atomic<bool> is_stopped = false;
  std::atomic<Duration> extra_delay = 0us;
};

struct RigFeedFrame {
  int image_index = 0;  // Written by the harness before the run; the rest by the rig.
  ClusterTime timestamp;
  TimePoint capture_time;
  Duration output_delay{};  // Beyond sensor_latency.
  std::atomic<bool> is_published = false;
};

// Shared memory between the harness and one rig process: serialized images and fault settings one
// way, the log of captures the other. It outlives the rig, so a restarted rig resumes at once.
class RigFeed {
 public:
  static Result<std::unique_ptr<RigFeed>> create(const RigFeedSettings& settings);
  // path is the result of get_path() in the process that created the feed.
  static Result<std::unique_ptr<RigFeed>> open(const std::string& path);
  ~RigFeed();

  std::string get_path() const;
  const RigFeedSettings& get_settings() const { return header_->settings; }
  RigFeedControl& get_control() const { return header_->control; }
  std::span<RigFeedFrame> get_frames() const;

  Status write_image(int image_index, ByteSpan image);
  // Frees the image's memory.
  void remove_image(int image_index);
  // Returns false if the image has not been written.
  bool read_image(int image_index, Bytes& image) const;

 private:
  struct Header {
    RigFeedSettings settings;
    RigFeedControl control;
  };

  Status map_header();

  FileDescriptor file_;
  Header* header_ = nullptr;
};

}  // namespace voxcast
