#include "harness/simulator/network/machine.h"

#include "harness/simulator/network/process.h"

namespace voxcast::simulation {
namespace {

constexpr std::size_t socket_buffer_size = 4 << 20;
// A relay rounds its timeouts to this, and polls a busy socket.
constexpr Duration min_wakeup_interval = 1ms;
constexpr int max_inputs_per_iteration = 64;  // An event loop checks its timers between batches.
constexpr int max_immediate_timeout_count = 1000;
constexpr Duration busy_loop_step = 1ms;

// Linux doubles the requested size, and counts the memory that it allocated for a datagram.
std::size_t get_allocated_size(std::size_t datagram_size) {
  if (datagram_size == 0) return 0;
  return datagram_size < 200 ? 832 : datagram_size < 650 ? 1280 : 2304;
}

}  // namespace

bool Machine::try_deliver_input(Input& input) {
  if (is_paused_ || is_busy() || !backlog_.empty()) return false;
  spend_packet_time();
  input.deliver();
  update_alarm();
  return true;
}

void Machine::queue_input(std::unique_ptr<Input> input) {
  const std::size_t capacity = socket_buffer_size * (meter_ ? 2 * meter_->thread_count : 1);
  if (backlog_size_ + get_buffer_size(*input) > capacity) return;
  backlog_size_ += get_buffer_size(*input);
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

void Machine::set_stalls(std::span<const CpuStall> stalls) {
  stalls_.reset();
  if (stalls.empty()) return;
  stalls_ = std::make_shared<StallSchedule>(stalls);
  schedule_stall();
}

void Machine::schedule_stall() {
  const Interval burst = stalls_->find_next_burst(std::max(get_time(), stall_end_time_));
  if (burst.begin == infinite_run_time) return;
  post_task(*this, std::max(burst.begin, stall_end_time_),
            [this, burst, stalls = std::weak_ptr(stalls_)] {
              if (stalls.expired()) return;
              stall_end_time_ = burst.end;
              throttle_.add_stall({get_time(), burst.end}, get_next_timeout());
              update_alarm();
              schedule_stall();
            });
}

void Machine::start_metering(int thread_count) {
  meter_ = std::make_unique<Meter>(Meter{.thread_count = thread_count});
}

std::chrono::nanoseconds Machine::count_operation(CpuOperation operation, double count) {
  const auto index = static_cast<std::size_t>(operation);
  meter_->counts[index] += count;
  return std::chrono::nanoseconds(std::llround(count * cpu_costs[index].nanoseconds));
}

void Machine::spend_loop_time(std::chrono::nanoseconds cpu_time) {
  if (!is_busy() && get_time() >= meter_->next_wakeup_time) {
    meter_->next_wakeup_time = get_time() + min_wakeup_interval;
    cpu_time += count_operation(CpuOperation::Wakeup, meter_->thread_count);
  }
  throttle_.spend_time(get_time(), cpu_time / meter_->thread_count);
}

void Machine::set_core_limit(std::optional<double> core_count) {
  throttle_.set_time_fraction(get_time(), core_count.value_or(0) / meter_->thread_count);
  update_alarm();
}

std::size_t Machine::get_buffer_size(const Input& input) const {
  return meter_ ? get_allocated_size(input.get_buffer_size()) : input.get_buffer_size();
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
    backlog_size_ -= get_buffer_size(*input);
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
