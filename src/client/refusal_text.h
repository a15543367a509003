#pragma once

#include "protocol/viewer_messages.h"

// What applications and users are told of a refusal. Both functions require is_refusal(result).
namespace voxcast {

// Returns a stable identifier, such as "ticket_expired".
const char* get_refusal_name(JoinResult result);
// Returns the cause and the user's next step. stage is the requested one, and may be empty.
std::string describe_refusal(JoinResult result, const StageName& stage);

}  // namespace voxcast
