#include "operator/local/local_cluster.h"

#include <fmt/format.h>

#include "control/membership_json.h"
#include "operator/operator_client.h"
#include "runtime/clock.h"
#include "runtime/directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr Duration readiness_poll_interval = 50ms;

std::string read_last_line(const std::filesystem::path& path) {
  Result<std::string> text = read_text_file(path);
  if (!text) return text.error().message;
  if (text->ends_with('\n')) text->pop_back();
  return text->substr(text->rfind('\n') + 1);
}

}  // namespace

LocalCluster::LocalCluster(ClusterConfig config)
    : config_(std::move(config)),
      executable_path_(std::filesystem::read_symlink("/proc/self/exe")) {}

Status LocalCluster::start_node(const NodeName& name, std::vector<std::string> environment,
                                const std::vector<std::string>& subcommand) {
  const NodeConfig* node = config_.find_node(name);
  if (node == nullptr)
    return make_error(ErrorCode::NotFound,
                      fmt::format("{} has no node {}", config_.path.string(), quote_text(name)));
  kill_node(name);
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(get_log_path(name).parent_path()));
  std::vector<std::string> arguments = {executable_path_};
  arguments.insert(arguments.end(), subcommand.begin(), subcommand.end());
  if (subcommand.empty()) arguments.emplace_back(get_role_name(node->role));
  arguments.insert(arguments.end(), {"--config", config_.path, "--name", name});
  auto process = ChildProcess::start_process({.arguments = std::move(arguments),
                                              .environment = std::move(environment),
                                              .log_path = get_log_path(name),
                                              .has_own_process_group = true});
  VOXCAST_RETURN_IF_ERROR(process);
  processes_[name] = std::move(*process);
  return {};
}

void LocalCluster::signal_node(const NodeName& name, int signal_number) {
  if (processes_.contains(name)) processes_[name]->send_signal(signal_number);
}

void LocalCluster::kill_node(const NodeName& name) {
  processes_.erase(name);
  ready_nodes_.erase(name);
}

std::optional<pid_t> LocalCluster::get_process_id(const NodeName& name) const {
  if (!processes_.contains(name)) return std::nullopt;
  return processes_.at(name)->get_process_id();
}

std::vector<NodeName> LocalCluster::list_exited_nodes() {
  std::vector<NodeName> names;
  for (const auto& [name, process] : processes_) {
    if (!process->is_running()) names.push_back(name);
  }
  return names;
}

std::filesystem::path LocalCluster::get_log_path(const NodeName& name) const {
  return config_.path.parent_path() / "logs" / (name + ".log");
}

Status LocalCluster::wait_until_ready(Duration timeout) {
  const auto client = OperatorClient::create(config_);
  VOXCAST_RETURN_IF_ERROR(client);
  const TimePoint deadline = get_monotonic_time() + timeout;
  for (const auto& [name, process] : processes_) {
    if (ready_nodes_.contains(name)) continue;
    const NodeConfig& node = *config_.find_node(name);
    while (!(*client)->run_task(call_node((*client)->get_network(), node.listen, node.role,
                                          {.target = "/health", .server_name = name}))) {
      if (const std::vector<NodeName> exited = list_exited_nodes(); !exited.empty()) {
        return make_error(ErrorCode::Unavailable,
                          fmt::format("{} exited; its log ends with: {}", exited[0],
                                      read_last_line(get_log_path(exited[0]))));
      }
      if (get_monotonic_time() > deadline) {
        return make_error(ErrorCode::Timeout,
                          fmt::format("{} is not ready after {} s; see {}", name,
                                      to_seconds(timeout), get_log_path(name).string()));
      }
      (*client)->get_loop().run_for(readiness_poll_interval);
    }
    ready_nodes_.insert(name);
  }
  return {};
}

}  // namespace voxcast
