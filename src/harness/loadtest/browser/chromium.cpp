#include "harness/loadtest/browser/chromium.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fmt/core.h>

#include "harness/loadtest/harness_thread.h"
#include "runtime/clock.h"
#include "runtime/directory.h"
#include "runtime/file.h"

namespace voxcast {
namespace {

constexpr Duration exit_check_interval = 100ms;
constexpr std::size_t quoted_log_size = 400;

// Opened for both directions, so that neither side waits for the other.
Result<FileDescriptor> open_named_pipe(const std::filesystem::path& path) {
  FileDescriptor pipe(::mkfifo(path.c_str(), 0600) == 0 ? ::open(path.c_str(), O_RDWR | O_CLOEXEC)
                                                        : -1);
  if (!pipe.is_open()) return make_errno_error("create pipe " + path.string());
  return pipe;
}

Error make_exit_error(const std::filesystem::path& log_path) {
  const Result<std::string> log = read_text_file(log_path);
  const std::string ending =
      log ? log->substr(log->size() - std::min(log->size(), quoted_log_size)) : "";
  return make_error(ErrorCode::Unavailable, "Chromium exited: " + ending);
}

}  // namespace

Status Chromium::start_process(const std::filesystem::path& directory) {
  VOXCAST_RETURN_IF_ERROR(create_durable_directories(directory));
  for (const auto& [pipe, name] :
       {std::pair(&command_pipe_, "commands"), {&message_pipe_, "messages"}}) {
    Result<FileDescriptor> descriptor = open_named_pipe(directory / name);
    VOXCAST_RETURN_IF_ERROR(descriptor);
    *pipe = *std::move(descriptor);
  }
  log_path_ = directory / "chromium.log";
  ChildProcessOptions options{
      .arguments = {"sh", "-c",
                    R"(cd "$0" && exec "${CHROMIUM_PATH:-chromium}" "$@" 3<commands 4>messages)",
                    directory, "--headless", "--remote-debugging-pipe", "--user-data-dir=profile",
                    "--window-size=320,240", "--enable-unsafe-swiftshader", "--no-first-run",
                    "--no-proxy-server", "--disable-background-networking",
                    "--disable-component-update", "--disable-sync", "about:blank"},
      // A relative path keeps the names of its sockets within their length limit.
      .environment = {"TMPDIR=.", "HOME=" + directory.string()},
      .log_path = log_path_,
      .has_own_process_group = true};
  if (::geteuid() == 0) options.arguments.emplace_back("--no-sandbox");
  auto process = ChildProcess::start_process(options);
  VOXCAST_RETURN_IF_ERROR(process);
  process_ = *std::move(process);
  return {};
}

void Chromium::send_command(const std::string& session_id, const std::string& method,
                            const nlohmann::json& parameters) {
  nlohmann::json command = {{"id", ++last_command_id_}, {"method", method}, {"params", parameters}};
  if (!session_id.empty()) command["sessionId"] = session_id;
  const std::string text = command.dump() + '\0';
  std::ignore = ::write(command_pipe_.get(), text.data(), text.size());
}

Result<nlohmann::json> Chromium::call_method(const std::string& session_id,
                                             const std::string& method,
                                             const nlohmann::json& parameters, Duration timeout) {
  send_command(session_id, method, parameters);
  const Result<nlohmann::json> response =
      read_messages(get_monotonic_time() + timeout, last_command_id_);
  VOXCAST_RETURN_IF_ERROR(response);
  if (response->contains("result")) return response->at("result");
  return make_error(ErrorCode::Unavailable,
                    fmt::format("Chromium's {} failed: {}", method,
                                response->is_null() ? "timeout" : response->dump()));
}

void Chromium::raise_priority() { raise_group_priority(process_->get_process_id()); }

Status Chromium::handle_events_until(TimePoint deadline) {
  VOXCAST_RETURN_IF_ERROR(read_messages(deadline, -1));
  return {};
}

Result<nlohmann::json> Chromium::read_messages(TimePoint deadline, int command_id) {
  while (true) {
    if (const std::size_t size = unparsed_text_.find('\0'); size != std::string::npos) {
      nlohmann::json message =
          nlohmann::json::parse(unparsed_text_.substr(0, size), nullptr, false);
      unparsed_text_.erase(0, size + 1);
      if (message.contains("id") && message["id"] == command_id) return message;
      if (message.contains("method")) event_handler_(message["method"], message["params"]);
      continue;
    }
    const Duration timeout = std::min(deadline - get_monotonic_time(), exit_check_interval);
    if (timeout <= 0us) return nlohmann::json();
    pollfd input{message_pipe_.get(), POLLIN};
    if (::poll(&input, 1, static_cast<int>(std::ceil(to_milliseconds(timeout)))) > 0) {
      std::array<char, 4096> buffer;
      const ssize_t size = ::read(message_pipe_.get(), buffer.data(), buffer.size());
      unparsed_text_.append(buffer.data(), std::max<ssize_t>(size, 0));
    } else if (!process_->is_running()) {
      return make_exit_error(log_path_);
    }
  }
}

}  // namespace voxcast
