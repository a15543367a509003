#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/result.h"

// The requests that add to Membership::revoked_tickets.
namespace voxcast {

// Every node receives the whole list after each change of the membership.
inline constexpr std::size_t max_revoked_ticket_count = 20'000;
// One request is one etcd transaction.
inline constexpr std::size_t max_revocation_batch_size = 100;

Status validate_ticket_ids(std::span<const std::string> ids);
std::string format_ticket_ids(std::span<const std::string> ids);
// Returns the ids sorted and without duplicates.
Result<std::vector<std::string>> parse_ticket_ids(std::string_view text);

}  // namespace voxcast
