#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "security/access_verifier.h"

// Tickets are JWTs signed with ES256. docs/security.md lists the claims.
namespace voxcast {

struct TicketKeyPair {
  std::string private_key_pem;  // For the shop and `voxcast ticket`.
  std::string public_key_pem;   // For relays.
};

Result<TicketKeyPair> create_ticket_key_pair();
// Returns a random HMAC key as text. All relays of a cluster share it, and no other role has it.
std::string create_resume_secret();

// A ticket with an empty id gets a random one. An empty audience omits the claim aud.
Result<std::string> issue_ticket(const std::string& private_key_pem, const Ticket& ticket,
                                 std::chrono::system_clock::time_point expiry_time,
                                 const std::string& audience = "");
// Returns the id of a ticket without verifying it, or nothing if token is not a JWT with an id.
std::optional<std::string> read_ticket_id(std::string_view token);
// Returns the claim exp as a Unix time, or nothing unless a key of ticket_public_key_pem has signed
// token.
std::optional<Duration> read_verified_expiry_time(const std::string& ticket_public_key_pem,
                                                  std::string_view token);

// Accepts tickets of every key in ticket_public_key_pem. One with the claim aud must name audience.
Result<std::unique_ptr<AccessVerifier>> create_access_verifier(
    const std::string& ticket_public_key_pem, const std::string& resume_secret,
    const std::string& audience = "");

}  // namespace voxcast
