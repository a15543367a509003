#include "cli/viewer_arguments.h"

#include <filesystem>

#include <fmt/core.h>

#include "config/config_file.h"
#include "config/credential_directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

Status apply_local_defaults(ViewerArguments& arguments, ViewerOptions& viewer) {
  const bool has_ticket = !arguments.ticket.empty() || !arguments.ticket_path.empty();
  if (has_ticket && !arguments.relays.empty() && !arguments.ca_certificate_path.empty()) return {};
  const Result<ClusterConfig> config = load_config(arguments.config_path);
  if (!config && config.error().code == ErrorCode::NotFound) {
    return make_error(
        ErrorCode::NotFound,
        fmt::format("{} does not exist: run `voxcast up` first, or give --relay, --ca and --ticket",
                    arguments.config_path.string()));
  }
  VOXCAST_RETURN_IF_ERROR(config);
  const CredentialDirectory credentials{config->credentials_directory};
  if (arguments.relays.empty())
    viewer.relay_addresses = config->get_advertised_addresses(Role::Relay);
  if (arguments.ca_certificate_path.empty())
    arguments.ca_certificate_path = credentials.get_ca_certificate();
  if (has_ticket) return {};
  arguments.ticket_path = credentials.get_demo_ticket();
  // Only `voxcast up` writes the demo ticket.
  if (std::error_code error; !std::filesystem::exists(arguments.ticket_path, error) && !error) {
    return make_error(ErrorCode::NotFound,
                      fmt::format("{} does not exist: give --ticket or --ticket-file; `voxcast "
                                  "ticket --stage NAME` issues a ticket",
                                  arguments.ticket_path));
  }
  return {};
}

}  // namespace

std::vector<CLI::Option*> ViewerArguments::add_options(CLI::App& command) {
  add_config_option(command, config_path);
  CLI::Option* const ticket_option = command.add_option("--ticket", ticket, "The ticket's text");
  return {ticket_option,
          command.add_option("--ticket-file", ticket_path, "File that holds the ticket")
              ->excludes(ticket_option),
          command.add_option("--relay", relays, "Relay as HOST:PORT; may be repeated"),
          command.add_option("--ca", ca_certificate_path, "The cluster's CA certificate file"),
          command.add_option("--transport", transport, "auto uses WebSocket where UDP is blocked")
              ->transform(CLI::IsMember({"auto", "udp", "websocket"}, CLI::ignore_case))};
}

Result<std::string> ViewerArguments::apply_options(ViewerOptions& viewer) const {
  ViewerArguments arguments = *this;
  VOXCAST_RETURN_IF_ERROR(apply_local_defaults(arguments, viewer));
  for (const std::string& relay : relays) {
    const Result<Address> address = parse_address(relay);
    VOXCAST_RETURN_IF_ERROR(address);
    viewer.relay_addresses.push_back(*address);
  }
  const Result<std::string> ticket_text =
      arguments.ticket_path.empty() ? ticket : read_text_file(arguments.ticket_path);
  VOXCAST_RETURN_IF_ERROR(ticket_text);
  viewer.ticket = *ticket_text;
  viewer.has_websocket_fallback = transport == "auto";
  if (transport == "websocket") viewer.transport_kind = TransportKind::WebSocket;
  return read_text_file(arguments.ca_certificate_path);
}

}  // namespace voxcast
