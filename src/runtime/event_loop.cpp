#include "runtime/event_loop.h"

#include <algorithm>
#include <list>
#include <map>
#include <unordered_map>
#include <vector>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>

#include "runtime/clock.h"
#include "runtime/cpu_time.h"

namespace voxcast {
namespace {

namespace asio = boost::asio;

// Under continuous input, timers and output wait for at most this long plus one I/O handler.
constexpr Duration max_batch_duration = 250us;
// An idle step that takes longer, and delays a timeout, counts as busy: the thread lacked a CPU.
constexpr Duration max_idle_step_duration = 1ms;

class TaskTimers : public StateMachine {
 public:
  EventLoop::TimerId start(TimePoint deadline, Duration interval, EventLoop::Task task) {
    insert(++last_id_, deadline, {interval, std::make_shared<EventLoop::Task>(std::move(task))});
    return last_id_;
  }

  void cancel(EventLoop::TimerId id) {
    if (const auto entry = deadlines_.extract(id)) timers_.erase({entry.mapped(), id});
  }

  void handle_timeout(TimePoint now) override {
    while (get_next_timeout() <= now) {
      const EventLoop::TimerId id = timers_.begin()->first.second;
      const Timer timer = timers_.begin()->second;
      cancel(id);
      if (timer.interval > 0us) insert(id, now + timer.interval, timer);
      (*timer.task)(now);
    }
  }

  TimePoint get_next_timeout() const override {
    return timers_.empty() ? no_timeout : timers_.begin()->first.first;
  }

 private:
  struct Timer {
    Duration interval;                      // Zero for a timer that runs once.
    std::shared_ptr<EventLoop::Task> task;  // Shared, so that a task may cancel its own timer.
  };

  void insert(EventLoop::TimerId id, TimePoint deadline, Timer timer) {
    deadlines_[id] = deadline;
    timers_[{deadline, id}] = std::move(timer);
  }

  EventLoop::TimerId last_id_ = 0;
  std::map<std::pair<TimePoint, EventLoop::TimerId>, Timer> timers_;
  std::unordered_map<EventLoop::TimerId, TimePoint> deadlines_;
};

struct SignalHandler {
  asio::signal_set signals;
  EventLoop::Task task;

  SignalHandler(asio::io_context& context, int signal_number, EventLoop::Task task)
      : signals(context, signal_number), task(std::move(task)) {}

  void wait_for_signal() {
    signals.async_wait([this](const boost::system::error_code& error, int) {
      if (error) return;
      wait_for_signal();
      task(get_monotonic_time());
    });
  }
};

}  // namespace

struct EventLoop::Implementation {
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  asio::steady_timer wake_timer{context};
  TimePoint wake_time = no_timeout;
  TimePoint start_time = get_monotonic_time();
  Duration idle_time{};
  Duration idle_step_cpu_time{};
  bool has_ready_io = false;  // The last batch ended at its time limit.
  bool is_stop_requested = false;
  std::vector<StateMachine*> state_machines{&timers};  // A removed entry is null for an iteration.
  std::vector<IdleTask*> idle_tasks;                   // The one that ran last is at the end.
  std::vector<Flushable*> flushables;
  TaskTimers timers;
  std::list<SignalHandler> signal_handlers;

  void handle_timeouts() {
    TimePoint now = get_monotonic_time();
    // By index, because a callback may add a state machine.
    for (std::size_t index = 0; index < state_machines.size(); ++index) {
      StateMachine* const state_machine = state_machines[index];
      if (!state_machine || state_machine->get_next_timeout() > now) continue;
      state_machine->handle_timeout(now);
      now = get_monotonic_time();
    }
    std::erase(state_machines, nullptr);
  }

  void flush_output() {
    for (Flushable* flushable : flushables) flushable->flush_output();
  }

  // Setting the timer is a system call, so a timer that is already set to an earlier time is kept.
  void set_wake_time(TimePoint now, TimePoint deadline) {
    if (deadline >= wake_time) return;
    wake_time = deadline;
    wake_timer.expires_after(std::min<Duration>(deadline - now, 1h));
    wake_timer.async_wait([this](const boost::system::error_code& error) {
      if (!error) wake_time = no_timeout;
    });
  }

