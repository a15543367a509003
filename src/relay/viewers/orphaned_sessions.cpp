#include "relay/viewers/orphaned_sessions.h"

#include <map>
#include <utility>

namespace voxcast {
namespace {

// Spans many feedback intervals of a viewer that receives media.
constexpr Duration max_feedback_gap = 1s;

using DeviceKey = std::pair<std::string_view, std::string_view>;

DeviceKey get_device_key(const ViewerSession& session) {
  return {session.access.grant->ticket.id, session.host};
}

}  // namespace

std::vector<ViewerSession*> update_orphaned_sessions(TimePoint now, SessionMap& sessions) {
  const auto is_feedback_overdue = [&](const ViewerSession& session) {
    return session.sender && now - session.receive_time > max_feedback_gap;
  };
  // The latest connect_time of each device that has a session without recent feedback.
  std::map<DeviceKey, TimePoint> connect_times;
  for (const auto& [connection, session] : sessions) {
    if (is_feedback_overdue(session))
      connect_times.emplace(get_device_key(session), TimePoint::min());
  }
  for (const auto& [connection, session] : sessions) {
    if (connect_times.empty() || !session.access.grant) continue;
    const auto entry = connect_times.find(get_device_key(session));
    if (entry != connect_times.end()) entry->second = std::max(entry->second, session.connect_time);
  }
  std::vector<ViewerSession*> changed_sessions;
  for (auto& [connection, session] : sessions) {
    const bool is_orphaned = is_feedback_overdue(session) &&
                             connect_times.at(get_device_key(session)) > session.receive_time;
    if (std::exchange(session.is_orphaned, is_orphaned) != is_orphaned)
      changed_sessions.push_back(&session);
  }
  return changed_sessions;
}

}  // namespace voxcast
