#pragma once

#include <array>
#include <atomic>
#include <span>

#include <boost/lockfree/spsc_queue.hpp>

#include "client/display_gate.h"
#include "client/native/viewer.h"

namespace voxcast {

struct VertexBuffer {
  PointCloud storage;  // Only grows.
  std::size_t point_count = 0;
  float voxel_size = 0;
};

// Passes decoded frames from one producer thread to the render thread, through the DisplayGate.
// The render thread never blocks, allocates or copies points.
class FrameExchange {
 public:
  // False once the render thread has not called select_frame() for several seconds.
  bool can_publish() const { return queue_.write_available() > 0; }
  // Returns the buffer to decode into. If none is free, the oldest undisplayed frame is lost.
  VertexBuffer& acquire_buffer();
  // Hands the acquired buffer to the render thread.
  void publish_frame(const ScheduledFrame& frame);

  // Render thread. Returns null before the first frame. The result is valid until the next call.
  const DisplayedFrame* select_frame(TimePoint now, TimePoint display_time);

 private:
  // One for each frame that the gate can hold. One more is displayed, one is being decoded, and one
  // is in queue_. With fewer, acquire_buffer() would overwrite the frame that is due next.
  static constexpr std::size_t slot_count = DisplayGate::capacity + 3;
  static constexpr std::size_t queue_capacity = 256;
  // Ordered so that acquire_buffer() takes the minimum.
  static constexpr std::uint64_t free_tag = 0;
  static constexpr std::uint64_t in_use_tag = UINT64_MAX;

  struct Slot {
    std::atomic<std::uint64_t> tag = free_tag;  // Or the buffer_tag of a published frame.
    VertexBuffer buffer;
  };

  std::array<Slot, slot_count> slots_;
  // Holds every decoded frame, even if its buffer was reused: the gate follows the reference chain.
  boost::lockfree::spsc_queue<ScheduledFrame, boost::lockfree::capacity<queue_capacity>> queue_;
  Slot* acquired_slot_ = nullptr;
  std::uint64_t published_count_ = 0;

  DisplayGate gate_;
  Slot* displayed_slot_ = nullptr;
  DisplayedFrame displayed_frame_;
};

}  // namespace voxcast
