#include "delivery/media_receiver.h"

#include <algorithm>

#include "delivery/sender/byte_budget.h"
#include "delivery/sender/link_estimator.h"

namespace voxcast {
namespace {

// A backlog of frames arrives at once, and one message for each would fill a slow uplink.
constexpr Duration min_frame_feedback_interval = 8ms;
// A sender stops for a viewer that it does not hear, so a viewer also reports while nothing
// arrives.
constexpr Duration max_viewer_feedback_interval = 250ms;

}  // namespace

// Runs the rate law on every arrival. The upper half of a sequence number is its send time.
struct ViewerRateControl {
  // Restores the sequence number of packet.
  void add_packet(TimePoint now, MediaPacket& packet) {
    const auto step = static_cast<std::int16_t>(packet.sequence_number - sequence_number);
    const auto send_ms = static_cast<std::uint16_t>(packet.sequence_number >> 16);
    packet.sequence_number = sequence_number + step;
    const std::size_t size = packet.fragment.size() + packet_overhead_size;
    if (step <= 0) return;
    sequence_number = packet.sequence_number;
    const Duration send_gap =
        1ms * static_cast<std::uint16_t>(send_ms - last.send_time.time_since_epoch() / 1ms);
    last.send_time += send_gap;
    last.receive_time_us = static_cast<std::uint32_t>(now.time_since_epoch().count());
    last.train_id += send_gap > 0ms || std::exchange(block_id, packet.block_id) != packet.block_id;
    last.sent_size += size + (step - 1) * full_packet_size;
    last.delivered_size += size;
    reported_packet_count += step;
    lost_packet_count += step - 1;
    link.add_packet(last);
  }

  void update_rate(TimePoint now) {
    link.update_state(50ms, 0);
    link.update_loss(reported_packet_count, lost_packet_count);
    const LinkState& state = link.get_state();
    if (!has_rate) budget.resume_rate(state.send_rate);
    has_rate = state.send_rate > 0;
    // The viewer does not know the sizes of the layers that it is not sent.
    budget.update_rate(now, state, {state.send_rate, 3 * state.send_rate});
  }

  std::uint32_t sequence_number = initial_sequence_number - 1;
  std::uint16_t block_id = 0;
  bool has_rate = false;
  AcknowledgedPacket last;
  std::uint64_t reported_packet_count = 0;
  std::uint64_t lost_packet_count = 0;
  LinkEstimator link;
  ByteBudget budget{0};
};

MediaReceiver::MediaReceiver(Transport& transport, ConnectionId connection, MediaChannel channel,
                             PayloadMode payload_mode)
    : transport_(&transport), connection_(connection), assembler_(payload_mode) {
  feedback_.channel = channel;
  rate_control_ = std::make_shared<ViewerRateControl>();
}

const ReceivedMedia& MediaReceiver::handle_message(TimePoint now, ByteSpan message) {
  static const ReceivedMedia no_media;
  std::optional<MediaPacket> packet = parse_media_packet(message);
  if (!packet || packet->channel != feedback_.channel) return no_media;

  if (is_rate_controlled_by_viewer) rate_control_->add_packet(now, *packet);
  feedback_time_ = std::min(feedback_time_, arrival_log_.add_packet(now, *packet));
  const ReceivedMedia& media = assembler_.add_packet(*packet);
  const bool ends_frame = !media.layers.empty() && media.layers.back().is_last;
  if (is_rate_controlled_by_viewer && ends_frame && feedback_.viewer_report) {
    rate_control_->update_rate(now);
    if (rate_control_->budget.get_congestion() > 0)
      feedback_time_ = std::min(feedback_time_, now + max_feedback_delay);
  }
  // The end of a frame triggers all feedback that could not wait for the next frame.
  if (ends_frame && feedback_time_ <= now + max_feedback_delay)
    feedback_time_ = std::min(feedback_time_, last_feedback_time_ + min_frame_feedback_interval);
  if (feedback_time_ <= now) send_feedback(now);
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
  if (is_urgent) send_feedback(now);
}

void MediaReceiver::handle_timeout(TimePoint now) {
  if (feedback_time_ <= now) send_feedback(now);
}

void MediaReceiver::send_feedback(TimePoint now) {
  last_feedback_time_ = now;
  feedback_time_ = arrival_log_.fill_feedback(now, feedback_);
  if (feedback_.viewer_report)
    feedback_time_ = std::min(feedback_time_, now + max_viewer_feedback_interval);
  if (feedback_.viewer_report && rate_control_->has_rate) {
    feedback_.viewer_report->requested_kbps =
        static_cast<std::uint32_t>(1000 * to_megabits_per_second(rate_control_->budget.get_rate()));
  }
  serialize_media_feedback(feedback_, feedback_message_);
  transport_->send_bytes(connection_, feedback_message_);
}

}  // namespace voxcast
