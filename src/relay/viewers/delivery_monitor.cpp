#include "relay/viewers/delivery_monitor.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace voxcast {
namespace {

constexpr double age_quantile = 0.95;
constexpr Duration max_frame_gap = 1200ms;  // Exceeds the longest frame interval.
constexpr Duration loss_interval = 2s;
// With fewer, the relay's loss cannot be told from that of the access links.
constexpr std::size_t min_stream_count = 5;
constexpr std::uint64_t min_packet_count = 50;
// The last measurement outlasts the viewers that it has driven away.
constexpr Duration loss_lifetime = 60s;
// With 2% loss, most frames of 40 packets wait for a repair, which takes at least 20 ms.
constexpr Duration delay_per_loss = 1s;

}  // namespace

void DeliveryMonitor::add_frame(TimePoint now, StageId stage_id, Duration age) {
  Stage& stage = stages_[stage_id];
  if (now >= std::exchange(stage.expiry_time, now + max_frame_gap)) stage.ages = {};
  stage.ages.add_sample(age);
  if (now >= stage.audio_expiry_time && stage.audio_ages.size() > 0) stage.audio_ages = {};
}

void DeliveryMonitor::add_audio(TimePoint now, StageId stage_id, Duration age) {
  Stage& stage = stages_[stage_id];
  stage.audio_expiry_time = now + max_frame_gap;
  stage.audio_ages.add_sample(age);
}

void DeliveryMonitor::measure_loss(TimePoint now, const SessionMap& sessions) {
  if (now < next_loss_time_) return;
  next_loss_time_ = now + loss_interval;
  const auto previous_counts = std::exchange(packet_counts_, {});
  std::vector<double> losses;
  for (const auto& [connection, session] : sessions) {
    const PacketCounts counts{session.sender_status.reported_packet_count,
                              session.sender_status.lost_packet_count};
    if (counts.reported_count == 0) continue;
    packet_counts_[connection] = counts;
    const auto previous = previous_counts.find(connection);
    // A session's counters restart with each stream.
    if (previous == previous_counts.end() || counts.lost_count < previous->second.lost_count ||
        counts.reported_count < previous->second.reported_count + min_packet_count) {
      continue;
    }
    losses.push_back(static_cast<double>(counts.lost_count - previous->second.lost_count) /
                     static_cast<double>(counts.reported_count - previous->second.reported_count));
  }
  if (losses.size() < min_stream_count) return;
  const auto quartile = losses.begin() + std::ssize(losses) / 4;
  std::ranges::nth_element(losses, quartile);
  shared_loss_ = std::min(*quartile, 1.0);
  loss_expiry_time_ = now + loss_lifetime;
}

Duration DeliveryMonitor::get_frame_jitter(StageId stage_id) const {
  const auto stage = stages_.find(stage_id);
  // Among the first frames are those that a parent had stored.
  if (stage == stages_.end() || stage->second.ages.size() < window_frame_count / 2) return 0us;
  const auto compute_jitter = [](const auto& ages) {
    return ages.get_quantile(age_quantile) - ages.get_quantile(0.5);
  };
  const Duration jitter = compute_jitter(stage->second.ages);
  // A stall delays audio too, whereas a slow encode delays only frames, and those of every relay.
  const auto& audio_ages = stage->second.audio_ages;
  return audio_ages.size() < window_frame_count / 2 ? jitter
                                                    : std::min(jitter, compute_jitter(audio_ages));
}

Duration DeliveryMonitor::get_delivery_age(TimePoint now, StageId stage_id) const {
  const auto stage = stages_.find(stage_id);
  if (stage == stages_.end() || now >= stage->second.expiry_time ||
      stage->second.ages.size() < window_frame_count) {
    return 0us;
  }
  const double loss = now < loss_expiry_time_ ? shared_loss_ : 0;
  return stage->second.ages.get_quantile(age_quantile) +
         from_seconds(loss * to_seconds(delay_per_loss));
}

}  // namespace voxcast
