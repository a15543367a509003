#include "delivery/sender/viewer_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/random.h"

namespace voxcast {
namespace {

constexpr double payload_fraction = static_cast<double>(fragment_size) / full_packet_size;
// Audio, block headers and the two short packets of each frame, in wire bytes per second.
constexpr double fixed_overhead_rate = to_bytes_per_second(0.25);

constexpr double saturated_frame_fraction = 2.0 / 3;  // At a rate limit of 0.
constexpr double min_frame_fraction = 0.57;           // 17 of 30 frames; P5 is checked at 15.
constexpr Duration capacity_probe_interval = 100ms;   // Beyond one round trip.

// The cap on bytes in flight, as the time that a frame's last packet waits at the bottleneck. The
// viewer's deadline sets it within this range, beyond one frame interval.
constexpr Duration min_queue_cap = 27ms;
constexpr Duration max_queue_cap = 77ms;
constexpr Duration deadline_margin = 15ms;
// While feedback is overdue, the link is assumed to have dropped to this rate, and its queue to
// grow by at least the stream's fraction of the capacity, within the range below.
constexpr double silent_link_rate = to_bytes_per_second(9);
constexpr double min_silent_queue_growth = 0.1;
constexpr double max_silent_queue_growth = 0.5;

// Fractions of the frame interval that the viewer's decoder may use: on average, and for one frame.
constexpr double mean_decode_load = 0.86;
constexpr double peak_decode_load = 1.15;

// A small frame's base layer waits this long for its detail, which halves the cost of sending it.
constexpr Duration max_base_layer_wait = 4ms;
constexpr Duration merge_delay = 2s;  // After the last large frame or sign of congestion.
// With fewer packets in each frame, one burst of lost packets would be a long freeze.
constexpr double min_merged_fragment_count = 3;
// Detail waits at least this long for its layers, since a viewer's deadline adapts to their delay.
constexpr Duration min_detail_wait = 60ms;
// The costs of a nearly empty frame are mostly overhead, and do not scale.
constexpr double max_scene_cut_scale = 4;
// A base layer announces detail unless this many frames before it had none.
constexpr std::uint64_t detail_history_frame_count = 4;

// Returns the longest delay after which a frame that is sent at this age can still be displayed.
// The path takes half a round trip, and the viewer's clock error the other half.
Duration get_max_delay(const DelayEstimator& delays, Duration age) {
  constexpr Duration decode_and_display_time = 45ms;
  return max_frame_age - decode_and_display_time - delays.get_min_round_trip_time() - age;
}

bool is_detail_arriving(const RingBuffer<StoredFrame>& frames, std::uint64_t frame_index) {
  for (std::uint64_t offset = 0; offset <= detail_history_frame_count; ++offset) {
    if (!frames.contains(frame_index - offset) || frames[frame_index - offset].layers[1])
      return true;
  }
  return false;
}

// units is a BlockContent or DecodedUnits.
void add_base_units(const StoredFrame& frame, auto& units) {
  for (int slice_index = 0; slice_index < std::ssize(frame.layers[0]->slices); ++slice_index) {
    units.add_unit(make_frame_unit(*frame.layers[0], slice_index, Form::Key));
  }
}

}  // namespace

ViewerSender::ViewerSender(Transport& transport, ConnectionId connection, const FrameStore& store,
                           const MediaSenderOptions& options)
    : SenderBase(transport, connection, store, options),
      frame_credit_(Random(connection).draw_uniform(0, 1)) {}

void ViewerSender::set_rate_limit(double rate_limit_mbps) {
  rate_limit_ = to_bytes_per_second(rate_limit_mbps);
}

void ViewerSender::set_egress_congested(bool is_congested) {
  is_egress_congested_ = is_congested;
  if (is_congested) rate_controller_.remove_ceiling();
}

MediaSenderStatus ViewerSender::get_status() const {
  MediaSenderStatus status = SenderBase::get_status();
  const double level =
      level_selector_.find_level(compute_budget(std::numeric_limits<double>::infinity()), 1);
  status.demand_mbps = to_megabits_per_second(compute_wire_rate(level));
  status.deadline_age = report_.deadline_age;
  return status;
}

void ViewerSender::reset_frames(int resumed_layer_count) {
  resumed_layer_count_ = resumed_layer_count;
  first_detail_index_ = std::max<std::uint64_t>(store_->get_frames().get_end_index(), 1) - 1;
  frames_awaiting_detail_.clear();
  reference_tracker_ = {};
  newest_capture_time_ = ClusterTime::min();
}

int ViewerSender::get_awaited_layer_count() const {
  // A frame that waits has a timeout, unless media is suspended.
  if (frames_awaiting_detail_.empty() || get_next_timeout() == no_timeout)
    return std::numeric_limits<int>::max();
  return get_target_layer_count(store_->get_frames()[frames_awaiting_detail_.front().index]);
}

void ViewerSender::queue_base_layers(TimePoint now) {
  while (const LayerArrival* arrival = poll_layer_arrival()) {
    if (arrival->layer_index == 0) start_frame(now, arrival->frame_index);
  }
}

TimePoint ViewerSender::queue_frames(TimePoint now) {
  queue_base_layers(now);
  TimePoint timeout = no_timeout;
  while (timeout == no_timeout && !frames_awaiting_detail_.empty())
    timeout = queue_waiting_frame(now);
  return timeout;
}

// Queues what is due of the first frame that awaits detail. Returns until when it waits for more
// layers, or no_timeout after removing it.
TimePoint ViewerSender::queue_waiting_frame(TimePoint now) {
  WaitingFrame& waiting = frames_awaiting_detail_.front();
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  if (frames.contains(waiting.index) && is_frame_sendable(now, frames[waiting.index])) {
    const StoredFrame& frame = frames[waiting.index];
    if (frame.prefix_layer_count < get_target_layer_count(frame)) {
      if (!waiting.is_base_layer_queued) {
        if (now < frame.arrival_time + max_base_layer_wait)
          return frame.arrival_time + max_base_layer_wait;
        queue_base_layer(waiting.index, false);
        waiting.is_base_layer_queued = true;
      }
      const Duration transit_time = transmitter_.get_delays().get_min_round_trip_time() / 2 +
                                    store_->get_frame_interval() / 2;
      const TimePoint deadline =
          std::max(frame.arrival_time + min_detail_wait,
                   frame.local_capture_time + report_.deadline_age - transit_time);
      if (now < deadline) return deadline;
    }
    queue_remaining_layers(now, waiting);
  }
  frames_awaiting_detail_.pop_front();
  return no_timeout;
}

void ViewerSender::apply_feedback(TimePoint now, const MediaFeedback& feedback) {
  rate_controller_.update_rate(now, transmitter_.get_link(), transmitter_.get_counters(),
                               get_max_delay(transmitter_.get_delays(), base_layer_age_));
  if (!feedback.viewer_report) return;
  const ViewerReport& report = *feedback.viewer_report;
  if (report.reduced_frame && report.reduced_frame != report_.reduced_frame) {
    reference_tracker_.reduce_frame(*report.reduced_frame);
  }
  view_filter_.set_head_pose(report.head_pose);
  report_ = report;
}

void ViewerSender::handle_abandoned_layer(const AbandonedLayer& layer) {
  if (!store_->get_frames().contains(layer.frame_index)) return;
  reference_tracker_.reduce_frame({store_->get_frames()[layer.frame_index].frame_id.capture_time,
                                   static_cast<std::uint8_t>(layer.layer_index)});
}

Pacing ViewerSender::get_pacing() const {
  return rate_controller_.get_pacing(transmitter_.get_link());
}

// A late base layer still ends a freeze, and takes almost no time to decode.
Duration ViewerSender::get_repair_age(bool is_urgent) const {
  // Once no more frames can be skipped, a repair only displaces another packet at a full egress.
  if (is_egress_congested_ &&
      rate_limit_ < std::lerp(fixed_overhead_rate, compute_wire_rate(1), min_frame_fraction))
    return {};
  return report_.deadline_age + (is_urgent ? store_->get_frame_interval() : Duration{});
}

FrameCost ViewerSender::compute_budget(double rate_limit) const {
  double rate = std::min(rate_limit, rate_controller_.get_target_rate(transmitter_.get_link()));
  if (report_.bandwidth_limit_kbps > 0)
    rate = std::min(rate, to_bytes_per_second(report_.bandwidth_limit_kbps / 1000.0));
  const Duration interval = store_->get_frame_interval();
  return {
      .size = std::max(rate - fixed_overhead_rate, 0.0) * payload_fraction * to_seconds(interval),
      .decode_cost = report_.decode_rate == 0
                         ? std::numeric_limits<double>::infinity()
                         : report_.decode_rate * to_milliseconds(interval) * mean_decode_load};
}

// Returns the payload bytes that can be sent now without exceeding the cap on the queue or the
// frame's lifetime. A packet in the bottleneck's buffer cannot be cancelled (F2).
double ViewerSender::compute_size_limit(TimePoint now, const StoredFrame& frame) const {
  const LinkEstimator& link = transmitter_.get_link();
  const DelayEstimator& delays = link.get_delays();
  const Duration age = now - frame.local_capture_time;
  const Duration min_arrival_age = age + delays.get_min_round_trip_time() / 2;
  const double capacity = link.get_safe_capacity();
  const Duration usual_delay = delays.get_path_delay() + store_->get_frame_interval();
  const Duration max_delay =
      std::min(std::clamp(report_.deadline_age - deadline_margin - min_arrival_age,
                          usual_delay + min_queue_cap, usual_delay + max_queue_cap),
               get_max_delay(delays, age));

  const double payload_rate = level_selector_.get_mean_size(level_selector_.get_level()) /
                              to_seconds(store_->get_frame_interval());
  const double silent_queue_growth =
      std::max(payload_rate / silent_link_rate - 1,
               std::clamp(payload_rate / link.get_capacity(), min_silent_queue_growth,
                          max_silent_queue_growth));
  const double available_seconds =
      to_seconds(max_delay - transmitter_.predict_delay(now, capacity)) -
      to_seconds(transmitter_.get_feedback_lateness(now)) * silent_queue_growth;
  return payload_fraction *
         (available_seconds * capacity - static_cast<double>(transmitter_.get_unsent_size()));
}

int ViewerSender::get_target_layer_count(const StoredFrame& frame) const {
  return std::min({static_cast<int>(std::ceil(level_selector_.get_level())), options_.layer_limit,
                   int{frame.layers[0]->layer_count}});
}

void ViewerSender::update_level(TimePoint now, std::uint64_t frame_index) {
  // The upper layers of the newest frames are still on their way.
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  std::uint64_t sample_index = frame_index;
  for (std::uint64_t offset = 1;
       offset <= detail_history_frame_count && frames.contains(frame_index - offset); ++offset) {
    if (frames[frame_index - offset].prefix_layer_count > frames[sample_index].prefix_layer_count) {
      sample_index = frame_index - offset;
    }
  }
  // After a cut, the base layer is the first sign of how the other layers have changed.
  const double point_count = frames[frame_index].layers[0]->slices[0].point_count + 1.0;
  const double sample_point_count = frames[sample_index].layers[0]->slices[0].point_count + 1.0;
  level_selector_.add_frame(frames[sample_index], view_filter_,
                            is_scene_cut(point_count, sample_point_count)
                                ? std::min(point_count / sample_point_count, max_scene_cut_scale)
                                : 1);
  if (resumed_layer_count_ > 0) resume_level(std::exchange(resumed_layer_count_, 0));
  if (frames[sample_index].prefix_layer_count > 1) {
    rate_controller_.update_demand(std::min(compute_wire_rate(max_layer_count), rate_limit_),
                                   store_->get_frame_interval(), transmitter_.get_link());
  }
  level_selector_.update_level(now, compute_budget(rate_limit_),
                               reference_tracker_.is_chain_unreliable());
}

void ViewerSender::resume_level(int layer_count) {
  // One frame may be far from the mean, as under a strobe.
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  for (auto index = frames.get_begin_index(); index < frames.get_end_index(); ++index)
    level_selector_.add_frame(frames[index], view_filter_, 1);
  // The top layer may have had only some of its slices.
  const double rate = compute_wire_rate(layer_count - 0.5);
  transmitter_.set_initial_capacity(rate_controller_.set_initial_rate(rate));
  level_selector_.skip_ramp();
}

double ViewerSender::compute_wire_rate(double level) const {
  return level_selector_.get_mean_size(level) / to_seconds(store_->get_frame_interval()) /
             payload_fraction +
         fixed_overhead_rate;
}

// On a link that is slower than the base layer, skipping frames lets the others arrive in time. The
// prediction assumes that the link still drains, so lost feedback alone skips nothing.
bool ViewerSender::can_arrive_in_time(TimePoint now, TimePoint local_capture_time,
                                      double size) const {
  const LinkEstimator& link = transmitter_.get_link();
  const Duration delay = transmitter_.predict_delay(now, link.get_capacity());
  if (delay <= link.get_delays().get_path_delay())
    return true;  // Nothing of this stream is queued.
  const Duration transfer_time = from_seconds(size / payload_fraction / link.get_capacity());
  return delay + transfer_time <= get_max_delay(link.get_delays(), now - local_capture_time);
}

// Audio forms no trains. If it filled a low estimate of the capacity, nothing would ever raise it.
bool ViewerSender::is_capacity_probe_due(TimePoint now) const {
  const DelayEstimator& delays = transmitter_.get_delays();
  return now > base_layer_send_time_ + delays.get_round_trip_time() + capacity_probe_interval &&
         delays.get_last_delay() < get_max_delay(delays, base_layer_age_) &&
         transmitter_.get_feedback_lateness(now) == 0ms;
}

// Call once per frame. A relay whose egress is below the sum of its base layers skips frames
// evenly; otherwise its bottleneck would drop a packet from most frames of every viewer. So does
// the sender on a saturated link, whose queue the base layers alone might keep full.
bool ViewerSender::consume_frame_credit() {
  const double base_size = std::max(level_selector_.get_mean_size(1) / payload_fraction, 1.0);
  const double interval_seconds = to_seconds(store_->get_frame_interval());
  double fraction =
      rate_limit_ == 0 || rate_controller_.is_link_saturated() ? saturated_frame_fraction : 1;
  if (rate_limit_ > 0 && (rate_limit_ - fixed_overhead_rate) * interval_seconds < base_size) {
    // Audio, headers and repairs count too. Repairs beyond the limit would sustain their own cause.
    const auto sent_size = static_cast<double>(transmitter_.get_counters().sent_size);
    const double other_size =
        sent_size - std::exchange(counted_size_, sent_size).value_or(sent_size);
    fraction = std::clamp((rate_limit_ * interval_seconds - other_size) / base_size,
                          min_frame_fraction, fraction);
  } else {
    counted_size_.reset();
  }
  frame_credit_ += fraction;
  if (frame_credit_ < 1) return false;
  --frame_credit_;
  if (counted_size_) *counted_size_ += base_size;
  return true;
}

void ViewerSender::start_frame(TimePoint now, std::uint64_t frame_index) {
  const StoredFrame& frame = store_->get_frames()[frame_index];
  if (!is_frame_sendable(now, frame)) return;
  // A frame that was repaired upstream may still be displayed, but deltas no longer refer to it.
  const bool is_newest = frame.frame_id.capture_time > newest_capture_time_;
  if (is_newest) {
    newest_capture_time_ = frame.frame_id.capture_time;
    base_layer_age_ = frame.arrival_time - frame.local_capture_time;
    update_level(now, frame_index);
  }

  if (!can_arrive_in_time(now, frame.local_capture_time, level_selector_.get_mean_size(1)) &&
      !is_capacity_probe_due(now))
    return;
  if (!consume_frame_credit()) return;
  base_layer_send_time_ = now;

  const bool has_detail = is_newest && frame_index >= first_detail_index_ &&
                          !rate_controller_.is_link_saturated() &&
                          level_selector_.get_level() >= 2 && get_target_layer_count(frame) > 1 &&
                          is_detail_arriving(store_->get_frames(), frame_index) &&
                          compute_size_limit(now, frame) >= level_selector_.get_mean_size(2);
  update_merge_time(now);
  const bool is_one_block = has_detail && now >= merge_time_ && frames_awaiting_detail_.empty();
  if (!is_one_block) queue_base_layer(frame_index, !has_detail);
  if (has_detail) frames_awaiting_detail_.push_back({frame_index, !is_one_block});
}

// Call once per frame. A base layer that travels with its detail loses its priority at a full
// bottleneck, so the stream must have been small for a while, without any sign of one.
void ViewerSender::update_merge_time(TimePoint now) {
  const DelayEstimator& delays = transmitter_.get_delays();
  const double fragment_count =
      level_selector_.get_mean_size(level_selector_.get_level()) / fragment_size;
  const bool has_mergeable_size = fragment_count >= min_merged_fragment_count &&
                                  fragment_count < max_small_block_fragment_count;
  const bool is_congested = is_egress_congested_ ||
                            delays.get_recent_delay() > delays.get_queue_threshold() ||
                            transmitter_.get_feedback_lateness(now) > 0ms;
  if (!has_mergeable_size || is_congested || merge_time_ == no_timeout)
    merge_time_ = now + merge_delay;
}

void ViewerSender::queue_base_layer(std::uint64_t frame_index, bool is_last) {
  BlockContent content{.frame_index = frame_index, .is_last = is_last};
  add_base_units(store_->get_frames()[frame_index], content);
  queue_block(content);
}

void ViewerSender::queue_remaining_layers(TimePoint now, const WaitingFrame& waiting) {
  const StoredFrame& frame = store_->get_frames()[waiting.index];
  FrameCost remaining{compute_size_limit(now, frame), compute_budget(rate_limit_).decode_cost *
                                                          peak_decode_load / mean_decode_load};
  BlockContent content{.frame_index = waiting.index, .is_last = true};
  if (!waiting.is_base_layer_queued) add_base_units(frame, content);
  DecodedUnits units{.frame_id = frame.frame_id};
  add_base_units(frame, units);
  std::uint32_t delta_layer_mask = 0;
  const int layer_count = std::min(get_target_layer_count(frame), frame.prefix_layer_count);
  for (int layer_index = 1; layer_index < layer_count; ++layer_index) {
    const EncodedLayer& layer = *frame.layers[layer_index];
    for (SliceMask slices = select_slices(layer); slices != 0; slices &= slices - 1) {
      FrameUnit unit = make_frame_unit(layer, std::countr_zero(slices),
                                       level_selector_.get_preferred_form(layer_index));
      if (!is_unit_decodable(unit, layer.reference_time, units,
                             reference_tracker_.get_reference())) {
        unit = make_frame_unit(layer, unit.slice_index, Form::Key);
        if (!is_unit_decodable(unit, {}, units, units)) continue;
      }
      remaining.size -= static_cast<double>(unit.payload.size());
      remaining.decode_cost -= get_decode_cost(unit.point_count, unit.form);
      // The base layer announced layer 1, and the viewer would wait for it.
      if (layer_index > 1 && (remaining.size < 0 || remaining.decode_cost < 0)) break;
      content.add_unit(unit);
      units.add_unit(unit);
      if (unit.form == Form::Delta) delta_layer_mask |= 1U << layer_index;
    }
  }
  if (content.layer_end == 0) return;
  queue_block(content);
  reference_tracker_.add_frame(units, delta_layer_mask);
}

// Returns the useful slices of layer; of the level's top layer, only its fraction of their points.
SliceMask ViewerSender::select_slices(const EncodedLayer& layer) const {
  SliceMask slices = 0;
  double point_count = 0;
  for (std::size_t index = 0; index < layer.slices.size(); ++index) {
    if (!view_filter_.is_slice_useful(layer, layer.slices[index])) continue;
    slices |= 1U << index;
    point_count += layer.slices[index].point_count;
  }
  const double max_point_count = point_count * (level_selector_.get_level() - layer.layer_index);
  while (point_count > max_point_count) {
    const int index = std::bit_width(slices) - 1;
    slices ^= 1U << index;
    point_count -= layer.slices[index].point_count;
  }
  return slices;
}

}  // namespace voxcast
