#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "control/json_types.h"
#include "operator/cue_control.h"

namespace voxcast {
namespace {

Status run_cue(OperatorClient& client, CueRequest request) {
  const Result<Membership> membership = client.run_task(client.fetch_membership());
  const std::vector<StageRecord>& stages =
      membership ? membership->stages : client.get_config().stages;
  if (request.stage.empty() && stages.size() != 1) {
    return make_error(ErrorCode::InvalidInput,
                      fmt::format("--stage is required, since there are {} stages", stages.size()));
  }
  if (request.stage.empty()) request.stage = stages[0].name;
  const Result<Cue> cue = client.run_task(send_cue(
      client, membership ? membership->nodes : client.run_task(client.fetch_cached_nodes()),
      std::move(request)));
  VOXCAST_RETURN_IF_ERROR(cue);
  fmt::print("{}\n", dump_json({{"capture_time_us", cue->capture_time}}));
  return {};
}

CommandRunner add_cue_command(CLI::App& command) {
  const auto request = std::make_shared<CueRequest>();
  command.add_option("text", request->text, "Up to 512 bytes of UTF-8; empty to clear the channel")
      ->required();
  command.add_option("--stage", request->stage, "Stage name; optional if there is only one");
  command.add_option("--channel", request->channel, "The page shows the channel subtitles");
  command.add_option("--duration", request->duration_s,
                     "Seconds for which it is in effect, unless the channel's next cue ends it");
  CLI::Option* const delay = command.add_option("--delay", request->delay_s, "Seconds from now");
  command
      .add_option_function<std::int64_t>(
          "--at",
          [request](std::int64_t time_us) {
            request->capture_time = ClusterTime(Duration(time_us));
          },
          "A capture time in microseconds, as this command and `watch --json` print it")
      ->excludes(delay);
  return make_operator_runner(
      command, [request](OperatorClient& client) { return run_cue(client, *request); });
}

const CommandRegistration registration("cue", "Attach a subtitle or other text to a stage's frame",
                                       add_cue_command);

}  // namespace
}  // namespace voxcast
