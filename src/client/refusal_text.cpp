#include "client/refusal_text.h"

#include <array>

#include "security/access_verifier.h"

namespace voxcast {

const char* get_refusal_name(JoinResult result) {
  constexpr std::array names = {"",
                                "",
                                "full",
                                "full",
                                "relay_unavailable",
                                "session_limit",
                                "unknown_stage",
                                "too_far",
                                "ticket_signature_invalid",
                                "unsupported_version",
                                "wrong_stage",
                                "ticket_malformed",
                                "ticket_too_long",
                                "ticket_not_yet_valid",
                                "ticket_expired",
                                "wrong_audience",
                                "ticket_revoked",
                                "ticket_in_use"};
  static_assert(names.size() == static_cast<std::size_t>(get_max_value(JoinResult{})) + 1);
  return names[static_cast<std::size_t>(result)];
}

std::string describe_refusal(JoinResult result, const StageName& stage) {
  const std::string named_stage = "stage \"" + stage.substr(0, max_name_size) + '"';
  switch (result) {
    case JoinResult::Redirected:
    case JoinResult::Full:
      return "the show is full";
    case JoinResult::SessionLimit:
      return "too many devices are joining with this ticket; close it on the others";
    case JoinResult::UnknownStage:
      return (stage.empty() ? "no stage of the ticket exists" : named_stage + " does not exist") +
             "; check the link, or try again closer to the show";
    case JoinResult::TooFar:
      return "the round trip to the stage is too long to display frames within " +
             std::to_string(max_frame_age / 1ms) +
             " ms of their capture; try a faster connection, or one without a VPN";
    case JoinResult::InvalidTicket:
      return "the ticket is not signed by this venue; ask the seller for a new one";
    case JoinResult::StageNotAllowed:
      return "the ticket does not allow " + named_stage + "; choose the stage that it is for";
    case JoinResult::UnsupportedVersion:
      return "the relay does not support protocol version " + std::to_string(protocol_version) +
             "; update the application";
    case JoinResult::TicketMalformed:
      return "the ticket is malformed; copy all of it again, or ask the seller for a new one";
    case JoinResult::TicketTooLong:
      return "the ticket is longer than " + std::to_string(max_token_size) +
             " bytes; ask the seller for one with fewer claims";
    case JoinResult::TicketNotYetValid:
      return "the ticket is not valid yet; try again when admission starts";
    case JoinResult::TicketExpired:
      return "the ticket has expired; get a ticket for the next show";
    case JoinResult::WrongAudience:
      return "the ticket is for another venue; open the link that came with it";
    case JoinResult::TicketRevoked:
      return "the ticket has been revoked; contact the seller";
    case JoinResult::TicketInUse:
      return "the ticket is in use on another device; join again to watch here instead";
    default:
      return "the relay is starting or draining";
  }
}

}  // namespace voxcast
