#include "rig/rig_subscriber.h"

#include <algorithm>
#include <utility>

#include "rig/cue_messages.h"
#include "rig/rig_messages.h"

namespace voxcast {
namespace {

// After a network cut, a new connection recovers sooner than TCP's retransmission backoff.
constexpr Duration receive_timeout = 600ms;
constexpr Duration reconnect_delay = 100ms;
// TCP repeats a lost SYN only after a second, so further attempts start beside a pending one. Once
// max_attempt_count are pending they slow down, so that a starved node can finish a handshake.
constexpr Duration attempt_interval = 200ms, slow_attempt_interval = 1s;
constexpr std::size_t max_attempt_count = 5;
// A rig is reported late or ahead until it has had no such fault for this long.
constexpr Duration fault_report_duration = 1s;
// A shorter socket delay is scheduling jitter.
constexpr Duration min_backlog_delay = 20ms;
// A rig sends full images for only this long beyond the last one that the encoder has read, so an
// encoder that is too starved to ask for fewer samples has a bounded backlog.
constexpr Duration max_unread_duration = 200ms;
constexpr Duration lease_renewal_interval = 50ms;
// Under overload, the rigs that also send audio fall behind first, so the longest delay counts. One
// that exceeds the median by more than this factor is caused by the rig's own link.
constexpr int max_socket_delay_ratio = 8;
// With a tenth of its CPU time, an encoder reads images about five times slower than they arrive.
constexpr int backlog_allowance_factor = 5;
// A cut that starts during a backlog is still detected within the 2 s of P3.
constexpr Duration max_backlog_allowance = 1s;
constexpr std::size_t min_steady_rigs_per_omitted_rig = 3;
constexpr Duration clock_request_interval = 250ms;
constexpr Duration capture_bound_lifetime = 1s;  // Exceeds the age of any frame that is forwarded.

}  // namespace

std::string_view get_rig_health_name(RigHealth health) {
  constexpr std::string_view names[] = {"healthy",     "dead", "late",          "misaligned",
                                        "clock_ahead", "slow", "unsynchronized"};
  return names[static_cast<int>(health)];
}

RigSubscriber::RigSubscriber(Transport& transport, const Timebase& timebase,
                             RigSubscriberOptions options)
    : transport_(transport),
      timebase_(timebase),
      options_(std::move(options)),
      matcher_(options_.frame_rate_hz, options_.max_rig_wait) {}

RigSubscriber::~RigSubscriber() {
  for (Subscription& subscription : subscriptions_) close_connections(subscription);
}

void RigSubscriber::set_membership(TimePoint now, const Membership& membership) {
  std::vector<Subscription> previous = std::exchange(subscriptions_, {});
  for (const NodeRecord& node : membership.nodes) {
    if (node.role != Role::Rig || node.stage != options_.stage) continue;
    if (!crops_.empty() && !node.has_images) continue;
    const auto existing = std::ranges::find(previous, node, &Subscription::rig);
    if (existing != previous.end()) {
      subscriptions_.push_back(std::move(*existing));
      previous.erase(existing);
    } else {
      subscriptions_.push_back({.rig = node, .status = {.name = node.name}});
      open_connection(now, subscriptions_.back());
    }
  }
  for (Subscription& subscription : previous) {
    close_connections(subscription);
    mark_dead(subscription);
  }
}

void RigSubscriber::propose_corrections(TimePoint now,
                                        const std::map<NodeName, RigCorrection>& corrections) {
  for (Subscription& subscription : subscriptions_) {
    const auto entry = corrections.find(subscription.rig.name);
    if (entry == corrections.end() ||
        entry->second.version <= subscription.proposed_correction.version)
      continue;
    subscription.proposed_correction = entry->second;
    if (subscription.connection != 0) send_subscribe_message(now, subscription);
  }
}

void RigSubscriber::limit_images(TimePoint now, ImageLimits limits) {
  for (std::uint32_t* count : {&limits.max_sample_count, &limits.fallback_sample_count}) {
    if (*count != unlimited_sample_count) *count /= frame_image_count_;
  }
  // A change of under 10% can wait for the next renewal.
  const bool has_changed = limits.max_frame_rate_hz != image_limits_.max_frame_rate_hz ||
                           std::abs(std::int64_t{limits.max_sample_count} -
                                    image_limits_.max_sample_count) > limits.max_sample_count / 10;
  const bool needs_lease = limits.max_sample_count > limits.fallback_sample_count;
  if (!has_changed && (!needs_lease || now < lease_renewal_time_)) return;
  image_limits_ = limits;
  image_limits_.frame_time = matcher_.get_frame_time();
  lease_renewal_time_ = now + lease_renewal_interval;
  for (const Subscription& subscription : subscriptions_) {
    if (subscription.connection != 0) send_subscribe_message(now, subscription);
  }
}

void RigSubscriber::set_crops(TimePoint now, std::vector<ImageCrop> crops) {
  crops_ = std::move(crops);
  for (const Subscription& subscription : subscriptions_) {
    if (subscription.connection != 0) send_subscribe_message(now, subscription);
  }
}

// A frame has the timestamp of its earliest image.
TimePoint RigSubscriber::get_earliest_capture_time(TimePoint now, ClusterTime frame_time) const {
  TimePoint time = TimePoint::max();
  for (const AcceptedImage& image : accepted_images_) {
    if (image.capture_time >= frame_time) time = std::min(time, image.earliest_capture_time);
  }
  const bool has_images = time != TimePoint::max();
  return has_images ? time : now - (timebase_.get_cluster_time(now) - frame_time);
}

// Requires that has_uncertain_clock() is false.
void RigSubscriber::record_capture_bound(TimePoint now, const Subscription& subscription,
                                         ClusterTime capture_time) {
  const ClusterTime cluster_now = timebase_.get_cluster_time(now);
  while (!accepted_images_.empty() &&
         cluster_now - accepted_images_.front().capture_time > capture_bound_lifetime)
    accepted_images_.pop_front();
  const Duration offset = *subscription.capture_clock.get_max_offset(now);
  accepted_images_.push_back({capture_time, TimePoint(capture_time.time_since_epoch() - offset)});
}

RigContact RigSubscriber::get_rig_contact() const {
  RigContact contact = RigContact::Unneeded;
  for (const Subscription& subscription : subscriptions_) {
    if (!subscription.rig.has_images) continue;
    if (subscription.connection != 0) return RigContact::Present;
    contact = RigContact::Missing;
  }
  return contact;
}

std::vector<RigStatus> RigSubscriber::get_status() const {
  std::vector<RigStatus> statuses;
  for (const Subscription& subscription : subscriptions_) {
    RigStatus& status = statuses.emplace_back(subscription.status);
    if (status.health != RigHealth::Healthy) continue;
    if (!subscription.timing.is_synchronized()) status.health = RigHealth::Unsynchronized;
    if (subscription.timing.is_slow()) status.health = RigHealth::Slow;
    if (status.correction.is_misaligned) status.health = RigHealth::Misaligned;
  }
  return statuses;
}

bool RigSubscriber::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  Subscription* subscription = find_subscription(connection);
  if (subscription == nullptr) return false;
  if (!transport_.verify_peer_name(connection, peer, subscription->rig.name))
    return handle_closed(now, connection);
  subscription->reconnect_time = now + receive_timeout;
  std::erase(subscription->attempts, connection);
  close_connections(*subscription);
  subscription->connection = connection;
  subscription->timing = {};
  subscription->delay_estimator = SocketDelayEstimator(now);
  subscription->capture_clock = {};
  send_clock_request(now, *subscription);
  send_subscribe_message(now, *subscription);
  return true;
}

