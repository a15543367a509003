#include "cli/command.h"

#include <map>
#include <system_error>

#include <fmt/core.h>

#include "runtime/standard_output.h"

namespace voxcast {
namespace {

constexpr int usage_exit_status = 2;

struct Command {
  std::string description;
  CommandFactory factory;
};

std::map<std::string, Command>& get_commands() {
  static std::map<std::string, Command> commands;
  return commands;
}

// A command has not succeeded if its output is lost.
int run_command(const CommandRunner& runner) {
  try {
    if (const int exit_status = runner(); exit_status != 0) return exit_status;
  } catch (const std::system_error&) {
    // fmt::print throws if a write fails.
    if (std::ferror(stdout) == 0) throw;
  }
  return report_status(flush_standard_output());
}

// CLI11 splits the value "[a,b]" of a list option into two, and has no setting against that. A null
// character, which no argument contains, hides the closing bracket until the value is converted.
std::vector<std::string> escape_arguments(int argument_count, char** arguments) {
  std::vector<std::string> escaped;  // CLI11 expects the reverse order.
  for (int index = argument_count - 1; index > 0; --index) {
    if (escaped.emplace_back(arguments[index]).ends_with(']')) escaped.back().push_back('\0');
  }
  return escaped;
}

void unescape_option_values(CLI::App& application) {
  std::vector<CLI::App*> commands = {&application};
  for (std::size_t index = 0; index < commands.size(); ++index) {
    for (CLI::Option* option : commands[index]->get_options()) {
      option->transform([](std::string value) {
        std::erase(value, '\0');
        return value;
      });
    }
    for (CLI::App* subcommand : commands[index]->get_subcommands({}))
      commands.push_back(subcommand);
  }
}

}  // namespace

CommandRegistration::CommandRegistration(const std::string& name, std::string description,
                                         CommandFactory factory) {
  get_commands().emplace(name, Command{std::move(description), factory});
}

int report_status(const Status& status) {
  if (status) return 0;
  fmt::print(stderr, "voxcast: {}\n", status.error().message);
  return 1;
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App application("Live volumetric video for virtual concerts", "voxcast");
  application.set_version_flag("--version", "voxcast " VOXCAST_VERSION);
  application.option_defaults()->always_capture_default();

  std::map<const CLI::App*, CommandRunner> runners;
  for (const auto& [name, command] : get_commands()) {
    CLI::App* const subcommand = application.add_subcommand(name, command.description);
    runners[subcommand] = command.factory(*subcommand);
  }
  application.require_subcommand(1);
  unescape_option_values(application);
  try {
    application.parse(escape_arguments(argument_count, arguments));
  } catch (const CLI::ParseError& error) {
    return run_command([&] { return application.exit(error) == 0 ? 0 : usage_exit_status; });
  }
  return run_command(runners.at(application.get_subcommands().front()));
}

}  // namespace voxcast
