#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "control/json_types.h"
#include "operator/report_text.h"
#include "security/tickets.h"

namespace voxcast {
namespace {

struct ReportOptions {
  ReportRequest request;
  bool is_json = false;
};

Status print_report(OperatorClient& client, const ReportOptions& options) {
  const Result<Membership> membership = client.run_task(client.fetch_membership());
  ReportReader reader(client);
  const Result<Report> report = client.run_task(reader.read_report(
      membership ? membership->nodes : client.run_task(client.fetch_cached_nodes()),
      options.request));
  VOXCAST_RETURN_IF_ERROR(report);
  if (options.request.is_csv) {
    fmt::print("{}", report->text);
  } else {
    const auto document = nlohmann::json::parse(report->text);
    fmt::print("{}", options.is_json ? dump_json(document, 2) + '\n'
                                     : format_report_text(options.request.kind, document));
  }
  return report->completeness;
}

CommandRunner add_report_command(CLI::App& command) {
  const auto options = std::make_shared<ReportOptions>();
  ReportRequest& request = options->request;
  command.require_subcommand(1);
  CLI::App* const ticket = command.add_subcommand("ticket", "Every viewing of one ticket");
  CLI::App* const show = command.add_subcommand(
      "show", "A show's audience over time, its good seconds by region, and its gigabytes");
  CLI::App* const list = command.add_subcommand("list", "The shows that had viewers");
  ticket->add_option("ticket", request.ticket_id, "The ticket's id (the claim jti), or the ticket")
      ->required();
  show->add_option("--show", request.show_id,
                   "An id from `report list` or `replay list`; the latest show by default");
  for (CLI::App* const action : {show, list})
    action->add_option("--stage", request.stage, "Only shows of this stage");
  for (CLI::App* const action : {ticket, show, list}) {
    CLI::Option* const json =
        action->add_flag("--json", options->is_json, "Print one JSON document");
    if (action != list)
      action->add_flag("--csv", request.is_csv, "Print one CSV row for each viewing")
          ->excludes(json);
  }
  return make_operator_runner(command, [=](OperatorClient& client) {
    ReportRequest& parsed = options->request;
    if (show->parsed()) parsed.kind = ReportKind::Show;
    if (ticket->parsed()) parsed.kind = ReportKind::Ticket;
    parsed.ticket_id = read_ticket_id(parsed.ticket_id).value_or(parsed.ticket_id);
    return print_report(client, *options);
  });
}

const CommandRegistration registration("report", "Show a ticket's history or a show's audience",
                                       add_report_command);

}  // namespace
}  // namespace voxcast
