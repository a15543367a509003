#include <fmt/format.h>
#include <boost/algorithm/string/replace.hpp>

#include "cli/cluster_options.h"
#include "config/config_file.h"
#include "operator/local/local_show.h"

namespace voxcast {
namespace {

std::string quote_for_shell(const std::string& word) {
  if (word.find_first_of(" \t\n!\"#$&'()*;<>?[\\]^`{|}~") == std::string::npos) return word;
  return "'" + boost::replace_all_copy(word, "'", R"('\'')") + "'";
}

void print_instructions(const ClusterConfig& config, const LocalShowEndpoints& endpoints) {
  const std::string program = quote_for_shell(program_invocation_name);
  const bool is_default =
      config.path == std::filesystem::absolute(get_default_config_path()).lexically_normal();
  const std::string config_option = is_default ? "" : " --config " + quote_for_shell(config.path);
  fmt::print("Voxcast is running {} nodes from {}\n\n", endpoints.node_count,
             config.path.parent_path().string());
  if (!endpoints.viewer_url.empty())
    fmt::print("  Watch in a browser   {}\n", endpoints.viewer_url);
  fmt::print("  Watch in a terminal  {} watch{}\n", program, config_option);
  if (!endpoints.dashboard_url.empty())
    fmt::print("  Dashboard            {}\n", endpoints.dashboard_url);
  fmt::print("  Status               {} status{}\n\nPress Ctrl-C to stop.\n", program,
             config_option);
  std::fflush(stdout);
}

CommandRunner add_up_command(CLI::App& command) {
  const auto prepare_config = add_cluster_directory_options(command, {});
  return [prepare_config] {
    const Result<ClusterConfig> config = prepare_config();
    if (!config) return report_status(config.error());
    return report_status(run_local_show(*config, [&](const LocalShowEndpoints& endpoints) {
      print_instructions(*config, endpoints);
    }));
  };
}

const CommandRegistration registration("up", "Start and supervise a whole cluster on this machine",
                                       add_up_command);

}  // namespace
}  // namespace voxcast
