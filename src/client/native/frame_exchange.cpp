#include "client/native/frame_exchange.h"

#include <algorithm>

namespace voxcast {

VertexBuffer& FrameExchange::acquire_buffer() {
  while (!acquired_slot_) {
    Slot& slot =
        *std::ranges::min_element(slots_, {}, [](const Slot& other) { return other.tag.load(); });
    if (slot.tag.exchange(in_use_tag) != in_use_tag) acquired_slot_ = &slot;
  }
  return acquired_slot_->buffer;
}

void FrameExchange::publish_frame(const ScheduledFrame& frame) {
  ScheduledFrame tagged = frame;
  std::exchange(acquired_slot_, nullptr)->tag = tagged.buffer_tag = ++published_count_;
  queue_.push(tagged);
}

const DisplayedFrame* FrameExchange::select_frame(TimePoint now, TimePoint display_time) {
  queue_.consume_all([&](const ScheduledFrame& frame) { gate_.add_frame(now, frame); });
  displayed_frame_.is_new = false;
  if (const std::optional<ScheduledFrame> frame = gate_.select_frame(now, display_time - now)) {
    for (Slot& slot : slots_) {
      std::uint64_t expected_tag = frame->buffer_tag;
      if (!slot.tag.compare_exchange_strong(expected_tag, in_use_tag)) continue;
      if (displayed_slot_) displayed_slot_->tag = free_tag;
      displayed_slot_ = &slot;
      displayed_frame_ = {.points = std::span(slot.buffer.storage).first(slot.buffer.point_count),
                          .voxel_size = slot.buffer.voxel_size,
                          .is_new = true,
                          .description = *frame};
      break;
    }
  }
  return displayed_slot_ ? &displayed_frame_ : nullptr;
}

}  // namespace voxcast
