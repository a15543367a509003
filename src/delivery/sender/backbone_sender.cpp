#include "delivery/sender/backbone_sender.h"

#include "codec/frame_units.h"

namespace voxcast {
namespace {

// Spreads a large frame over a few milliseconds, so that it fits the receiver's socket buffer.
constexpr double backbone_pacing_rate = to_bytes_per_second(1000);
// As the backlog grows from the first value to the second, the layers shrink to the base.
constexpr Duration full_detail_backlog = 120ms;
constexpr Duration base_only_backlog = 250ms;

}  // namespace

void BackboneSender::reset_frames(int /*resumed_layer_count*/) { newest_frame_index_.reset(); }

TimePoint BackboneSender::queue_frames(TimePoint now) {
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  if (!newest_frame_index_ || !frames.contains(*newest_frame_index_)) {
    newest_frame_index_.reset();
    applied_layer_limit_ = options_.layer_limit;
  }
  while (const LayerArrival* arrival = poll_layer_arrival()) {
    if (!newest_frame_index_ || frames[arrival->frame_index].frame_id.capture_time >
                                    frames[*newest_frame_index_].frame_id.capture_time) {
      newest_frame_index_ = arrival->frame_index;
    }
    if (arrival->layer_index < std::min(applied_layer_limit_, options_.layer_limit))
      queue_layer(now, *arrival);
  }
  // A raised limit applies to the newest frame too, which shortens a subscriber's failover.
  for (int index = std::max(applied_layer_limit_, 0);
       index < std::min(options_.layer_limit, max_layer_count); ++index) {
    if (frames[*newest_frame_index_].layers[index]) queue_layer(now, {*newest_frame_index_, index});
  }
  applied_layer_limit_ = options_.layer_limit;
  return no_timeout;
}

Pacing BackboneSender::get_pacing() const { return {backbone_pacing_rate, max_burst_packet_count}; }

void BackboneSender::queue_layer(TimePoint now, const LayerArrival& arrival) {
  const StoredFrame& frame = store_->get_frames()[arrival.frame_index];
  if (!is_frame_sendable(now, frame)) return;
  const EncodedLayer& layer = *frame.layers[arrival.layer_index];
  const Duration backlog =
      transmitter_.predict_delay(now, transmitter_.get_link().get_recent_capacity()) +
      transmitter_.get_feedback_lateness(now);
  const double layer_fraction =
      to_seconds(base_only_backlog - backlog) / to_seconds(base_only_backlog - full_detail_backlog);
  if (layer.layer_index > 0 && layer.layer_index >= layer_fraction * layer.layer_count) return;

  for (int slice_index = 0; slice_index < std::ssize(layer.slices); ++slice_index) {
    add_unit(make_frame_unit(layer, slice_index, Form::Key));
    if (!layer.slices[slice_index].delta_payload.empty())
      add_unit(make_frame_unit(layer, slice_index, Form::Delta));
  }
  add_layer(layer);
  queue_block(arrival.frame_index,
              layer.layer_index + 1 == std::min<int>(layer.layer_count, options_.layer_limit));
}

}  // namespace voxcast
