#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "config/web_exposure.h"
#include "operator/dashboard_server.h"
#include "runtime/termination.h"

namespace voxcast {
namespace {

struct DashboardOptions {
  std::string listen = format_address({"127.0.0.1", default_dashboard_port});
  std::string certificate_path;
  std::string private_key_path;
  bool prints_read_token = false;
};

Status serve_dashboard(OperatorClient& client, const DashboardOptions& options) {
  if (options.prints_read_token) {
    fmt::print("{}\n", make_dashboard_token(client, DashboardAccess::Read));
    return {};
  }
  const Result<Address> address = parse_address(options.listen);
  VOXCAST_RETURN_IF_ERROR(address);
  if (options.certificate_path.empty())
    VOXCAST_RETURN_IF_ERROR(check_plain_http_dashboard(address->host));
  DashboardServer server(client);
  const Result<std::string> url =
      server.open_listener({*address, options.certificate_path, options.private_key_path});
  VOXCAST_RETURN_IF_ERROR(url);
  stop_on_termination_signals(client.get_loop());
  fmt::print("{}\n", *url);
  std::fflush(stdout);
  client.get_loop().run();
  return {};
}

CommandRunner add_dashboard_command(CLI::App& command) {
  const auto options = std::make_shared<DashboardOptions>();
  command.add_option("--listen", options->listen, "HOST:PORT to serve the page and the API on");
  CLI::Option* const certificate = command.add_option(
      "--certificate", options->certificate_path, "Serve HTTPS with this PEM certificate chain");
  certificate->needs(
      command.add_option("--private-key", options->private_key_path, "The certificate's PEM key")
          ->needs(certificate));
  command.add_flag(
      "--print-read-token", options->prints_read_token,
      "Print a token that cannot change stages, for Prometheus or a wall display, and exit");
  return make_operator_runner(
      command, [options](OperatorClient& client) { return serve_dashboard(client, *options); });
}

const CommandRegistration registration(
    "dashboard", "Serve the web dashboard and the HTTP API, and print its address",
    add_dashboard_command);

}  // namespace
}  // namespace voxcast
