#include "cli/cluster_options.h"
#include "cli/replay_actions.h"

namespace voxcast {
namespace {

using ReplayAction = Status (*)(ArchiveReader&, const ReplayOptions&);

// Sums of these times cannot overflow.
const CLI::Range seconds_range(0.0, 1e9);
const CLI::Range capture_time_range(std::int64_t{0}, std::int64_t{1} << 60);

CommandRunner add_replay_command(CLI::App& command) {
  const auto options = std::make_shared<ReplayOptions>();
  ReplaySelection& selection = options->selection;
  std::map<const CLI::App*, ReplayAction> actions;
  const auto add_action = [&](const char* name, const char* description,
                              ReplayAction run) -> CLI::App& {
    CLI::App* const action = command.add_subcommand(name, description);
    actions[action] = run;
    return *action;
  };
  command.require_subcommand(0, 1)->add_flag("--json", options->prints_json,
                                             "Print JSON, one document per line");

  add_action("list", "List the recorded shows (the default)", run_replay_list);
  add_selection_options(
      add_action("frames", "List the frames of a show, by default the latest, with their hashes",
                 run_replay_frames),
      selection);
  add_selection_options(add_action("verify",
                                   "Check every copy of the selected shows, by default all, decode "
                                   "them, and repair bad copies",
                                   run_replay_verify),
                        selection);

  CLI::App& follow =
      add_action("follow", "Print frames, with their hashes, as they are reported archived",
                 run_replay_follow);
  follow.add_option("--stage", selection.stage, "Only this stage");
  follow.add_option("--duration", selection.duration_s, "Stop after this many seconds")
      ->check(seconds_range);

  CLI::App& export_action =
      add_action("export", "Write a show, by default the latest, to files", run_replay_export);
  add_selection_options(export_action, selection);
  export_action
      .add_option("-o,--output", options->export_options.output_path,
                  "A .vxc file, a .wav file, or a directory for PLY files")
      ->required();
  export_action.add_flag("--web", options->exports_for_web,
                         "Write a directory that browsers play from any web server");
  add_export_flags(export_action, options->export_options);

  CLI::App& broadcast = add_action(
      "broadcast", "Play a show, by default the latest, as a live stage", run_replay_broadcast);
  add_selection_options(broadcast, selection);
  broadcast.add_option("--to", options->rebroadcast.target_stage, "Stage to play it on")
      ->required();
  broadcast.add_option("--host", options->rebroadcast.host,
                       "This machine's IP address, as the encoders reach it");
  broadcast.add_option(
      "--port", options->rebroadcast.port,
      "The TCP and UDP port to which the encoders connect; any free one by default");
  broadcast.add_option("--name", options->rebroadcast.rig_name,
                       "Rig certificate to use; each concurrent broadcast needs its own");
  broadcast.add_flag("--include-off-air", options->rebroadcast.includes_off_air,
                     "Also play what was captured in rehearsal or on hold");

  CLI::App& delete_action =
      add_action("delete", "Delete a show from every archive node, permanently", run_replay_delete);
  delete_action.add_option("--stage", selection.stage, "Recorded stage")->required();
  delete_action.add_option("--show", selection.show_id, "Show from `voxcast replay list`")
      ->required();

  return make_operator_runner(command, [&command, options, actions](OperatorClient& client) {
    ArchiveReader reader(client);
    const std::vector<CLI::App*> chosen = command.get_subcommands();
    return (chosen.empty() ? run_replay_list : actions.at(chosen.front()))(reader, *options);
  });
}

const CommandRegistration registration("replay",
                                       "List, verify, export or rebroadcast recorded shows",
                                       add_replay_command);

}  // namespace

void add_selection_options(CLI::App& action, ReplaySelection& selection) {
  action.add_option("--stage", selection.stage, "Recorded stage");
  action.add_option("--show", selection.show_id, "Show from `voxcast replay list`");
  CLI::Option* const from =
      action.add_option("--from", selection.from_s, "Start, in seconds from the start of the show")
          ->check(seconds_range);
  action.add_option("--at", selection.at_us, "Start, as a frame's capture time in microseconds")
      ->check(capture_time_range)
      ->excludes(from);
  action.add_option("--duration", selection.duration_s, "Length in seconds")->check(seconds_range);
}

void add_export_flags(CLI::App& action, ExportOptions& options) {
  action.add_flag("--include-off-air", options.includes_off_air,
                  "Also write what was captured in rehearsal or on hold");
  action.add_flag(
      "--allow-gaps", options.allows_gaps,
      "Write the range even if the archive lacks seconds of it, or half of the frames of a second");
  action.add_flag("--include-supplements", options.includes_supplements,
                  "Replace reported frames by the fuller copies that arrived later");
}

}  // namespace voxcast