  void spend_idle_time(TimePoint now, TimePoint deadline) {
    TimePoint wait_end_time = deadline;
    for (auto entry = idle_tasks.begin(); entry != idle_tasks.end(); ++entry) {
      IdleTask& task = **entry;
      wait_end_time = std::min(wait_end_time, task.get_next_idle_step_time());
      if (wait_end_time > now) continue;
      std::rotate(entry, entry + 1, idle_tasks.end());
      const Duration start_cpu_time = get_thread_cpu_time();
      task.run_idle_step(now);
      idle_step_cpu_time += get_thread_cpu_time() - start_cpu_time;
      idle_time +=
          std::min(get_monotonic_time(), std::max(deadline, now + max_idle_step_duration)) - now;
      return;
    }
    set_wake_time(now, wait_end_time);
    context.run_one();
    idle_time += std::min(get_monotonic_time(), deadline) - now;
  }

  void handle_io(TimePoint deadline) {
    for (const StateMachine* state_machine : state_machines) {
      if (state_machine) deadline = std::min(deadline, state_machine->get_next_timeout());
    }
    if (const TimePoint now = get_monotonic_time(); deadline > now && !has_ready_io) {
      spend_idle_time(now, deadline);
    }
    const TimePoint batch_end = get_monotonic_time() + max_batch_duration;
    do {
      has_ready_io = context.poll_one() > 0;
    } while (has_ready_io && get_monotonic_time() < batch_end);
  }

  bool run_until(const std::function<bool()>& is_done, TimePoint deadline) {
    while (true) {
      handle_timeouts();
      const bool has_finished = is_done();
      flush_output();
      if (has_finished) return true;
      if (std::exchange(is_stop_requested, false) || get_monotonic_time() >= deadline) return false;
      handle_io(deadline);
    }
  }
};

EventLoop::EventLoop() : implementation_(std::make_unique<Implementation>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::run() {
  implementation_->run_until([] { return false; }, no_timeout);
}

bool EventLoop::run_until(const std::function<bool()>& is_done, Duration timeout) {
  return implementation_->run_until(is_done, get_monotonic_time() + timeout);
}

void EventLoop::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void EventLoop::stop() {
  post([this](TimePoint) { implementation_->is_stop_requested = true; });
}

Duration EventLoop::get_busy_time(TimePoint now) const {
  return now - implementation_->start_time - implementation_->idle_time;
}

Duration EventLoop::get_cpu_time() const {
  return get_thread_cpu_time() - implementation_->idle_step_cpu_time;
}

void EventLoop::post(Task task) {
  asio::post(implementation_->context, [task = std::move(task)] { task(get_monotonic_time()); });
}

EventLoop::TimerId EventLoop::start_timer(Duration delay, Task task) {
  return implementation_->timers.start(get_monotonic_time() + delay, 0us, std::move(task));
}

EventLoop::TimerId EventLoop::start_periodic_timer(Duration interval, Task task) {
  return implementation_->timers.start(get_monotonic_time() + interval, interval, std::move(task));
}

void EventLoop::cancel_timer(TimerId timer) { implementation_->timers.cancel(timer); }

void EventLoop::add_signal_handler(int signal_number, Task task) {
  implementation_->signal_handlers.emplace_back(get_io_context(), signal_number, std::move(task))
      .wait_for_signal();
}

void EventLoop::add_state_machine(StateMachine& state_machine) {
  implementation_->state_machines.push_back(&state_machine);
}

void EventLoop::remove_state_machine(StateMachine& state_machine) {
  std::ranges::replace(implementation_->state_machines, &state_machine, nullptr);
}

void EventLoop::add_idle_task(IdleTask& task) { implementation_->idle_tasks.push_back(&task); }

void EventLoop::remove_idle_task(IdleTask& task) { std::erase(implementation_->idle_tasks, &task); }

void EventLoop::add_flushable(Flushable& flushable) {
  implementation_->flushables.push_back(&flushable);
}

void EventLoop::remove_flushable(Flushable& flushable) {
  std::erase(implementation_->flushables, &flushable);
}

asio::io_context& EventLoop::get_io_context() { return implementation_->context; }

}  // namespace voxcast
