#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "cli/stage_calibration_command.h"
#include "cluster/topology.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "operator/stage_control.h"

namespace voxcast {
namespace {

// Without reads_nodes, it prints the stored states, which costs nothing for each node.
Status print_stages(OperatorClient& client, bool reads_nodes) {
  const Result<Membership> membership = client.run_task(fetch_membership_with_retries(client));
  VOXCAST_RETURN_IF_ERROR(membership);
  const nlohmann::json nodes =
      reads_nodes ? client.run_task(collect_node_statuses(client, membership->nodes))
                  : nlohmann::json::array();
  for (const StageRecord& stage : membership->stages)
    fmt::print("{:<10} {}\n", get_stage_state_name(get_applied_state(stage, nodes)), stage.name);
  return {};
}

void print_warning(const Status& status) {
  if (!status) fmt::print(stderr, "warning: {}\n", status.error().message);
}

Task<Status> change_stage(OperatorClient& client, const std::string& action,
                          const StageName& name) {
  if (action == "remove") return remove_stage(client, name);
  if (action != "add") return set_stage_state(client, name, *parse_stage_state(action));
  const Membership configured = make_initial_membership(client.get_config());
  const StageRecord* stage = find_stage(configured, name);
  return apply_stage_settings(client,
                              stage != nullptr ? *stage : StageRecord{name, StageState::Rehearsal});
}

CommandRunner add_stage_command(CLI::App& command) {
  const auto name = std::make_shared<StageName>();
  command.require_subcommand(1)->add_subcommand("list", "List the stages and their states");
  for (const auto& [action, description] :
       {std::pair<const char*, const char*>{
            "add", "Add a stage, or update it, with its settings from the configuration file"},
        {"rehearsal", "Show the stage to crew tickets only"},
        {"live", "Show the stage to the audience"},
        {"hold", "Take the stage off air; viewers stay connected"},
        {"ended", "End the show"},
        {"remove", "End the show and remove the stage; its recordings stay"}}) {
    command.add_subcommand(action, description)
        ->add_option("name", *name, "Stage name")
        ->required();
  }
  CLI::App* calibrate = command.add_subcommand(
      "calibrate", "Correct the rigs' poses, depths and colors while someone is on the stage");
  calibrate->add_option("name", *name, "Stage name")->required();
  const auto run_calibration = add_calibration_options(*calibrate);
  return make_operator_runner(
      command, [&command, name, run_calibration](OperatorClient& client) -> Status {
        const std::string& action = command.get_subcommands().front()->get_name();
        if (action == "list") return print_stages(client, /*reads_nodes=*/true);
        if (action == "calibrate") return run_calibration(client, *name);
        VOXCAST_RETURN_IF_ERROR(client.run_task(change_stage(client, action, *name)));
        // The nodes have confirmed the change.
        print_warning(print_stages(client, /*reads_nodes=*/false));
        return {};
      });
}

const CommandRegistration registration(
    "stage", "Add, calibrate or remove a stage, or move it between rehearsal, live, hold and ended",
    add_stage_command);

}  // namespace
}  // namespace voxcast
