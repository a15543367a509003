#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "node/enrollment/enrollment_service.h"
#include "operator/membership_change.h"

namespace voxcast {
namespace {

struct TokenOptions {
  std::string region = NodeConfig().region;
  std::uint32_t lifetime_s = 12 * 3600;
  std::uint32_t certificate_lifetime_s = 90 * 86400;
};

Status print_join_token(const ClusterConfig& config, const TokenOptions& options) {
  const auto now = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  const Result<std::string> token = issue_join_token(
      config, {.region = options.region,
               .expiry_time = now + std::chrono::seconds(options.lifetime_s),
               .certificate_lifetime = std::chrono::seconds(options.certificate_lifetime_s)});
  VOXCAST_RETURN_IF_ERROR(token);
  fmt::print("{}\n", *token);
  return {};
}

CommandRunner add_node_command(CLI::App& command) {
  const auto name = std::make_shared<NodeName>();
  CLI::App* const remove = command.require_subcommand(1)->add_subcommand(
      "remove", "Remove a stopped node; a running one registers again");
  remove->add_option("name", *name, "Node name")->required();
  CLI::App* const import_command = command.add_subcommand(
      "import",
      "Store a running node's revocations and stages although they lack a valid signature");
  import_command->add_option("name", *name, "Node name")->required();
  const auto options = std::make_shared<TokenOptions>();
  CLI::App* const token =
      command.add_subcommand("token", "Print a join token, with which relays enroll themselves");
  token->add_option("--region", options->region, "Region of the relays");
  add_duration_option(*token, "--valid-for", options->lifetime_s, "Time until the token expires");
  add_duration_option(*token, "--certificate-valid-for", options->certificate_lifetime_s,
                      "Lifetime of each relay's certificate")
      ->check(CLI::PositiveNumber);
  return make_operator_runner(command, [=](OperatorClient& client) {
    if (token->parsed()) return print_join_token(client.get_config(), *options);
    if (import_command->parsed()) return client.run_task(import_node_records(client, *name));
    return client.run_task(remove_node(client, *name));
  });
}

const CommandRegistration registration(
    "node", "Issue a join token for relays, remove a node, or import its records",
    add_node_command);

}  // namespace
}  // namespace voxcast
