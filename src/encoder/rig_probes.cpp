#include "encoder/rig_probes.h"

#include <algorithm>

namespace voxcast {
namespace {

// Outlasts the handshakes of the stage that starts after a probe, so the contact has no gap.
constexpr Duration probe_lifetime = 1s;

}  // namespace

void RigProbes::renew_probe(TimePoint now, const Membership& membership, const StageName& stage) {
  Probe& probe = probes_[stage];
  probe.expiry_time = now + probe_lifetime;
  if (!probe.rigs) {
    probe.rigs = std::make_unique<RigSubscriber>(
        transport_, timebase_,
        RigSubscriberOptions{.stage = stage,
                             .handle_frame = [](TimePoint, const CapturedFrame&) {},
                             .handle_audio = [](TimePoint, const AudioPacket&) {}});
    probe.rigs->limit_images(now, {.max_frame_rate_hz = 0});
  }
  probe.rigs->set_membership(now, membership);
}

RigContact RigProbes::get_rig_contact(const StageName& stage) const {
  const auto match = probes_.find(stage);
  return match == probes_.end() ? RigContact::Missing : match->second.rigs->get_rig_contact();
}

void RigProbes::handle_connected(TimePoint now, ConnectionId connection, const PeerInfo& peer) {
  for (auto& [stage, probe] : probes_) probe.rigs->handle_connected(now, connection, peer);
}

bool RigProbes::handle_message(TimePoint now, ConnectionId connection, ByteSpan message) {
  return std::ranges::any_of(probes_, [&](const auto& entry) {
    return entry.second.rigs->handle_message(now, connection, message);
  });
}

void RigProbes::handle_closed(TimePoint now, ConnectionId connection) {
  for (auto& [stage, probe] : probes_) probe.rigs->handle_closed(now, connection);
}

void RigProbes::handle_timeout(TimePoint now) {
  std::erase_if(probes_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
  for (auto& [stage, probe] : probes_) {
    if (now >= probe.rigs->get_next_timeout()) probe.rigs->handle_timeout(now);
  }
}

TimePoint RigProbes::get_next_timeout() const {
  TimePoint timeout = no_timeout;
  for (const auto& [stage, probe] : probes_)
    timeout = std::min({timeout, probe.expiry_time, probe.rigs->get_next_timeout()});
  return timeout;
}

}  // namespace voxcast
