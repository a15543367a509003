#pragma once

#include "relay/viewers/viewer_session.h"

namespace voxcast {

// A session is abandoned if it is silent and its ticket has connected again from the same host
// since, as after a crash of the application. Its media would take the link from its successor.
// Updates ViewerSession::is_abandoned, and returns the sessions in which it changed.
std::vector<ViewerSession*> update_abandoned_sessions(TimePoint now, SessionMap& sessions);

}  // namespace voxcast
