#include "harness/simulator/network/machine.h"

#include "harness/simulator/network/process.h"

namespace voxcast::simulation {
namespace {

constexpr std::size_t socket_buffer_size = 4 << 20;
constexpr int max_inputs_per_iteration = 64;  // An event loop checks its timers between batches.
constexpr int max_immediate_timeout_count = 1000;
constexpr Duration busy_loop_step = 1ms;

}  // namespace

bool Machine::try_deliver_input(Input& input) {
  if (is_blocked() || !backlog_.empty()) return false;
  spend_packet_time();
  input.deliver();
  update_alarm();
  return true;
}

void Machine::queue_input(std::unique_ptr<Input> input) {
  if (backlog_size_ + input->get_buffer_size() > socket_buffer_size) return;
  backlog_size_ += input->get_buffer_size();
  backlog_.push_back(std::move(input));
  update_alarm();
}

void Machine::update_alarm() {
  if (is_paused_) return set_alarm(infinite_run_time);
  const RunTime time = backlog_.empty() ? get_next_timeout() : get_time();
  const RunTime alarm_time = throttle_.get_ready_time(std::max(time, get_time()));
  if (alarm_time > get_time() || !backlog_.empty()) immediate_timeout_count_ = 0;
  if (immediate_timeout_count_ < max_immediate_timeout_count) return set_alarm(alarm_time);
  if (!busy_loop_time_) busy_loop_time_ = get_time();
  set_alarm(get_time() + busy_loop_step);
}

void Machine::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  update_alarm();
}

void Machine::set_packet_cost(std::chrono::nanoseconds packet_cost) {
  throttle_.set_packet_cost(get_time(), packet_cost);
  update_alarm();
}

void Machine::handle_alarm() {
  deliver_backlog();
  for (Endpoint* endpoint : endpoints_) {
    if (Process* process = endpoint->get_process()) process->handle_timeouts(get_local_time());
  }
  ++immediate_timeout_count_;
  update_alarm();
}

void Machine::deliver_backlog() {
  for (int count = 0; count < max_inputs_per_iteration && !backlog_.empty(); ++count) {
    const std::unique_ptr<Input> input = std::move(backlog_.front());
    backlog_.pop_front();
    backlog_size_ -= input->get_buffer_size();
    spend_packet_time();
    input->deliver();
  }
}

RunTime Machine::get_next_timeout() const {
  TimePoint timeout = no_timeout;
  for (const Endpoint* endpoint : endpoints_) {
    if (const Process* process = endpoint->get_process()) {
      timeout = std::min(timeout, process->get_next_timeout());
    }
  }
  return clock.get_run_time(timeout);
}

}  // namespace voxcast::simulation
