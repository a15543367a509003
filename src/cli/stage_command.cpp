#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "cluster/topology.h"
#include "operator/cluster_status.h"
#include "operator/membership_change.h"
#include "operator/stage_calibration.h"
#include "operator/stage_control.h"

namespace voxcast {
namespace {

Status print_stages(OperatorClient& client) {
  const Result<Membership> membership = client.run_task(fetch_membership_with_retries(client));
  VOXCAST_RETURN_IF_ERROR(membership);
  const nlohmann::json nodes = client.run_task(collect_node_statuses(client, membership->nodes));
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

Status run_calibration(OperatorClient& client, const StageName& name, bool is_stage_empty) {
  if (is_stage_empty) {
    const Result<std::size_t> camera_count = capture_empty_stage(client, name);
    VOXCAST_RETURN_IF_ERROR(camera_count);
    fmt::print("Captured the background of {} cameras\n", *camera_count);
    return {};
  }
  const Result<std::vector<RigCalibrationReport>> reports = calibrate_stage(client, name);
  VOXCAST_RETURN_IF_ERROR(reports);
  int failure_count = 0;
  for (const auto& [rig_name, health, distance_m] : *reports) {
    fmt::print("{:<16} {:<15} {}\n", rig_name, health,
               distance_m ? fmt::format("{:.1f} mm from the other rigs", 1000 * *distance_m)
                          : "no overlap with other rigs");
    failure_count += !distance_m || health == "misaligned" || health == "empty" || health == "dead";
  }
  if (failure_count == 0) return {};
  return make_error(
      ErrorCode::Unavailable,
      fmt::format("{} of {} rigs are not calibrated; someone must be on the stage, in view of "
                  "running, genlocked cameras whose poses are within 5 cm",
                  failure_count, reports->size()));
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
  const CLI::Option* empty_flag = calibrate->add_flag("--empty")->description(
      "Instead, capture the empty stage as the cameras' background");
  return make_operator_runner(
      command, [&command, name, empty_flag](OperatorClient& client) -> Status {
        const std::string& action = command.get_subcommands().front()->get_name();
        if (action == "list") return print_stages(client);
        if (action == "calibrate") return run_calibration(client, *name, empty_flag->count() > 0);
        VOXCAST_RETURN_IF_ERROR(client.run_task(change_stage(client, action, *name)));
        print_warning(print_stages(client));
        return {};
      });
}

const CommandRegistration registration(
    "stage", "Add, calibrate or remove a stage, or move it between rehearsal, live, hold and ended",
    add_stage_command);

}  // namespace
}  // namespace voxcast
