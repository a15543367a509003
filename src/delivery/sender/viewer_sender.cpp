#include "delivery/sender/viewer_sender.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/display_timing.h"
#include "core/random.h"
#include "delivery/receiver/playout_delay.h"

namespace voxcast {
namespace {

// The fraction of the frame interval that the viewer's decoder may use on average.
constexpr double mean_decode_load = 0.75;
// The same for its points, which it counts a little differently.
constexpr float max_point_load = 0.99F;

// Of a frame's budget.
constexpr double max_parity_fraction = 0.35;
// With more random loss, audio is repeated, and key forms confine a loss to its frame. With
// less, the limit on parity falls in proportion.
constexpr double lossy_path_threshold = 0.01;

// A small frame's base layer waits this long for its detail, which halves the cost of sending it.
constexpr Duration max_base_layer_wait = 4ms;
// In one block with its detail, a base layer may wait a frame interval for that detail, and another
// behind the detail of other viewers. A distant viewer's frames would then be late.
constexpr Duration min_merge_slack = 70ms;
// Detail waits at least this long for its layers, which covers a repair on the backbone.
constexpr Duration min_detail_wait = 60ms;

// Twenty tiles arrive in about a hundred parts, so a sender polls for them.
constexpr Duration tile_poll_interval = 4ms;
// Under frame batching, it first waits for all of them, for up to a frame interval.
constexpr Duration batched_tile_poll_interval = 16ms;
// See TileLimits::batch_duration. Each block needs parity for a whole burst of losses, so a path
// with at least this fraction of parity gets fewer blocks.
constexpr Duration tile_batch_duration = 8ms, lossy_tile_batch_duration = 24ms;
constexpr double min_lossy_parity_fraction = 0.02;

}  // namespace

ViewerSender::ViewerSender(Transport& transport, ConnectionId connection, const FrameStore& store,
                           const MediaSenderOptions& options)
    : SenderBase(transport, connection, store, options),
      budget_(Random(connection).draw_uniform()) {}

void ViewerSender::set_rate_limit(double rate_limit_mbps) {
  limits_.allowance = to_bytes_per_second(rate_limit_mbps);
}

void ViewerSender::set_rate_cap(double rate_cap_mbps) {
  rate_cap_ = rate_cap_mbps > 0 ? to_bytes_per_second(rate_cap_mbps) : unlimited_rate;
  update_detail_limit();
}

void ViewerSender::update_detail_limit() {
  const std::uint32_t limit_kbps = report_.bandwidth_limit_kbps;
  limits_.detail_limit =
      limit_kbps > 0 ? std::min(to_bytes_per_second(limit_kbps / 1000.0), rate_cap_) : rate_cap_;
}

MediaSenderStatus ViewerSender::get_status() const {
  MediaSenderStatus status = SenderBase::get_status();
  status.skipped_frame_count = skipped_frame_count_;
  status.cut_frame_count = cut_frame_count_;
  status.demand_mbps = to_megabits_per_second(compute_demand(budget_.get_share_rate()));
  status.base_layer_mbps = to_megabits_per_second(compute_wire_rate(1));
  status.budget_mbps = to_megabits_per_second(std::min(budget_.get_rate(), limits_.allowance));
  status.congestion = budget_.get_congestion();
  status.is_link_saturated = budget_.is_link_saturated();
  return status;
}

void ViewerSender::reset_frames(int resumed_layer_count) {
  resumed_layer_count_ = resumed_layer_count;
  resumed_frame_size_ = options_.resume_point ? options_.resume_point->frame_size : 0;
  first_detail_index_ = std::max<std::uint64_t>(store_->get_frames().get_end_index(), 1) - 1;
  frames_awaiting_detail_.clear();
  unit_selector_ = {};
  tile_scheduler_.reset();
  tile_poll_time_ = no_timeout;
  held_frame_index_.reset();
  newest_capture_time_ = ClusterTime::min();
}

int ViewerSender::get_awaited_layer_count() const {
  if (frames_awaiting_detail_.empty() && is_tiled_ &&
      (batched_layer_count_ > 0 || tile_poll_time_ != no_timeout))
    return all_tiles_layer_count;
  if (frames_awaiting_detail_.empty() && batched_layer_count_ > 0) return batched_layer_count_;
  // A frame that waits has a timeout, unless media is suspended.
  if (frames_awaiting_detail_.empty() || get_next_timeout() == no_timeout)
    return std::numeric_limits<int>::max();
  return get_target_layer_count(store_->get_frames()[frames_awaiting_detail_.front().index]);
}

Duration ViewerSender::get_base_layer_wait() const {
  return batched_layer_count_ > 0 ? store_->get_frame_interval() : 0us;
}

void ViewerSender::queue_base_layers(TimePoint now) {
  while (const LayerArrival* arrival = poll_layer_arrival()) {
    if (arrival->layer_index != 0) continue;
    // A base layer that still waits for its detail must not be overtaken.
    if (!frames_awaiting_detail_.empty() && !frames_awaiting_detail_.front().is_base_layer_queued)
      queue_waiting_frame(now);
    release_base_layer(now);
    start_frame(now, arrival->frame_index);
  }
}

TimePoint ViewerSender::queue_frames(TimePoint now) {
  queue_base_layers(now);
  TimePoint timeout = no_timeout;
  while (timeout == no_timeout && !frames_awaiting_detail_.empty())
    timeout = queue_waiting_frame(now);
  if (now >= tile_poll_time_ || (tile_poll_time_ != no_timeout &&
                                 tile_completion_count_ != store_->get_tile_completion_count()))
    tile_poll_time_ = queue_tiles(now);
  return std::min(timeout, tile_poll_time_);
}

// Queues what is due of the first frame that awaits detail. Returns until when it waits for more
// layers, or no_timeout after removing it.
TimePoint ViewerSender::queue_waiting_frame(TimePoint now) {
  WaitingFrame& waiting = frames_awaiting_detail_.front();
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  if (frames.contains(waiting.index) && is_frame_sendable(now, frames[waiting.index])) {
    const StoredFrame& frame = frames[waiting.index];
    if (is_level_unknown_ && frame.prefix_layer_count >= get_target_layer_count(frame)) {
      is_level_unknown_ = false;
      level_selector_.add_frame(frame, 1);
      divide_budget();
    }
    if (frame.prefix_layer_count >= get_target_layer_count(frame)) choose_slices(waiting);
    if (frame.prefix_layer_count < get_target_layer_count(frame)) {
      if (!waiting.is_base_layer_queued) {
        const TimePoint base_layer_time =
            frame.arrival_time + std::max(max_base_layer_wait, get_base_layer_wait());
        if (now < base_layer_time && !frames.contains(waiting.index + 1)) return base_layer_time;
        queue_base_layer(waiting.index, false);
        waiting.is_base_layer_queued = true;
      }
      const TimePoint deadline = get_detail_deadline(now, waiting.index);
      if (now < deadline) return deadline;
      choose_slices(waiting);
    }
    queue_remaining_layers(now, waiting);
  }
  frames_awaiting_detail_.pop_front();
  return no_timeout;
}

// Layers that are only late can still be displayed until the viewer's deadline. A wait for omitted
// ones would hold back the layers that have arrived, and the detail of all later frames.
TimePoint ViewerSender::get_detail_deadline(TimePoint now, std::uint64_t frame_index) const {
  const StoredFrame& frame = store_->get_frames()[frame_index];
  const TimePoint earliest_time = frame.arrival_time + min_detail_wait;
  if (now < earliest_time || store_->is_frame_overtaken(frame_index)) return earliest_time;
  const Duration interval = store_->get_frame_interval();
  const Duration transit_time = transmitter_.get_link().min_round_trip_time / 2 + interval / 2;
  // The layers of a later frame do not wake this sender, so it polls for them.
  return std::min(frame.local_capture_time + report_.deadline_age - transit_time,
                  now + interval / 4);
}

void ViewerSender::apply_feedback(TimePoint now, const MediaFeedback& feedback) {
  if (!feedback.arrivals.empty()) {
    budget_.update_rate(now, transmitter_.get_link(),
                        {compute_demand(budget_.get_rate()), next_layer_rate_});
  }
  if (!feedback.viewer_report) return;
  const ViewerReport& report = *feedback.viewer_report;
  if (report.reduced_frame && report.reduced_frame != report_.reduced_frame) {
    unit_selector_.reduce_frame(*report.reduced_frame);
    if (tile_scheduler_) tile_scheduler_->reduce_frame(*report.reduced_frame);
  }
  level_selector_.set_max_point_count(report.max_point_count);
  limits_.other_stream_count = report.other_stream_count;
  report_ = report;
  update_detail_limit();
}

void ViewerSender::handle_abandoned_layer(const AbandonedLayer& layer) {
  if (!store_->get_frames().contains(layer.frame_index)) return;
  const ReducedFrame frame{store_->get_frames()[layer.frame_index].frame_id.capture_time,
                           static_cast<std::uint8_t>(layer.layer_index)};
  unit_selector_.reduce_frame(frame);
  if (tile_scheduler_) tile_scheduler_->reduce_frame(frame);
}

// A packet for the audio alone would cost as much CPU as the frame that was skipped.
Duration ViewerSender::get_max_audio_wait() const {
  return max_viewer_audio_wait +
         (budget_.is_skipping_frames() ? store_->get_frame_interval() : 0us);
}

Pacing ViewerSender::get_pacing() const {
  Pacing pacing = budget_.get_pacing();
  // A relay that allows only the base layer lacks CPU, and sends several frames in each pass.
  pacing.pads_blocks = options_.layer_limit == 1 && !budget_.is_burst_limited();
  return pacing;
}

// A late base layer still ends a freeze, and takes almost no time to decode.
Duration ViewerSender::get_repair_age(bool is_urgent) const {
  return report_.deadline_age + (is_urgent ? store_->get_frame_interval() : Duration{});
}

FrameCost ViewerSender::make_frame_cost(double size) const {
  const double decode_ms = to_milliseconds(store_->get_frame_interval()) * mean_decode_load;
  return {size, report_.decode_rate == 0 ? std::numeric_limits<double>::infinity()
                                         : report_.decode_rate * decode_ms};
}

// Returns the part of rate that the content and the viewer can use.
double ViewerSender::compute_demand(double rate) const {
  return std::max(std::min({rate, limits_.detail_limit, max_content_rate_}), compute_wire_rate(1));
}

// The path takes half a round trip, and the viewer's clock error at most the other half. A viewer
// with a faster uplink has a smaller error, which its deadline_age shows.
Backlog ViewerSender::get_backlog(TimePoint now, const StoredFrame& frame) const {
  const Duration transit_time = transmitter_.get_link().min_round_trip_time / 2;
  const Duration max_age =
      std::max(get_max_ready_age(transit_time + store_->get_clock_error()), report_.deadline_age);
  // A loss burst on the uplink takes the feedback of one frame with each packet.
  const Duration lateness = transmitter_.get_feedback_lateness(now);
  const Duration lost_feedback_time =
      lateness > 0ms
          ? transmitter_.get_parity_policy().get_max_burst_length() * store_->get_frame_interval()
          : 0us;
  return {.queue_delay = transmitter_.predict_delay(now, budget_.get_drain_rate()),
          .feedback_lateness = std::max(lateness - lost_feedback_time, Duration{}),
          .max_delay = frame.local_capture_time + max_age - transit_time - now};
}

int ViewerSender::get_target_layer_count(const StoredFrame& frame) const {
  if (is_level_unknown_) return std::min<int>(options_.layer_limit, frame.layers[0]->layer_count);
  const int layer_count = slice_layer_count_ > 0
                              ? slice_layer_count_
                              : static_cast<int>(std::ceil(level_selector_.get_level()));
  return std::min({layer_count, options_.layer_limit, int{frame.layers[0]->layer_count}});
}

void ViewerSender::update_level(std::uint64_t frame_index) {
  const StoredFrame& frame = store_->get_frames()[frame_index];
  const bool was_tiled = std::exchange(is_tiled_, has_tiles(frame));
  if (is_tiled_ != was_tiled) slice_layer_count_ = 0;
  is_level_unknown_ = was_tiled && !is_tiled_;
  const CostSample sample =
      is_tiled_ ? CostSample{&frame} : find_cost_sample(store_->get_frames(), frame_index);
  is_detail_arriving_ =
      sample.frame->prefix_layer_count > 1 || !store_->get_frames().contains(frame_index - 1);
  level_selector_.add_frame(*sample.frame, sample.scale);
  // A stage of one slice has no other selection by view.
  level_selector_.set_min_node_size(
      report_.head_pose && level_selector_.count_trunk_layers() == max_layer_count
          ? compute_min_node_size(sample.frame->layers[0]->slices[0].bounds, *report_.head_pose)
          : 0);
  if (resumed_layer_count_ > 0) resume_level(std::exchange(resumed_layer_count_, 0));
  const double decode_cost = make_frame_cost(0).decode_cost;
  const Duration interval = store_->get_frame_interval();
  max_content_rate_ = to_wire_rate(level_selector_.get_max_size(decode_cost), interval);
  next_layer_rate_ =
      to_wire_rate(level_selector_.get_next_size(last_layer_count_, decode_cost), interval);
  if (is_tiled_ && !slice_selector_) slice_selector_ = std::make_unique<SliceSelector>();
  if (slice_layer_count_ > 0 || is_tiled_) {
    // Slices raise the rate in small steps.
    next_layer_rate_ = to_wire_rate(
        is_tiled_ ? slice_selector_->get_demanded_size() : get_selected_size(), interval);
    max_content_rate_ = (slice_selector_->has_spare_bytes() ? 1.1 : 2) * next_layer_rate_;
  }
  const TransmitCounters& counters = transmitter_.get_counters();
  budget_.start_frame(interval, level_selector_.get_mean_size(1),
                      counters.sent_size - counters.parity_size, limits_);
  divide_budget();
}

// Divides the mean frame size between the level and parity.
void ViewerSender::divide_budget() {
  // Loss at a policer or an overloaded relay would only grow with more packets.
  const bool allows_redundancy = !budget_.is_burst_limited() && options_.layer_limit > 1 &&
                                 limits_.allowance >= compute_demand(budget_.get_share_rate());
  const ParityPolicy& policy = transmitter_.get_parity_policy();
  const double loss_ratio =
      allows_redundancy ? policy.get_loss_fraction() / lossy_path_threshold : 0;
  // A slow stream loses more detail to redundancy than to loss.
  const double rate_ratio = budget_.get_rate() / min_forecast_rate;
  const double max_fraction =
      max_parity_fraction * std::min(loss_ratio, 1.0) * std::min(rate_ratio, 1.0);
  const double size = budget_.get_mean_size();
  const double preferred_size = size * (1 - std::min(policy.get_parity_fraction(), max_fraction));
  repeats_audio_ = loss_ratio > 1;
  const bool prefers_key_forms = loss_ratio > 1 && rate_ratio > 1 &&
                                 (is_tiled_ ? tile_scheduler_ && tile_scheduler_->has_recent_loss()
                                            : unit_selector_.has_recent_loss());
  level_selector_.update_level(make_frame_cost(size), prefers_key_forms, preferred_size);
  update_slice_limits(prefers_key_forms);
  // A level above preferred_size displaces parity.
  const double displaced_size = get_selected_size() - preferred_size;
  const double parity_size = std::max(max_fraction * size - std::max(displaced_size, 0.0), 0.0);
  max_parity_count_ = parity_size / fragment_size;
  transmitter_.set_parity_options(
      {.max_packet_count = max_parity_count_, .defers_base_parity = true});
}

// A viewer with a head pose gets a rung for each slice as soon as it can afford the trunk.
void ViewerSender::update_slice_limits(bool prefers_key_forms) {
  const int trunk_layer_count = level_selector_.count_trunk_layers();
  if (!report_.head_pose || level_selector_.get_level() < trunk_layer_count ||
      options_.layer_limit <= trunk_layer_count) {
    slice_layer_count_ = 0;
    if (!is_tiled_) return;
  } else {
    if (!slice_selector_) slice_selector_ = std::make_unique<SliceSelector>();
    slice_layer_count_ = std::max(slice_layer_count_, trunk_layer_count + 1);
  }
  const FrameCost budget = make_frame_cost(level_selector_.get_size_budget());
  slice_limits_ = {
      .budget = {static_cast<float>(budget.size), static_cast<float>(budget.decode_cost),
                 report_.max_point_count > 0 ? max_point_load * report_.max_point_count
                                             : HUGE_VALF},
      .allows_deltas = !prefers_key_forms};
}

// The choice is made as late as possible, from the newest pose and this frame's slices.
void ViewerSender::choose_slices(WaitingFrame& waiting) {
  if (slice_layer_count_ == 0 || waiting.has_slice_choice || !report_.head_pose) return;
  const SliceOffer* offer = store_->get_slice_offer(waiting.index);
  if (offer == nullptr) return;
  const StoredFrame& frame = store_->get_frames()[waiting.index];
  slice_limits_.layer_count = std::min<int>(options_.layer_limit, frame.layers[0]->layer_count);
  const SliceChoice& choice =
      slice_selector_->update_choice(*offer, *report_.head_pose, slice_limits_);
  slice_layer_count_ = slice_selector_->get_stream().count_layers(choice);
  waiting.has_slice_choice = true;
}

// Returns the mean size of the viewer's frames.
double ViewerSender::get_selected_size() const {
  const double level_size = level_selector_.get_mean_size(level_selector_.get_level());
  const double slice_size =
      slice_layer_count_ > 0 || is_tiled_ ? slice_selector_->get_totals().costs[size_resource] : 0;
  return slice_size > 0 ? slice_size : level_size;
}

void ViewerSender::resume_level(int layer_count) {
  // One frame may be far from the mean, as under a strobe.
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  for (auto index = frames.get_begin_index(); index < frames.get_end_index(); ++index)
    level_selector_.add_frame(frames[index], 1);
  // The top layer may have had only some of its slices.
  const double max_rate = resumed_frame_size_ > 0
                              ? to_wire_rate(resumed_frame_size_, store_->get_frame_interval())
                              : unlimited_rate;
  const bool had_tiles = is_tiled_ && resumed_frame_size_ > 0;
  budget_.resume_rate(had_tiles ? max_rate
                                : std::min(compute_wire_rate(layer_count - 0.5), max_rate));
}

double ViewerSender::compute_wire_rate(double level) const {
  return to_wire_rate(level_selector_.get_mean_size(level), store_->get_frame_interval());
}

void ViewerSender::start_frame(TimePoint now, std::uint64_t frame_index) {
  const StoredFrame& frame = store_->get_frames()[frame_index];
  if (!is_frame_sendable(now, frame)) return;
  // A frame that was repaired upstream may still be displayed, but deltas no longer refer to it.
  const bool is_newest = frame.frame_id.capture_time > newest_capture_time_;
  if (is_newest) {
    newest_capture_time_ = frame.frame_id.capture_time;
    update_level(frame_index);
  }
  const Backlog backlog = get_backlog(now, frame);
  if (!budget_.admit_frame(backlog)) {
    ++skipped_frame_count_;
    return;
  }

  if (has_tiles(frame)) {
    batched_layer_count_ = 0;
    if (!is_newest || !open_tiled_frame(frame_index, backlog))
      return queue_base_layer(frame_index, true);
    tile_poll_time_ = std::min(tile_poll_time_, now);
    if (!should_merge_blocks(now, backlog) || !merge_policy_.merges_large_frames)
      return queue_base_layer(frame_index, false);
    batched_layer_count_ = all_tiles_layer_count;
    held_frame_index_ = frame_index;
    return;
  }
  if (tile_scheduler_ && is_newest) tile_scheduler_->skip_frame();
  const bool needs_detail =
      is_newest && frame_index >= first_detail_index_ && get_target_layer_count(frame) > 1 &&
      (is_level_unknown_ || (level_selector_.get_level() >= 2 && is_detail_arriving_));
  const bool has_detail =
      needs_detail && budget_.get_detail_limit(backlog) >=
                          level_selector_.get_mean_size(2) - level_selector_.get_mean_size(1);
  cut_frame_count_ += needs_detail && !has_detail;
  const bool is_one_block =
      should_merge_blocks(now, backlog) && has_detail && frames_awaiting_detail_.empty();
  batched_layer_count_ =
      is_one_block && merge_policy_.merges_large_frames ? get_target_layer_count(frame) : 0;
  if (!is_one_block) queue_base_layer(frame_index, !has_detail);
  if (has_detail) frames_awaiting_detail_.push_back({frame_index, !is_one_block});
}

// Call once for each frame.
bool ViewerSender::should_merge_blocks(TimePoint now, const Backlog& backlog) {
  merge_policy_.add_frame(now, get_selected_size(),
                          budget_.get_congestion() > 0 || backlog.feedback_lateness > 0ms ||
                              backlog.max_delay < min_merge_slack);
  return merge_policy_.should_merge_blocks(now);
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
  const DetailLimit limit{.layer_count = get_target_layer_count(frame),
                          .size = budget_.get_detail_limit(get_backlog(now, frame))};
  const SliceOffer* offer =
      waiting.has_slice_choice ? store_->get_slice_offer(waiting.index) : nullptr;
  const SelectedDetail detail =
      offer ? unit_selector_.add_detail_units(frame, *offer, *slice_selector_, limit, content)
            : unit_selector_.add_detail_units(frame, level_selector_, limit, content);
  budget_.charge_detail(detail.size);
  // A growing backlog removes the parity before any detail.
  limit_parity(std::min((limit.size - detail.size) / fragment_size,
                        transmitter_.get_parity_policy().get_options().max_packet_count));
  cut_frame_count_ += detail.is_cut;
  if (content.layer_end > 0) queue_block(content);
}

void ViewerSender::limit_parity(double max_packet_count) {
  ParityOptions parity = transmitter_.get_parity_policy().get_options();
  parity.max_packet_count = std::max(max_packet_count, 0.0);
  transmitter_.set_parity_options(parity);
}

// Chooses from the newest frame of each tile, since this one's are still being encoded. Returns
// false if the frame gets no tile.
bool ViewerSender::open_tiled_frame(std::uint64_t frame_index, const Backlog& backlog) {
  if (!tile_scheduler_) tile_scheduler_ = std::make_unique<TileScheduler>();
  const bool needs_detail = frame_index >= first_detail_index_ && options_.layer_limit > 1;
  if (!needs_detail || budget_.get_detail_limit(backlog) <= 0) {
    cut_frame_count_ += needs_detail;
    tile_scheduler_->skip_frame();
    return false;
  }
  const SliceTotals& base = store_->get_frames()[frame_index].sum_slices(0);
  const Resources base_costs = {static_cast<float>(base.sizes[0]),
                                static_cast<float>(base.decode_costs[0]),
                                static_cast<float>(base.point_count)};
  slice_limits_.layer_count = options_.layer_limit;
  slice_selector_->update_choice(store_->get_tile_offer(), base_costs, report_.head_pose,
                                 slice_limits_);
  return tile_scheduler_->open_frame(*store_, frame_index, *slice_selector_);
}

void ViewerSender::release_base_layer(TimePoint now) {
  const std::optional<std::uint64_t> index = std::exchange(held_frame_index_, std::nullopt);
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  if (index && frames.contains(*index) && is_frame_sendable(now, frames[*index]))
    queue_base_layer(*index, false);
}

// Returns when to call it again.
TimePoint ViewerSender::queue_tiles(TimePoint now) {
  const RingBuffer<StoredFrame>& frames = store_->get_frames();
  tile_completion_count_ = store_->get_tile_completion_count();
  // All senders of a thread poll in the same wakeup.
  const Duration interval =
      merge_policy_.merges_large_frames ? batched_tile_poll_interval : tile_poll_interval;
  const TimePoint next_poll_time = now + interval - now.time_since_epoch() % interval;
  TimePoint timeout = no_timeout;
  for (std::size_t position = 0; position < tile_scheduler_->count_open_frames();) {
    const std::uint64_t frame_index = tile_scheduler_->get_frame_index(position);
    if (!frames.contains(frame_index) || !is_frame_sendable(now, frames[frame_index]) ||
        options_.layer_limit <= 1) {
      if (held_frame_index_ == frame_index) release_base_layer(now);
      tile_scheduler_->close_frame(position);
    } else if (const TimePoint time = get_first_poll_time(frames[frame_index]); now < time) {
      timeout = std::min(timeout, time);
      ++position;
    } else if (!queue_tile_block(now, position)) {
      const TimePoint poll_time =
          std::max(tile_scheduler_->get_poll_time(position++), now + tile_poll_interval);
      timeout = std::min({timeout, next_poll_time, poll_time});
    }
  }
  return timeout;
}

// Queues the block that is due of an open frame, if any. Returns true if that closes the frame.
bool ViewerSender::queue_tile_block(TimePoint now, std::size_t position) {
  const std::uint64_t frame_index = tile_scheduler_->get_frame_index(position);
  if (held_frame_index_ == frame_index) release_base_layer(now);
  if (!tile_scheduler_->needs_poll(now, store_->get_tile_offer(), position)) return false;
  const TileLimits limits = get_tile_limits(now, store_->get_frames()[frame_index]);
  const std::optional<ScheduledTiles> tiles =
      tile_scheduler_->poll_block(now, *store_, position, limits, *slice_selector_);
  if (!tiles) return false;
  budget_.charge_detail(tiles->size, tiles->previous_size);
  const double share = std::min(tiles->size / get_selected_size(), 1.0);
  limit_parity(std::min((limits.size - tiles->previous_size - tiles->size) / fragment_size,
                        std::ceil(share * std::floor(max_parity_count_))));
  cut_frame_count_ += tiles->is_cut;
  queue_block(tiles->content);
  return tiles->content.is_last;
}

TimePoint ViewerSender::get_first_poll_time(const StoredFrame& frame) const {
  if (!merge_policy_.merges_large_frames || frame.has_expected_tiles) return TimePoint::min();
  return std::min(frame.arrival_time + store_->get_frame_interval(),
                  get_tile_deadline(frame) - max_playout_lateness);
}

// A tile that is sent later misses the viewer's deadline_age.
TimePoint ViewerSender::get_tile_deadline(const StoredFrame& frame) const {
  return frame.local_capture_time + report_.deadline_age -
         transmitter_.get_link().min_round_trip_time / 2 - tile_poll_interval;
}

TileLimits ViewerSender::get_tile_limits(TimePoint now, const StoredFrame& frame) const {
  const Backlog backlog = get_backlog(now, frame);
  const TimePoint deadline = get_tile_deadline(frame);
  const bool is_lossy =
      transmitter_.get_parity_policy().get_parity_fraction() >= min_lossy_parity_fraction;
  return {.layer_count = options_.layer_limit,
          .size = budget_.get_detail_limit(backlog),
          .batch_duration = merge_policy_.merges_large_frames ? 0ms
                            : is_lossy                        ? lossy_tile_batch_duration
                                                              : tile_batch_duration,
          .playout_deadline = deadline - max_playout_lateness,
          .expiry_deadline = std::max(deadline - store_->get_frame_interval() / 2,
                                      frame.arrival_time + min_detail_wait),
          .earliest_capture_time = options_.earliest_capture_time};
}

}  // namespace voxcast