bool RigSubscriber::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  Subscription* subscription = find_subscription(connection);
  if (subscription == nullptr) return false;
  subscription->reconnect_time = now + receive_timeout;
  if (const auto response = parse_message<CaptureClockResponse>(message))
    subscription->capture_clock.add_response(now, *response,
                                             timebase_.get_time_service().find_utc_offset(now));
  if (now >= subscription->next_clock_request_time) send_clock_request(now, *subscription);
  if (const std::optional<Cue> cue = parse_rig_cue_message(message)) options_.handle_cue(*cue);
  if (!timebase_.is_synchronized()) return true;
  const auto type = get_message_type(message);
  if (type == MessageType::RigHeartbeat) handle_heartbeat(now, *subscription, message);
  if (type == MessageType::RigImage) handle_image(now, *subscription, message);
  if (type == MessageType::RigAudio) handle_audio(now, *subscription, message);
  return true;
}

bool RigSubscriber::handle_closed(TimePoint now, ConnectionId connection) {
  Subscription* subscription = find_subscription(connection);
  if (subscription == nullptr) return false;
  subscription->connection = 0;
  update_socket_delay();
  std::erase(subscription->attempts, connection);
  subscription->reconnect_time = now + reconnect_delay;
  mark_dead(*subscription);
  emit_frames(now);
  return true;
}

