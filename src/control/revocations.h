#pragma once

#include <span>

#include "control/log/command.h"
#include "core/result.h"

// The limits of control_routes::revoke_tickets.
namespace voxcast {

// Every node holds each revocation in memory, at about 130 bytes.
inline constexpr std::size_t max_revoked_ticket_count = 500'000;
// One request is one command.
inline constexpr std::size_t max_revocation_batch_size = 100;

Status validate_revocations(std::span<const Revocation> revocations);

}  // namespace voxcast
