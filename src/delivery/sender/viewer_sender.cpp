#include "delivery/sender/viewer_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/random.h"
#include "delivery/sender/in_flight_limit.h"

namespace voxcast {
namespace {

constexpr Duration capacity_probe_interval = 100ms;  // Beyond one round trip.
// Frames that enter an overlong queue only sustain it, but feedback shows its end late.
constexpr Duration long_queue_frame_interval = 150ms;

// Fractions of the frame interval that the viewer's decoder may use: on average, and for one frame.
constexpr double mean_decode_load = 0.86;
constexpr double peak_decode_load = 1.15;

// A small frame's base layer waits this long for its detail, which halves the cost of sending it.
constexpr Duration max_base_layer_wait = 4ms;
// Detail waits at least this long for its layers, since a viewer's deadline adapts to their delay.
constexpr Duration min_detail_wait = 60ms;
// A base layer announces detail unless this many frames before it had none.
constexpr std::uint64_t detail_history_frame_count = 4;
// Keeps two layers although their size varies.
constexpr double steady_first_detail_level = 2.5;
constexpr std::uint64_t max_saturated_frame_count = 2;  // In a row; the next is skipped.

bool is_detail_arriving(const RingBuffer<StoredFrame>& frames, std::uint64_t frame_index) {
  for (std::uint64_t offset = 0; offset <= detail_history_frame_count; ++offset) {
    if (!frames.contains(frame_index - offset) || frames[frame_index - offset].layers[1])
      return true;
  }
  return false;
}

}  // namespace

ViewerSender::ViewerSender(Transport& transport, ConnectionId connection, const FrameStore& store,
                           const MediaSenderOptions& options)
    : SenderBase(transport, connection, store, options),
      detail_threshold_level_(Random(connection).draw_uniform(1, 2)) {}

void ViewerSender::set_rate_limit(double rate_limit_mbps) {
  rate_limit_ = to_bytes_per_second(rate_limit_mbps);
}

// The first detail layer doubles the rate. If all viewers added it at the same limit, a congested
// relay could not approach the capacity of its egress in small steps.
double ViewerSender::round_rate_limit() const {
  if (!is_egress_congested_ || rate_limit_ >= compute_wire_rate(2)) return rate_limit_;
  const bool rounds_up = rate_limit_ > compute_wire_rate(detail_threshold_level_);
  return compute_wire_rate(rounds_up ? steady_first_detail_level : 1);
}

void ViewerSender::skip_frame(std::uint64_t frame_index) {
  std::erase_if(skipped_frame_indexes_,
                [&](std::uint64_t index) { return !store_->get_frames().contains(index); });
  skipped_frame_indexes_.insert(frame_index);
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
  status.base_layer_mbps = to_megabits_per_second(compute_wire_rate(1));
  status.deadline_age = report_.deadline_age;
  return status;
}

void ViewerSender::reset_frames(int resumed_layer_count) {
  resumed_layer_count_ = resumed_layer_count;
  first_detail_index_ = std::max<std::uint64_t>(store_->get_frames().get_end_index(), 1) - 1;
  frames_awaiting_detail_.clear();
  skipped_frame_indexes_.clear();
  unit_selector_ = {};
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
  rate_controller_.update_rate(
      now, transmitter_.get_link(), transmitter_.get_counters(),
      get_max_delay(transmitter_.get_delays(), base_layer_age_, report_.deadline_age));
  if (!feedback.viewer_report) return;
  const ViewerReport& report = *feedback.viewer_report;
  if (report.reduced_frame && report.reduced_frame != report_.reduced_frame) {
    unit_selector_.reduce_frame(*report.reduced_frame);
  }
  view_filter_.set_head_pose(report.head_pose);
  report_ = report;
}

void ViewerSender::handle_abandoned_layer(const AbandonedLayer& layer) {
  if (!store_->get_frames().contains(layer.frame_index)) return;
  unit_selector_.reduce_frame({store_->get_frames()[layer.frame_index].frame_id.capture_time,
                               static_cast<std::uint8_t>(layer.layer_index)});
}

// A packet for the audio alone would cost as much CPU as the frame that was skipped.
Duration ViewerSender::get_max_audio_wait() const {
  return max_viewer_audio_wait +
         (consecutive_frame_count_ == 0 ? store_->get_frame_interval() : 0us);
}

Pacing ViewerSender::get_pacing() const {
  Pacing pacing = rate_controller_.get_pacing(transmitter_.get_link());
  // A relay that allows only the base layer lacks CPU, and sends several frames in each pass.
  pacing.pads_blocks = options_.layer_limit == 1 && !is_egress_congested_;
  return pacing;
}

// A late base layer still ends a freeze, and takes almost no time to decode.
Duration ViewerSender::get_repair_age(bool is_urgent) const {
  return report_.deadline_age + (is_urgent ? store_->get_frame_interval() : Duration{});
}

FrameCost ViewerSender::compute_budget(double rate_limit) const {
  double rate = std::min(rate_limit, rate_controller_.get_target_rate(transmitter_.get_link()));
  if (report_.bandwidth_limit_kbps > 0)
    rate = std::min(rate, to_bytes_per_second(report_.bandwidth_limit_kbps / 1000.0));
  const Duration interval = store_->get_frame_interval();
  return {.size = to_frame_size(rate, interval),
          .decode_cost = report_.decode_rate == 0
                             ? std::numeric_limits<double>::infinity()
                             : report_.decode_rate * to_milliseconds(interval) * mean_decode_load};
}

double ViewerSender::compute_frame_size_limit(TimePoint now, const StoredFrame& frame) const {
  return compute_size_limit(
      transmitter_, now, now - frame.local_capture_time,
      {.frame_size = level_selector_.get_mean_size(level_selector_.get_level()),
       .frame_interval = store_->get_frame_interval(),
       .deadline_age = report_.deadline_age,
       .share_rate = rate_controller_.get_share_rate(transmitter_.get_link())});
}

// On a saturated link, the base layers alone might keep the queue full.
bool ViewerSender::admit_frame(std::uint64_t frame_index) {
  const bool is_skipped = skipped_frame_indexes_.erase(frame_index) > 0 ||
                          (rate_controller_.is_link_saturated() &&
                           consecutive_frame_count_ >= max_saturated_frame_count);
  consecutive_frame_count_ = is_skipped ? 0 : consecutive_frame_count_ + 1;
  return !is_skipped;
}

int ViewerSender::get_target_layer_count(const StoredFrame& frame) const {
  return std::min({static_cast<int>(std::ceil(level_selector_.get_level())), options_.layer_limit,
                   int{frame.layers[0]->layer_count}});
}

void ViewerSender::update_level(TimePoint now, std::uint64_t frame_index) {
  const CostSample sample = find_cost_sample(store_->get_frames(), frame_index);
  level_selector_.add_frame(*sample.frame, view_filter_, sample.scale);
  if (resumed_layer_count_ > 0) resume_level(std::exchange(resumed_layer_count_, 0));
  if (sample.frame->prefix_layer_count > 1) {
    rate_controller_.update_demand(std::min(compute_wire_rate(max_layer_count), round_rate_limit()),
                                   store_->get_frame_interval(), transmitter_.get_link());
  } else {
    rate_controller_.validate_demand(transmitter_.get_link());
  }
  level_selector_.update_level(now, compute_budget(round_rate_limit()),
                               unit_selector_.is_chain_unreliable());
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
  return to_wire_rate(level_selector_.get_mean_size(level), store_->get_frame_interval());
}

// On a link that is slower than the base layer, skipping frames lets the others arrive in time.
bool ViewerSender::can_arrive_in_time(TimePoint now, TimePoint local_capture_time,
                                      double size) const {
  return is_deliverable(transmitter_, now, now - local_capture_time, report_.deadline_age, size);
}

// False if the frame would arrive too late, unless it is due as a probe.
bool ViewerSender::should_send_base_layer(TimePoint now, const StoredFrame& frame) const {
  const Duration feedback_lateness = transmitter_.get_feedback_lateness(now);
  if (rate_controller_.is_queue_too_long() && feedback_lateness < max_frame_age &&
      now < base_layer_send_time_ + long_queue_frame_interval)
    return false;
  if (can_arrive_in_time(now, frame.local_capture_time, level_selector_.get_mean_size(1)))
    return true;
  // Audio forms no trains. If it filled a low estimate of the capacity, nothing else would raise
  // it.
  const DelayEstimator& delays = transmitter_.get_delays();
  return now > base_layer_send_time_ + delays.get_round_trip_time() + capacity_probe_interval &&
         delays.get_last_delay() < get_max_delay(delays, base_layer_age_, report_.deadline_age) &&
         feedback_lateness == 0ms;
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

  if (!should_send_base_layer(now, frame) || !admit_frame(frame_index)) return;
  base_layer_send_time_ = now;

  const bool has_detail = is_newest && frame_index >= first_detail_index_ &&
                          !rate_controller_.is_link_saturated() &&
                          level_selector_.get_level() >= 2 && get_target_layer_count(frame) > 1 &&
                          is_detail_arriving(store_->get_frames(), frame_index) &&
                          compute_frame_size_limit(now, frame) >= level_selector_.get_mean_size(2);
  merge_policy_.add_frame(now, level_selector_.get_mean_size(level_selector_.get_level()),
                          is_path_congested(now));
  const bool is_one_block =
      has_detail && merge_policy_.should_merge_blocks(now) && frames_awaiting_detail_.empty();
  if (!is_one_block) queue_base_layer(frame_index, !has_detail);
  if (has_detail) frames_awaiting_detail_.push_back({frame_index, !is_one_block});
}

bool ViewerSender::is_path_congested(TimePoint now) const {
  const DelayEstimator& delays = transmitter_.get_delays();
  return is_egress_congested_ || delays.get_recent_delay() > delays.get_queue_threshold() ||
         transmitter_.get_feedback_lateness(now) > 0ms;
}

void ViewerSender::queue_base_layer(std::uint64_t frame_index, bool is_last) {
  BlockContent content{.frame_index = frame_index, .is_last = is_last};
  add_base_units(store_->get_frames()[frame_index], content);
  queue_block(content);
}

void ViewerSender::queue_remaining_layers(TimePoint now, const WaitingFrame& waiting) {
  const StoredFrame& frame = store_->get_frames()[waiting.index];
  BlockContent content{.frame_index = waiting.index, .is_last = true};
  if (!waiting.is_base_layer_queued) add_base_units(frame, content);
  const DetailLimit limit{
      .layer_count = get_target_layer_count(frame),
      .cost = {compute_frame_size_limit(now, frame),
               compute_budget(rate_limit_).decode_cost * peak_decode_load / mean_decode_load}};
  unit_selector_.add_detail_units(frame, level_selector_, view_filter_, limit, content);
  if (content.layer_end > 0) queue_block(content);
}

}  // namespace voxcast
