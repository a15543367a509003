#include "relay/viewers/viewer_session.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// Media continues through a loss of feedback for this long; then the capacity is released.
constexpr Duration receive_timeout = 15s;
// For a connection that has not presented valid credentials.
constexpr Duration authentication_timeout = 5s;
// A viewer's rate can double without waiting for the relay to subscribe to more.
constexpr int spare_layer_count = 2;

struct MessageRateLimit {
  Duration interval;
  int burst_count;
};
// Several times a client's rates. The bursts cover what queues during a stall of the uplink.
constexpr MessageRateLimit feedback_limit{.interval = 1ms, .burst_count = 500};
constexpr MessageRateLimit control_limit{.interval = 10ms, .burst_count = 100};
constexpr MessageRateLimit base_only_pong_limit{.interval = 400ms, .burst_count = 1};
// A burst covers a failover of about a second, and the rate a sixth of the audio.
constexpr MessageRateLimit audio_request_limit{.interval = 500ms, .burst_count = 16};
// A backfill is at most 400 ms of base layers and audio, and the detail of one frame.
constexpr MessageRateLimit backfill_limit{.interval = 1s, .burst_count = 5};

// The generic cell rate algorithm.
bool consume_allowance(TimePoint now, const MessageRateLimit& limit, TimePoint& limit_time) {
  const TimePoint next_limit_time = std::max(limit_time, now) + limit.interval;
  if (next_limit_time > now + limit.burst_count * limit.interval) return false;
  limit_time = next_limit_time;
  return true;
}

// Returns the lower of the two caps, or 0 if there is none.
double compute_rate_cap_mbps(const ShardStage& stage, const Ticket& ticket) {
  const auto [low_mbps, high_mbps] = std::minmax({stage.max_viewer_mbps, ticket.max_kbps / 1000.0});
  return low_mbps > 0 ? low_mbps : high_mbps;
}

}  // namespace

bool ViewerSession::admit_message(TimePoint now, MessageType type) {
  receive_time = now;
  return type == MessageType::MediaFeedback || type == MessageType::PartRequest
             ? consume_allowance(now, feedback_limit, feedback_limit_time)
             : consume_allowance(now, control_limit, control_limit_time);
}

bool ViewerSession::admit_pong(TimePoint now) {
  return consume_allowance(now, base_only_pong_limit, pong_limit_time);
}

bool ViewerSession::admit_audio_request(TimePoint now) {
  return consume_allowance(now, audio_request_limit, audio_limit_time);
}

void ViewerSession::limit_backfill(TimePoint now, ClusterTime cluster_now) {
  earliest_capture_time = consume_allowance(now, backfill_limit, backfill_limit_time)
                              ? ClusterTime::min()
                              : cluster_now;
}

bool ViewerSession::has_expired(TimePoint now) const {
  return access.grant ? now - receive_time > receive_timeout
                      : now - connect_time > authentication_timeout;
}

ClusterTime ViewerSession::get_first_allowed_time(const ShardStage* stage) const {
  if (!status.is_media_allowed || is_orphaned) return ClusterTime::max();
  return access.grant->ticket.is_crew ? ClusterTime::min() : stage->state.change_time;
}

bool ViewerSession::apply_stage_state(const ShardStage* stage, bool is_draining) {
  const SessionStatus previous = status;
  const bool is_crew = access.grant->ticket.is_crew;
  status.stage_state = stage != nullptr ? stage->state.state : StageState::Ended;
  status.is_media_allowed = status.stage_state == StageState::Live ||
                            (is_crew && status.stage_state != StageState::Ended);
  status.is_media_allowed &= !is_time_shifted;
  status.is_source_idle = stage != nullptr && stage->source_state == SourceState::Idle;
  status.is_isolated = stage != nullptr && stage->source_state == SourceState::Isolated;
  status.is_draining = is_draining;
  if (stage != nullptr) parts.rate_cap_mbps = compute_rate_cap_mbps(*stage, access.grant->ticket);
  if (sender && stage != nullptr) sender->set_rate_cap(parts.rate_cap_mbps);
  if (sender)
    sender->set_earliest_capture_time(
        std::max(earliest_capture_time, get_first_allowed_time(stage)));
  return SessionStatus::get_fields(status) != SessionStatus::get_fields(previous);
}

StreamSample ViewerSession::sample_stream() {
  const MediaSenderStatus previous = std::exchange(sender_status, sender->get_status());
  const auto get_increase = [&](std::uint64_t MediaSenderStatus::* counter) {
    return static_cast<double>(sender_status.*counter - previous.*counter);
  };
  const StreamSample sample{
      .demand_mbps = sender_status.demand_mbps,
      .base_layer_mbps = sender_status.base_layer_mbps,
      .sent_size = get_increase(&MediaSenderStatus::sent_size),
      .delivered_size = get_increase(&MediaSenderStatus::delivered_size),
      .reported_packet_count = get_increase(&MediaSenderStatus::reported_packet_count),
      .lost_packet_count = get_increase(&MediaSenderStatus::lost_packet_count)};
  path_loss.add_sample(sample);
  return sample;
}

SessionStatus ViewerSession::make_status(std::uint64_t directory_version) {
  ++status.sequence_number;
  status.directory_version = directory_version;
  status.is_link_saturated = sender && sender->get_status().is_link_saturated;
  return status;
}

void ViewerSession::add_to_audience(AudienceStatus& audience, bool is_egress_limited) const {
  if (!sender) {
    ++(is_active() ? audience.time_shifted_count : audience.standby_count);
    return;
  }
  ++audience.viewer_count;
  // A viewer sends no PlaybackReport while it is off air, so its last one is outdated.
  ++audience.viewer_count_by_layer_count[status.is_media_allowed ? layer_count : 0];
  if (status.is_media_allowed) {
    if (is_late) ++audience.late_viewer_count;
    audience.max_frame_age = std::max(audience.max_frame_age, frame_age);
  }
  audience.budget_mbps += sender_status.budget_mbps;
  if (sender_status.congestion > 0) ++audience.congested_viewer_count;
  audience.max_queue_delay = std::max(audience.max_queue_delay, sender_status.queue_delay);
  audience.usable_layer_count =
      std::max(audience.usable_layer_count,
               is_egress_limited ? sender_status.layer_count + spare_layer_count : max_layer_count);
}

}  // namespace voxcast
