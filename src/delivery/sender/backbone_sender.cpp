#include "delivery/sender/backbone_sender.h"

#include <utility>

#include "codec/frame_units.h"
#include "delivery/receiver/playout_delay.h"

namespace voxcast {
namespace {

// Between two blocks of a frame, unless the second is its last. Each block wakes the receiver.
constexpr Duration min_block_interval = 3ms;
// The same for a tile. A relay's cost grows with its blocks, and each has 20 tiles or more.
constexpr Duration min_tile_block_interval = 12ms;
// As the backlog grows from the first value to the second, the layers shrink to the base.
constexpr Duration full_detail_backlog = 120ms;
constexpr Duration base_only_backlog = 250ms;
// After long loss bursts, each base layer and audio packet would otherwise get 32 rows. A
// subscriber that lacks CPU or bandwidth loses such bursts, and can shed only detail.
constexpr double max_excess_parity_row_count = 2;

double compute_wire_size(const EncodedLayer& layer, std::span<const Form> forms) {
  std::size_t size = 0;
  for (const EncodedSlice& slice : layer.slices) {
    for (const Form form : forms) size += slice.get_payload(form).size();
  }
  return static_cast<double>(size) / payload_fraction;
}

}  // namespace

BackboneSender::BackboneSender(Transport& transport, ConnectionId connection,
                               const FrameStore& store, const MediaSenderOptions& options)
    : SenderBase(transport, connection, store, options),
      transport_(transport),
      connection_(connection) {
  // An archive can use a late repair, but the viewers behind a relay cannot.
  transmitter_.set_parity_options({.max_excess_row_count = max_excess_parity_row_count,
                                   .max_repair_delay = max_playout_lateness,
                                   .covers_rare_loss = true});
}

void BackboneSender::handle_request(TimePoint now, const FrameRequest& request) {
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  for (auto frame_index = frames.get_end_index(); frame_index-- > frames.get_begin_index();) {
    const StoredFrame& frame = frames[frame_index];
    if (frame.frame_id != request.frame_id) continue;
    const int layer_end =
        std::min<int>({request.layer_end, offered_layer_count_, frame.prefix_layer_count});
    // A subscription includes the base layer, but not layer 0 of a tile.
    const int layer_begin = std::max<int>(request.layer_begin, frame.tile_id == 0 ? 1 : 0);
    for (int index = layer_begin; index < layer_end; ++index) add_layer(now, {frame_index, index});
    if (open_block_) queue_open_block(now);
    return;
  }
}

void BackboneSender::announce_frame(TimePoint now, std::uint64_t frame_index) {
  const StoredFrame& frame = store_->get_frames()[frame_index];
  if (frame.prefix_layer_count == 0 || !is_frame_sendable(now, frame)) return;
  const int layer_count = std::min<int>(frame.layers[0]->layer_count, offered_layer_count_);
  if (layer_count <= options_.layer_limit || frame.prefix_layer_count < layer_count ||
      std::exchange(announced_frame_index_, frame_index) == frame_index) {
    return;
  }
  send_control_message(
      transport_, connection_,
      FrameNotice{frame.frame_id, static_cast<std::uint8_t>(layer_count), frame.tile_id});
}

void BackboneSender::reset_frames(int /*resumed_layer_count*/) {
  newest_frame_index_.reset();
  open_block_.reset();
  omitted_layer_.reset();
}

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
      add_layer(now, *arrival);
    announce_frame(now, arrival->frame_index);
  }
  // A raised limit applies to the newest frame too, which shortens a subscriber's failover.
  for (int index = std::max(applied_layer_limit_, 0);
       index < std::min(options_.layer_limit, max_layer_count); ++index) {
    if (frames[*newest_frame_index_].layers[index]) add_layer(now, {*newest_frame_index_, index});
  }
  applied_layer_limit_ = options_.layer_limit;
  if (open_block_ && now >= close_time_) queue_open_block(now);
  return open_block_ ? close_time_ : no_timeout;
}

void BackboneSender::apply_feedback(TimePoint now, const MediaFeedback& feedback) {
  pacer_.update_rate(now, transmitter_.get_counters().lost_packet_count);
  if (!feedback.arrivals.empty())
    rate_limit_.update_rate(now, transmitter_.get_link(), Duration(feedback.max_read_delay_us));
}

Pacing BackboneSender::get_pacing() const { return {pacer_.get_rate()}; }

bool BackboneSender::is_layer_within_backlog_limit(TimePoint now, const EncodedLayer& layer) const {
  const Duration backlog = transmitter_.predict_delay(now, transmitter_.get_link().capacity) +
                           transmitter_.get_feedback_lateness(now);
  const double layer_fraction =
      to_seconds(base_only_backlog - backlog) / to_seconds(base_only_backlog - full_detail_backlog);
  return layer.layer_index == 0 || layer.layer_index < layer_fraction * layer.layer_count;
}

bool BackboneSender::admit_layer(TimePoint now, const LayerArrival& arrival, double size) {
  if (arrival.layer_index == 0) return true;
  // A layer is useless without those below it.
  if (omitted_layer_ && omitted_layer_->frame_index == arrival.frame_index &&
      omitted_layer_->layer_index < arrival.layer_index) {
    return false;
  }
  const double sent_size =
      static_cast<double>(transmitter_.get_counters().sent_size + transmitter_.get_unsent_size()) +
      (open_block_ ? open_block_size_ : 0);
  if (rate_limit_.admit_detail(now, size, sent_size)) return true;
  omitted_layer_ = arrival;
  return false;
}

void BackboneSender::add_layer(TimePoint now, const LayerArrival& arrival) {
  const EncodedLayer& layer =
      *store_->get_frames()[arrival.frame_index].layers[arrival.layer_index];
  static_assert(all_forms.back() == Form::Fast);
  const auto forms = std::span(all_forms).first(all_forms.size() - omits_fast_forms_);
  const double size = compute_wire_size(layer, forms);
  if (!is_layer_within_backlog_limit(now, layer) || !admit_layer(now, arrival, size)) return;
  if (open_block_ && (open_block_->frame_index != arrival.frame_index ||
                      open_block_->layer_end != layer.layer_index))
    queue_open_block(now);
  if (!open_block_) {
    open_block_ = {.frame_index = arrival.frame_index, .has_bounds = true};
    open_block_size_ = 0;
    // The other layers of a block from upstream are stored before any timeout.
    close_time_ = std::max(close_time_, now + 1us);
  }
  for (int slice_index = 0; slice_index < std::ssize(layer.slices); ++slice_index) {
    for (const Form form : forms) open_block_->add_unit(make_frame_unit(layer, slice_index, form));
  }
  open_block_size_ += size;
  open_block_->is_last =
      open_block_->layer_end == std::min<int>(layer.layer_count, options_.layer_limit);
  // Layer 0 of a tile waits for layer 1, without which it is useless.
  if (layer.tile_id != 0 && layer.layer_index == 0) close_time_ = now + min_tile_block_interval;
  if (layer.tile_id != 0 && layer.layer_index == 1) close_time_ = now + 1us;
  if ((open_block_->is_urgent() && layer.tile_id == 0) || open_block_->is_last)
    queue_open_block(now);
}

void BackboneSender::queue_open_block(TimePoint now) {
  const BlockContent content = *std::exchange(open_block_, std::nullopt);
  close_time_ = now + (options_.channel == 0 ? min_block_interval : min_tile_block_interval);
  if (store_->has_content(content) &&
      is_frame_sendable(now, store_->get_frames()[*content.frame_index]))
    queue_block(content);
}

}  // namespace voxcast
