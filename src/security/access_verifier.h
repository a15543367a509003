#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "core/bytes.h"
#include "core/identity.h"
#include "core/result.h"
#include "core/time.h"

namespace voxcast {

// A join message, which is one datagram, carries either a ticket or a resume token.
inline constexpr std::size_t max_token_size = 1024;
inline constexpr std::size_t derived_secret_size = 16;
inline constexpr std::uint32_t max_seat_count = 1'000'000;
inline constexpr double max_rate_cap_mbps = 100'000;
inline constexpr std::string_view any_stage = "*";

// What a viewer may watch.
struct Ticket {
  std::string id;
  std::vector<StageName> stages;  // May contain any_stage.
  bool is_crew = false;           // May watch a stage that is not live.
  std::uint32_t seat_count = 1;   // Concurrent viewers in the whole cluster.
  std::uint32_t max_kbps = 0;     // As StageRecord::max_viewer_mbps.
  bool operator==(const Ticket&) const = default;

  bool allows_stage(std::string_view stage) const {
    return std::ranges::any_of(
        stages, [stage](const StageName& name) { return name == stage || name == any_stage; });
  }
};

// Returns Ticket::max_kbps, which is 0 only if max_mbps is.
constexpr std::uint32_t convert_rate_cap(double max_mbps) {
  if (max_mbps <= 0) return 0;
  return static_cast<std::uint32_t>(
      std::clamp(1000 * max_mbps + 0.5, 1.0, 1000 * max_rate_cap_mbps));
}

struct ValidTicket {
  Ticket ticket;
  Duration remaining_lifetime{};
  Duration expiry_unix_time{};  // The claim exp.
};

enum class TicketFault : std::uint8_t {
  Malformed,
  TooLong,
  InvalidSignature,
  WrongAudience,
  NotYetValid,
  Expired,
};

using TicketVerdict = std::variant<ValidTicket, TicketFault>;

// Proof that some relay admitted a viewer. Its times are on the cluster timebase, so a wall-clock
// step cannot break a failover.
struct ResumeGrant {
  Ticket ticket;
  std::uint64_t viewer_id = 0;  // The same on every relay.
  ClusterTime admission_time;   // When the ticket itself was accepted.
  ClusterTime claim_time;       // When viewer_id took a seat; a page reload takes it again.
  ClusterTime ticket_expiry_time;
  Duration ticket_expiry_unix_time{};  // The claim exp. Zero in a token of 0.2.0.
  // The low half of each ShowBoundary::show_id of its stages at admission_time, unless that is 0.
  std::vector<std::uint32_t> show_ids{};
  NodeName home_relay{};  // It held the viewer's slot when the token was issued.
  bool operator==(const ResumeGrant&) const = default;
};

// A relay's view of tickets and of what other relays have signed. Thread-safe. An error never
// quotes the token.
class AccessVerifier {
 public:
  virtual ~AccessVerifier() = default;

  // Checks the signature and the claims; times are compared with the wall clock.
  virtual TicketVerdict verify_ticket(std::string_view token) const = 0;
  virtual std::string issue_resume_token(const ResumeGrant& grant) const = 0;
  // Checks only the signature, as does verify_stage_proof().
  virtual Result<ResumeGrant> verify_resume_token(std::string_view token) const = 0;
  virtual std::string issue_stage_proof(ByteSpan payload) const = 0;
  // Returns the payload.
  virtual Result<std::string> verify_stage_proof(std::string_view token) const = 0;
  // Returns derived_secret_size bytes that every relay, and no one else, can compute from context.
  virtual std::string derive_secret(std::string_view context) const = 0;
};

}  // namespace voxcast
