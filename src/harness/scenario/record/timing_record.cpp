#include "harness/scenario/record/timing_record.h"

namespace voxcast {

void TimingRecorder::add_frames(const NodeName& name, Role role, std::vector<FrameTiming> frames) {
  NodeTimingRecord& node = record_[name];
  node.role_name = get_role_name(role);
  for (FrameTiming& frame : frames) {
    if (!is_frame_timed(frame.frame_id.capture_time, frame_stride_)) continue;
    entry_count_ += 1 + frame.viewers.size();
    node.frames.push_back(std::move(frame));
  }
  if (entry_count_ <= max_entry_count_) return;
  frame_stride_ *= 2;
  for (auto& [other_name, other] : record_) {
    std::erase_if(other.frames, [&](const FrameTiming& frame) {
      if (is_frame_timed(frame.frame_id.capture_time, frame_stride_)) return false;
      entry_count_ -= 1 + frame.viewers.size();
      return true;
    });
  }
}

void TimingRecorder::add_resource_use(const NodeName& name, std::string_view role_name,
                                      const ResourceRecord& resources) {
  NodeTimingRecord& node = record_[name];
  node.role_name = role_name;
  node.resources.push_back(resources);
}

}  // namespace voxcast
