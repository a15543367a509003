#pragma once

#include "client/session/session_pool.h"

namespace voxcast {

// Opens a session with each region whose round trip is unknown, for a viewer whose relay is too far
// for timely frames. The usual search for standbys tries one relay at a time, and waits seconds for
// a dead one. Returns when to call it again.
TimePoint search_unmeasured_regions(TimePoint now, SessionPool& pool, TransportKind kind);

}  // namespace voxcast
