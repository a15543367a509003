#include "node/structured_log.h"

#include <csignal>
#include <cstdlib>
#include <future>

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "control/json_types.h"

namespace voxcast {
namespace {

class JsonMessageFormatter : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(dump_json(std::string_view(message.payload.data(), message.payload.size())));
  }

  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<JsonMessageFormatter>();
  }
};

// spdlog's destructor would wait forever for a reader that has stalled.
void flush_log_at_exit(int exit_status, void* /*argument*/) {
  write_final_output(exit_status, spdlog::shutdown);
}

}  // namespace

void write_final_output(int exit_status, const std::function<void()>& write_output) {
  constexpr Duration write_timeout = 2s;
  const std::future<void> write = std::async(std::launch::async, write_output);
  if (write.wait_for(write_timeout) == std::future_status::timeout) std::_Exit(exit_status);
}

void start_structured_log(const NodeName& node_name) {
  std::signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit.
  auto formatter = std::make_unique<spdlog::pattern_formatter>(spdlog::pattern_time_type::utc);
  formatter->add_flag<JsonMessageFormatter>('j').set_pattern(
      R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","node":"%n","message":%j})");
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(node_name));
  spdlog::set_formatter(std::move(formatter));
  on_exit(flush_log_at_exit, nullptr);
}

}  // namespace voxcast
