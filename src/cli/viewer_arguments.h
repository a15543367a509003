#pragma once

#include "cli/cluster_options.h"
#include "client/viewer_types.h"

namespace voxcast {

// The options with which a command joins a show.
struct ViewerArguments {
  std::filesystem::path config_path;
  std::vector<std::string> relays;
  std::string ca_certificate_path;
  std::string ticket, ticket_path;
  std::string transport = "auto";

  // Adds --config, --relay, --ca, --ticket, --ticket-file and --transport, and returns all but the
  // first.
  std::vector<CLI::Option*> add_options(CLI::App& command);
  // Completes viewer, and returns the CA certificate. Whatever the command line leaves out comes
  // from the local cluster's files.
  Result<std::string> apply_options(ViewerOptions& viewer) const;
};

}  // namespace voxcast
