#pragma once

#include "relay/viewers/viewer_session.h"

namespace voxcast {

// A session is orphaned if its feedback is overdue and its ticket has connected again from the same
// host since, as after a crash of the application. Its media would take the link from its
// successor. Updates ViewerSession::is_orphaned, and returns the sessions in which it changed.
std::vector<ViewerSession*> update_orphaned_sessions(TimePoint now, SessionMap& sessions);

}  // namespace voxcast
