#pragma once

#include "node/role_host.h"

namespace voxcast {

// Serves /relays.json on the web listener: the web origins of a sample of the relays, which a page
// tries if the show's address does not lead to a working relay. It follows the membership that the
// node has stored, so it needs no etcd.
void serve_relay_list(RoleHost& host);

}  // namespace voxcast
