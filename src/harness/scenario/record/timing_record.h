#pragma once

#include <map>
#include <string>

#include "runtime/resource_meter.h"
#include "timing/frame_sampling.h"
#include "timing/frame_timing.h"

namespace voxcast {

inline constexpr const char* load_generator_role_name = "load_generator";

struct ResourceRecord {
  ClusterTime end_time;  // Only for an encoder or relay.
  ResourceUse use;
  bool operator==(const ResourceRecord&) const = default;
};

// What one process reported during a run.
struct NodeTimingRecord {
  std::string role_name;
  std::vector<FrameTiming> frames;
  std::vector<ResourceRecord> resources;  // By time.
  bool operator==(const NodeTimingRecord&) const = default;
};

using TimingRecord = std::map<NodeName, NodeTimingRecord>;

// Builds a TimingRecord in bounded memory. Whenever it exceeds max_entry_count frames and viewer
// samples, it drops half of the capture times, the same on every node.
class TimingRecorder {
 public:
  explicit TimingRecorder(std::size_t max_entry_count = 1'000'000)
      : max_entry_count_(max_entry_count) {}

  void add_frames(const NodeName& name, Role role, std::vector<FrameTiming> frames);
  void add_resource_use(const NodeName& name, std::string_view role_name,
                        const ResourceRecord& resources);
  TimingRecord take_record() { return std::move(record_); }

 private:
  std::size_t max_entry_count_;
  std::size_t entry_count_ = 0;
  std::uint64_t frame_stride_ = timed_frame_stride;
  TimingRecord record_;
};

}  // namespace voxcast
