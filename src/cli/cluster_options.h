#pragma once

#include "cli/command.h"
#include "operator/local/local_config.h"

// Options that several subcommands share.
namespace voxcast {

class OperatorClient;

void add_config_option(CLI::App& command, std::filesystem::path& config_path);

// The value is in seconds, or has a unit as in 90m, 4h or 2d.
CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                 std::uint32_t& duration_s, const std::string& description);

// Adds --config, and returns a runner that calls run with a client of that cluster.
CommandRunner make_operator_runner(CLI::App& command, std::function<Status(OperatorClient&)> run);

// Adds --directory and the options that describe a new cluster, with the defaults in layout. The
// returned function calls prepare_cluster_directory() with their values.
std::function<Result<ClusterConfig>()> add_cluster_directory_options(CLI::App& command,
                                                                     LocalClusterLayout layout);

}  // namespace voxcast