void RigSubscriber::handle_timeout(TimePoint now) {
  const TimePoint read_time = now - get_backlog_allowance();
  for (Subscription& subscription : subscriptions_) {
    if (read_time >= subscription.data_expiry_time) mark_dead(subscription);
    if (read_time >= subscription.reconnect_time) open_connection(now, subscription);
  }
  emit_frames(now);
}

TimePoint RigSubscriber::get_next_timeout() const {
  TimePoint timeout = matcher_.get_next_timeout();
  if (timeout != no_timeout) timeout += get_extra_rig_wait();
  for (const Subscription& subscription : subscriptions_) {
    timeout =
        std::min(timeout, std::min(subscription.reconnect_time, subscription.data_expiry_time) +
                              get_backlog_allowance());
  }
  return timeout;
}

// During a backlog, a rig that seems silent has probably not been read yet, and handshakes would
// take the CPU time that reading needs.
Duration RigSubscriber::get_backlog_allowance() const {
  return std::min(backlog_allowance_factor * socket_delay_, max_backlog_allowance);
}

// An overloaded encoder is slow to read images that have already arrived.
Duration RigSubscriber::get_extra_rig_wait() const {
  return std::min(socket_delay_ + (is_overloaded() ? options_.max_rig_wait : 0us),
                  2 * options_.max_rig_wait);
}

RigSubscriber::Subscription* RigSubscriber::find_subscription(ConnectionId connection) {
  const auto match = std::ranges::find_if(subscriptions_, [&](const Subscription& subscription) {
    return subscription.connection == connection ||
           std::ranges::count(subscription.attempts, connection) > 0;
  });
  return match == subscriptions_.end() ? nullptr : &*match;
}

void RigSubscriber::open_connection(TimePoint now, Subscription& subscription) {
  if (subscription.connection != 0) close_connections(subscription);
  std::vector<ConnectionId>& attempts = subscription.attempts;
  if (attempts.size() == max_attempt_count) {
    transport_.close_connection(attempts.front());
    attempts.erase(attempts.begin());
  }
  attempts.push_back(transport_.open_connection(now, subscription.rig.address,
                                                TransportKind::WebSocket, Role::Rig));
  subscription.reconnect_time =
      now + (attempts.size() < max_attempt_count ? attempt_interval : slow_attempt_interval);
}

void RigSubscriber::close_connections(Subscription& subscription) {
  for (const ConnectionId attempt : std::exchange(subscription.attempts, {}))
    transport_.close_connection(attempt);
  if (subscription.connection != 0) transport_.close_connection(subscription.connection);
  subscription.connection = 0;
  update_socket_delay();
}

void RigSubscriber::mark_dead(Subscription& subscription) {
  subscription.status.health = RigHealth::Dead;
  subscription.data_expiry_time = no_timeout;
  matcher_.remove_rig(subscription.rig.name);
}

void RigSubscriber::send_subscribe_message(TimePoint now, const Subscription& subscription) {
  ImageLimits limits = image_limits_;
  limits.lease_duration =
      subscription.delay_estimator.get_arrival_time() + max_unread_duration - now;
  transport_.send_bytes(
      subscription.connection,
      make_rig_subscribe_message({limits, subscription.proposed_correction, crops_}));
}

