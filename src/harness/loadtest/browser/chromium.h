#pragma once

#include <functional>

#include <nlohmann/json.hpp>

#include "core/time.h"
#include "node/child_process.h"
#include "runtime/file_descriptor.h"

namespace voxcast {

// A headless Chromium, controlled through the DevTools protocol. It runs in the network namespace
// of the thread that starts it, and ends with that thread.
class Chromium {
 public:
  using EventHandler =
      std::function<void(const std::string& method, const nlohmann::json& parameters)>;

  explicit Chromium(EventHandler event_handler) : event_handler_(std::move(event_handler)) {}

  // Runs $CHROMIUM_PATH, or chromium. The profile and the log are written to directory.
  Status start_process(const std::filesystem::path& directory);
  void send_signal(int signal_number) { process_->send_signal(signal_number); }

  // session_id selects a tab; empty for the browser itself. Does not wait for the result.
  void send_command(const std::string& session_id, const std::string& method,
                    const nlohmann::json& parameters);
  // Both pass events to the handler while they wait.
  Result<nlohmann::json> call_method(const std::string& session_id, const std::string& method,
                                     const nlohmann::json& parameters = nlohmann::json::object(),
                                     Duration timeout = 60s);
  Status handle_events_until(TimePoint deadline);
  // To that of native viewers' decoders. Chromium resets it for each thread that it starts.
  void raise_priority();

 private:
  // Returns the response to the command with that id, or null at the deadline.
  Result<nlohmann::json> read_messages(TimePoint deadline, int command_id);

  EventHandler event_handler_;
  std::filesystem::path log_path_;
  FileDescriptor command_pipe_;
  FileDescriptor message_pipe_;
  std::unique_ptr<ChildProcess> process_;
  std::string unparsed_text_;
  int last_command_id_ = 0;
};

}  // namespace voxcast
