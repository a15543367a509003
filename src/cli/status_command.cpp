#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "control/json_types.h"
#include "operator/cluster_status.h"
#include "operator/status_text.h"

namespace voxcast {
namespace {

CommandRunner add_status_command(CLI::App& command) {
  const CLI::Option* const json_flag =
      command.add_flag("--json")->description("Print one JSON document");
  return make_operator_runner(command, [json_flag](OperatorClient& client) -> Status {
    const nlohmann::json status = client.run_task(collect_cluster_status(client));
    fmt::print("{}", *json_flag ? dump_json(status, 2) + '\n' : format_status_text(status));
    for (const nlohmann::json& node : status["nodes"]) {
      if (node["is_reachable"]) return {};
    }
    return make_error(ErrorCode::Unavailable,
                      "no node of " + client.get_config().path.string() + " answers");
  });
}

const CommandRegistration registration("status", "Show the state of the stages and nodes",
                                       add_status_command);

}  // namespace
}  // namespace voxcast