void RigSubscriber::send_clock_request(TimePoint now, Subscription& subscription) {
  const CaptureClockRequest request{++subscription.clock_request_count};
  send_control_message(transport_, subscription.connection, request);
  subscription.capture_clock.record_request(now, request.sequence_number);
  subscription.next_clock_request_time = now + clock_request_interval;
}

bool RigSubscriber::has_uncertain_clock(TimePoint now, const Subscription& subscription) const {
  const std::optional<Duration> offset = subscription.capture_clock.get_max_offset(now);
  if (!offset) return true;
  int balance = 0;  // The rigs with a far lower bound, minus the rest.
  for (const Subscription& other : subscriptions_) {
    const std::optional<Duration> other_offset = other.capture_clock.get_max_offset(now);
    if (other_offset && (&other == &subscription || now < other.contribution_expiry_time))
      balance += *offset - *other_offset > max_capture_offset_excess ? 1 : -1;
  }
  return balance >= 0;
}

void RigSubscriber::handle_heartbeat(TimePoint now, Subscription& subscription, ByteSpan message) {
  const std::optional<RigHeartbeat> heartbeat = parse_rig_heartbeat_message(message);
  if (!heartbeat) return;
  subscription.is_next_image_subsampled = heartbeat->precedes_subsampled_image;
  subscription.next_image_crop_time = heartbeat->crop_time;
  const std::optional<OffsetRange> rig_offset = subscription.capture_clock.get_sender_offset(now);
  subscription.next_image_send_time =
      rig_offset ? heartbeat->send_time - (rig_offset->min + rig_offset->max) / 2 : now;
  if (std::exchange(subscription.status.correction, heartbeat->correction) !=
      heartbeat->correction) {
    subscription.correction_change_time = subscription.last_capture_time;
  }
  if (heartbeat->correction.version >= subscription.proposed_correction.version) {
    subscription.proposed_correction = heartbeat->correction;
  }
  subscription.delay_estimator.record_message(now, heartbeat->send_time,
                                              transport_.get_busy_time(now), is_overloaded());
  update_socket_delay();
}

void RigSubscriber::update_socket_delay() {
  std::vector<Duration> delays;
  delays.reserve(subscriptions_.size());
  for (const Subscription& subscription : subscriptions_) {
    if (subscription.connection != 0) delays.push_back(subscription.delay_estimator.get_delay());
  }
  std::ranges::sort(delays);
  const int factor = is_overloaded() ? max_socket_delay_ratio : 1;
  socket_delay_ =
      delays.empty() ? 0us : std::min(delays.back(), factor * delays[delays.size() / 2]);
}

void RigSubscriber::handle_image(TimePoint now, Subscription& subscription, ByteSpan message) {
  RigStatus& status = subscription.status;
  const auto fields = parse_rig_image_message(message);
  if (!fields) {
    ++status.rejected_message_count;
    return;
  }
  if (!check_capture_time(now, subscription, fields->capture_time)) return;
  ++status.image_count;
  subscription.last_capture_time = fields->capture_time;
  subscription.timing.add_capture(
      fields->capture_time, options_.frame_rate_hz,
      !is_overloaded() && image_limits_.max_frame_rate_hz == ImageLimits().max_frame_rate_hz &&
          socket_delay_ < min_backlog_delay);
  if (!matcher_.is_between_frames(status.name, fields->capture_time)) {
    subscription.timing.add_frame_offset(fields->capture_time, matcher_.get_frame_time(),
                                         options_.frame_rate_hz);
  }
  if (is_omitted_for_frame_rate(subscription)) return matcher_.remove_rig(status.name);
  if (subscription.is_next_image_subsampled)
    subscription.last_subsampled_time = fields->capture_time;
  const auto record_late_image = [&] {
    ++status.late_image_count;
    record_fault(now, subscription, RigHealth::Late);
  };
  // An expired image is not parsed, so that a backlog drains faster.
  if (status.latency > max_frame_age || has_uncertain_clock(now, subscription))
    return record_late_image();
  auto image = parse_rig_image(fields->serialized_image);
  if (!image) {
    ++status.rejected_message_count;
    return;
  }
  status.sample_count = image->depths.size();
  options_.handle_image(*image);
  if (matcher_.add_image(now, status.name, fields->capture_time, *std::move(image),
                         subscription.next_image_send_time, subscription.next_image_crop_time)) {
    subscription.contribution_expiry_time = now + 2 * max_frame_age;
    record_capture_bound(now, subscription, fields->capture_time);
  } else {
    record_late_image();
  }
  emit_frames(now);
}

