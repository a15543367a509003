#include "cli/cluster_options.h"
#include "node/operator/membership_change.h"

namespace voxcast {
namespace {

CommandRunner add_node_command(CLI::App& command) {
  const auto name = std::make_shared<NodeName>();
  CLI::App* const remove = command.require_subcommand(1)->add_subcommand(
      "remove", "Remove a stopped node; a running one registers again");
  remove->add_option("name", *name, "Node name")->required();
  return make_operator_runner(command, [name](OperatorClient& client) {
    return client.run_task(remove_node(client, *name));
  });
}

const CommandRegistration registration("node", "Remove a node from the cluster's membership",
                                       add_node_command);

}  // namespace
}  // namespace voxcast
