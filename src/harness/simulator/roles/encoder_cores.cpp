#include "harness/simulator/roles/encoder_cores.h"

namespace voxcast::simulation {
namespace {

// The event loop's use of a core and the machine's stalls are sampled at this interval.
constexpr Duration max_update_interval = 500us;
constexpr double fine_step_weight = 1.0 / 3;  // As in lower_thread_priority().

}  // namespace

void EncoderCores::start_step(Duration cpu_time, bool is_fine,
                              std::function<void()> handle_completion) {
  steps_.push_back({to_seconds(cpu_time), is_fine, std::move(handle_completion)});
  update_steps();
}

void EncoderCores::update_steps() {
  Machine& machine = node_.machine;
  const double elapsed_s =
      to_seconds(machine.get_time() - std::exchange(update_time_, machine.get_time()));
  for (Step& step : steps_) {
    step.remaining_s -= step.core_count * elapsed_s;
    if (step.remaining_s <= 0) node_.endpoint.schedule_task(0us, std::move(step.handle_completion));
  }
  std::erase_if(steps_, [](const Step& step) { return step.remaining_s <= 0; });
  timer_ = std::make_shared<bool>();
  if (steps_.empty()) return;

  assign_cores();
  double delay_s = to_seconds(max_update_interval);
  for (const Step& step : steps_) {
    if (step.core_count > 0) delay_s = std::min(delay_s, step.remaining_s / step.core_count);
  }
  machine.post_task(machine, update_time_ + from_seconds(delay_s) + 1us,
                    [this, timer = std::weak_ptr(timer_)] {
                      if (!timer.expired()) update_steps();
                    });
}

void EncoderCores::assign_cores() {
  Machine& machine = node_.machine;
  double free_count = std::min<double>(core_count_, node_.core_limit.value_or(core_count_));
  if (machine.is_busy()) free_count = std::max(free_count - 1, 0.0);
  if (machine.is_stopped()) free_count = 0;
  // Amdahl's law, for a step with one thread on each core.
  const double max_count =
      1 / (encoder_serial_fraction + (1 - encoder_serial_fraction) / core_count_);
  const auto get_weight = [](const Step& step) { return step.is_fine ? fine_step_weight : 1; };
  double total_weight = 0;
  for (const Step& step : steps_) total_weight += get_weight(step);
  // The steps with the higher weight reach max_count first, and leave the rest to the others.
  for (const bool is_fine : {false, true}) {
    for (Step& step : steps_) {
      if (step.is_fine != is_fine) continue;
      step.core_count = std::clamp(free_count * get_weight(step) / total_weight, 0.0, max_count);
      free_count -= step.core_count;
      total_weight -= get_weight(step);
    }
  }
}

}  // namespace voxcast::simulation