void RigSubscriber::handle_audio(TimePoint now, Subscription& subscription, ByteSpan message) {
  auto packet = parse_rig_audio_message(message);
  if (!packet) {
    ++subscription.status.rejected_message_count;
    return;
  }
  if (!check_capture_time(now, subscription, packet->capture_time)) return;
  if (subscription.status.latency > max_frame_age) {
    record_fault(now, subscription, RigHealth::Late);
  } else if (options_.handle_audio) {
    options_.handle_audio(now, *std::move(packet));
  }
}

bool RigSubscriber::check_capture_time(TimePoint now, Subscription& subscription,
                                       ClusterTime capture_time) {
  RigStatus& status = subscription.status;
  subscription.data_expiry_time = now + receive_timeout;
  if (status.health == RigHealth::Dead || now >= subscription.fault_expiry_time) {
    status.health = RigHealth::Healthy;
  }
  status.latency = timebase_.get_cluster_time(now) - capture_time;
  if (status.latency >= -max_future_capture_time) return true;
  ++status.rejected_message_count;
  record_fault(now, subscription, RigHealth::ClockAhead);
  return false;
}

void RigSubscriber::record_fault(TimePoint now, Subscription& subscription, RigHealth health) {
  subscription.status.health = health;
  subscription.fault_expiry_time = now + fault_report_duration;
}

// A view that is missing from some frames makes the picture flicker, but with few other views its
// omission would leave a hole.
bool RigSubscriber::is_omitted_for_frame_rate(const Subscription& subscription) const {
  if (!subscription.timing.is_slow()) return false;
  std::size_t steady_count = 0, slow_count = 0;
  for (const Subscription& other : subscriptions_) {
    if (other.rig.has_images && other.status.health != RigHealth::Dead)
      ++(other.timing.is_slow() ? slow_count : steady_count);
  }
  return steady_count >= min_steady_rigs_per_omitted_rig * slow_count;
}

void RigSubscriber::add_calibrations(CapturedFrame& frame) const {
  frame.calibrations.assign(frame.images.size(), {.is_comparable = false});
  for (const Subscription& subscription : subscriptions_) {
    const auto name = std::ranges::find(frame.rig_names, subscription.rig.name);
    if (name == frame.rig_names.end()) continue;
    frame.calibrations[name - frame.rig_names.begin()] = {
        subscription.status.correction,
        subscription.timing.is_synchronized() &&
            frame.capture_time > subscription.correction_change_time};
  }
}

void RigSubscriber::emit_frames(TimePoint now) {
  const auto poll_frame = [&] { return matcher_.poll_frame(now - get_extra_rig_wait()); };
  for (std::optional<CapturedFrame> next_frame = poll_frame(); next_frame;) {
    CapturedFrame frame = *std::exchange(next_frame, poll_frame());
    if (frame.images.size() > frame_image_count_ || socket_delay_ < min_backlog_delay)
      frame_image_count_ = frame.images.size();
    const bool is_stale =
        next_frame || timebase_.get_cluster_time(now) - frame.capture_time > max_frame_age;
    if (is_stale && is_overloaded()) continue;
    const std::size_t subsampled_count =
        std::ranges::count_if(subscriptions_, [&](const Subscription& subscription) {
          return subscription.last_subsampled_time >= frame.capture_time;
        });
    frame.is_subsampled = 2 * subsampled_count > frame.images.size();
    add_calibrations(frame);
    options_.handle_frame(now, std::move(frame));
  }
}

}  // namespace voxcast
