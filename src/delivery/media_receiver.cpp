#include "delivery/media_receiver.h"

#include <algorithm>
#include <utility>

namespace voxcast {
namespace {

// A backlog of frames arrives at once, and one message for each would fill a slow uplink.
constexpr Duration min_frame_feedback_interval = 8ms;
// A sender stops for a viewer that it does not hear, so a viewer also reports while nothing
// arrives.
constexpr Duration max_viewer_feedback_interval = 250ms;
// Random loss in a fast stream makes hundreds of gaps a second. One message for each would queue in
// a slow uplink, and the sender would learn of a lower capacity seconds late.
constexpr double max_viewer_feedback_rate = 20'000;  // In wire bytes per second.
constexpr Duration max_feedback_burst_duration = 100ms;

}  // namespace

MediaReceiver::MediaReceiver(Transport& transport, ConnectionId connection, MediaChannel channel,
                             PayloadMode payload_mode)
    : transport_(&transport), connection_(connection), assembler_(payload_mode) {
  feedback_.channel = channel;
}

const ReceivedMedia& MediaReceiver::handle_message(TimePoint now, ByteSpan message) {
  static const ReceivedMedia no_media;
  const std::optional<MediaPacket> packet = parse_media_packet(message);
  if (!packet || packet->channel != feedback_.channel) return no_media;

  size_monitor_.add_packet(now, *packet);
  feedback_time_ = std::min(feedback_time_, arrival_log_.add_packet(now, *packet));
  const ReceivedMedia& media = assembler_.add_packet(*packet);
  // The end of a frame triggers all feedback that could not wait for the next frame.
  if (media.ends_frame() && feedback_time_ <= now + max_feedback_delay)
    feedback_time_ = std::min(feedback_time_, last_feedback_time_ + min_frame_feedback_interval);
  handle_timeout(now);
  return media;
}

void MediaReceiver::set_viewer_report(TimePoint now, const ViewerReport& report) {
  // Every delta that the sender emits until it learns of a reduced frame is undecodable. The other
  // fields can wait for the feedback on the next frame.
  const bool is_urgent = report.reduced_frame && feedback_.viewer_report &&
                         report.reduced_frame != feedback_.viewer_report->reduced_frame;
  feedback_.viewer_report = report;
  // The sender would reject all feedback that carries such a pose.
  if (report.head_pose && !report.head_pose->is_finite())
    feedback_.viewer_report->head_pose.reset();
  if (!is_urgent) return;
  feedback_time_ = now;
  handle_timeout(now);
}

void MediaReceiver::handle_timeout(TimePoint now) {
  if (feedback_.viewer_report && !arrival_log_.is_full())
    feedback_time_ = std::max(feedback_time_, earliest_feedback_time_);
  if (feedback_time_ <= now) send_feedback(now);
}

// The socket was empty when the thread was last idle, so no packet has waited longer than the
// thread has been busy since.
Duration MediaReceiver::measure_read_delay(TimePoint now) {
  constexpr Duration min_idle_time = 1ms;  // A clock's drift and rounding are far less.
  const Duration busy_time = transport_->get_busy_time(now);
  const std::optional<Duration> previous = std::exchange(last_busy_time_, busy_time);
  if (!previous || now - last_feedback_time_ >= busy_time - *previous + min_idle_time)
    busy_time_before_idle_ = previous.value_or(busy_time);
  return std::clamp<Duration>(busy_time - busy_time_before_idle_, 0us, max_frame_age);
}

void MediaReceiver::send_feedback(TimePoint now) {
  feedback_.max_read_delay_us = static_cast<std::uint32_t>(measure_read_delay(now).count());
  last_feedback_time_ = now;
  feedback_time_ = arrival_log_.fill_feedback(now, feedback_);
  if (feedback_.viewer_report)
    feedback_time_ = std::min(feedback_time_, now + max_viewer_feedback_interval);
  serialize_media_feedback(feedback_, feedback_message_);
  const auto wire_size = static_cast<double>(feedback_message_.size() + wire_overhead_size);
  earliest_feedback_time_ = std::max(earliest_feedback_time_, now - max_feedback_burst_duration) +
                            from_seconds(wire_size / max_viewer_feedback_rate);
  transport_->send_bytes(connection_, feedback_message_);
}

}  // namespace voxcast
