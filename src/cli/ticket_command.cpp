#include <algorithm>

#include <fmt/format.h>
#include <boost/algorithm/string.hpp>

#include "cli/cluster_options.h"
#include "config/config_file.h"
#include "control/membership_json.h"
#include "formats/text_lines.h"
#include "node/provisioning.h"
#include "operator/ticket_control.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

struct TicketOptions {
  std::filesystem::path config_path;
  Ticket ticket;
  std::uint32_t lifetime_s = 24 * 3600;
  std::vector<std::string> revoked_tickets;
};

Status print_ticket(const TicketOptions& options) {
  if (options.ticket.stages.empty())
    return make_error(ErrorCode::InvalidInput, "--stage is required");
  const Result<ClusterConfig> config = load_config(options.config_path);
  VOXCAST_RETURN_IF_ERROR(config);
  const Result<std::string> token =
      sign_ticket(*config, options.ticket, std::chrono::seconds(options.lifetime_s));
  VOXCAST_RETURN_IF_ERROR(token);
  fmt::print("{}\n", *token);
  return {};
}

// A path is a valid id too, so it would be revoked in place of the tickets in its file.
Status check_id_is_no_path(const std::string& id) {
  std::error_code error;
  if (!std::filesystem::exists(id, error) || std::filesystem::is_directory(id, error)) return {};
  return make_error(ErrorCode::InvalidInput,
                    fmt::format("{} is a file; pass its contents, as in \"$(cat FILE)\". To revoke "
                                "this id, run the command in another directory",
                                quote_text(id)));
}

// An argument may be the text of a file. One without a line gives an empty, invalid id.
std::vector<std::string> split_into_lines(const std::vector<std::string>& arguments) {
  const auto is_line_break = boost::is_any_of("\r\n");
  std::vector<std::string> result, lines;
  for (const std::string& argument : arguments) {
    std::string text(remove_byte_order_mark(argument));
    boost::trim_if(text, is_line_break);
    boost::split(lines, text, is_line_break, boost::token_compress_on);
    const auto is_blank = [](const std::string& line) { return boost::trim_copy(line).empty(); };
    if (!std::ranges::all_of(lines, is_blank)) std::erase_if(lines, is_blank);
    for (const std::string& line : lines) result.emplace_back(remove_byte_order_mark(line));
  }
  return result;
}

Status run_revocation(const TicketOptions& options) {
  const std::vector<std::string> ids = split_into_lines(options.revoked_tickets);
  for (const std::string& id : ids) {
    VOXCAST_RETURN_IF_ERROR(check_id_is_no_path(id));
    // Such a line is probably a row of a table.
    if (id != boost::trim_copy_if(id, boost::is_any_of(" \t,;\"")) && !read_ticket_id(id)) {
      return make_error(ErrorCode::InvalidInput,
                        fmt::format("entry {} starts or ends with a space, separator or quote; "
                                    "remove it, or pass the whole ticket",
                                    &id - ids.data() + 1));
    }
  }
  const auto client = OperatorClient::create(options.config_path);
  VOXCAST_RETURN_IF_ERROR(client);
  const std::vector<Revocation> revocations = make_revocations((*client)->get_config(), ids);
  const auto unreachable_relays = (*client)->run_task(revoke_tickets(**client, revocations));
  VOXCAST_RETURN_IF_ERROR(unreachable_relays);
  for (const Revocation& revocation : revocations)
    fmt::print("Revoked {}\n", quote_text(revocation.ticket_id));
  if (!unreachable_relays->empty())
    fmt::print("These relays are unreachable, and apply it when they return: {}\n",
               fmt::join(*unreachable_relays, ", "));
  return {};
}

CommandRunner add_ticket_command(CLI::App& command) {
  const auto options = std::make_shared<TicketOptions>();
  add_config_option(command, options->config_path);
  command.add_option("--stage", options->ticket.stages,
                     "Stage that the ticket admits to, or * for all; may be repeated");
  add_duration_option(command, "--valid-for", options->lifetime_s, "Time until the ticket expires");
  command.add_option("--id", options->ticket.id, "Ticket identifier; random by default");
  command
      .add_option("--seats", options->ticket.seat_count, "Devices that may watch at the same time")
      ->check(CLI::Range(1U, max_seat_count));
  command
      .add_option_function<double>(
          "--max-mbps",
          [options](double mbps) { options->ticket.max_kbps = convert_rate_cap(mbps); },
          "Limit the detail of each of its viewers to this rate")
      ->check(CLI::Range(0.001, max_rate_cap_mbps));
  command.add_flag("--crew", options->ticket.is_crew,
                   "Also admit to a stage in rehearsal or on hold");
  CLI::App* const revoke =
      command.add_subcommand("revoke", "End a ticket's sessions, and refuse it from now on")
          ->fallthrough();
  revoke->add_option("tickets", options->revoked_tickets, "Tickets, or their ids (the claim jti)")
      ->required();
  return [options, revoke] {
    return report_status(revoke->parsed() ? run_revocation(*options) : print_ticket(*options));
  };
}

const CommandRegistration registration("ticket",
                                       "Issue a viewer's ticket and print it, or revoke one",
                                       add_ticket_command);

}  // namespace
}  // namespace voxcast
